package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.model.api.ShardListCall;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists up to {@code limit} open holds of one shard that the caller may see, in the order of their slots from {@code firstSlot}.
 *
 * @param account if not 0, only holds with this payer or payee
 * @param participant if not null, only holds in which this participant has the payer or the payee
 */
public record ListHolds(
        int shard,
        int firstSlot,
        int limit,
        long account,
        @Nullable String participant,
        boolean confirmed) implements Request.ForShard {
    public static final int MAX_PAGE_SIZE = 200;

    /** Exceeds the JSON of the largest metadata, unless that has many escapes or pairs. */
    private static final int METADATA_BYTES_PER_WEIGHT = 2_304;

    public static final OperationSpec<ListHolds> SPEC = new OperationSpec<>(
            26,
            FeatureLevel.LEVEL_2,
            ListHolds.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            ListHolds::readFields,
            List.of(createRoute("list_holds", "GET /v1/holds", query -> query, page -> page)));

    /** Returns a route that reads each shard with the request that {@code wrapper} creates from its query. */
    static ApiRoute createRoute(
            String name,
            String requestLine,
            Function<ListHolds, Request> wrapper,
            Function<Response.HoldPage, View> viewFactory) {
        return new ApiRoute(
                name,
                requestLine,
                FieldSet.of(Field.ACCOUNT, Field.PARTICIPANT, Field.LIMIT, Field.CURSOR, Field.CONSISTENCY),
                FieldSet.EMPTY,
                ResultShape.HOLD_PAGE,
                (fields, call) -> executeRoute(fields, call, wrapper, viewFactory));
    }

    private static void executeRoute(
            RequestFields fields,
            RouteCall call,
            Function<ListHolds, Request> wrapper,
            Function<Response.HoldPage, View> viewFactory) {
        long account = fields.getIntegerOrDefault(Field.ACCOUNT, 1, RequestFields.MAX_INTEGER, 0);
        String participant = FieldParsers.parseOptionalParticipant(fields);
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        var pageType = new ShardListCall.PageType<>(
                Response.HoldPage.class,
                Response.HoldPage::holds,
                Response.HoldPage::nextCursor,
                Response.HoldPage::new,
                ListHolds::getWeight);
        new ShardListCall<>(
                        fields,
                        call,
                        MAX_PAGE_SIZE,
                        pageType,
                        (shard, firstSlot, limit) ->
                                wrapper.apply(new ListHolds(shard, firstSlot, limit, account, participant, confirmed)))
                .buildPage(viewFactory);
    }

    /** Returns how much of a page's limit {@code hold} uses, so that the limit also bounds the page's bytes. */
    public static int getWeight(Response.Transfer hold) {
        int extraBytes = hold.metadata().estimateJsonBytes()
                + estimateEscapeBytes(hold.packedKey().text())
                + estimateEscapeBytes(hold.reference());
        return 1 + extraBytes / METADATA_BYTES_PER_WEIGHT;
    }

    /** Returns an upper bound of the bytes that {@code text} takes in JSON beyond one per character. */
    private static int estimateEscapeBytes(@Nullable String text) {
        return text == null
                ? 0
                : 5
                        * (int) text.chars()
                                .filter(character ->
                                        character < ' ' || character > '~' || character == '"' || character == '\\')
                                .count();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(firstSlot);
        writer.writeVarLong(limit);
        writer.writeVarLong(account);
        writer.writeNullableString(participant);
        writer.writeBoolean(confirmed);
    }

    static ListHolds readFields(ByteReader reader) {
        return new ListHolds(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readBoolean());
    }
}
