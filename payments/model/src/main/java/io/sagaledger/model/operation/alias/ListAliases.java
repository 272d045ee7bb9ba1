package io.sagaledger.model.operation.alias;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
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
import org.jspecify.annotations.Nullable;

/**
 * Lists up to {@code limit} aliases of one shard, in the order of their slots from {@code firstSlot}.
 *
 * @param participant null for all that the caller holds, which for the operator are all
 */
public record ListAliases(
        int shard, int firstSlot, int limit, @Nullable String participant, boolean confirmed)
        implements Request.ForShard {
    private static final int MAX_PAGE_SIZE = 1_000;

    public static final OperationSpec<ListAliases> SPEC = new OperationSpec<>(
            231,
            FeatureLevel.LEVEL_5,
            ListAliases.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            reader -> new ListAliases(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readNullableString(),
                    reader.readBoolean()),
            List.of(new ApiRoute(
                    "list_aliases",
                    "GET /v1/aliases",
                    FieldSet.of(Field.PARTICIPANT, Field.LIMIT, Field.CURSOR, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.ACCOUNT_LIST,
                    ListAliases::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String participant = FieldParsers.parseOptionalParticipant(fields);
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        var pageType = new ShardListCall.PageType<>(
                Response.AliasPage.class,
                Response.AliasPage::aliases,
                Response.AliasPage::nextCursor,
                Response.AliasPage::new);
        new ShardListCall<>(
                        fields,
                        call,
                        MAX_PAGE_SIZE,
                        pageType,
                        (shard, firstSlot, limit) -> new ListAliases(shard, firstSlot, limit, participant, confirmed))
                .buildPage();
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
        writer.writeNullableString(participant);
        writer.writeBoolean(confirmed);
    }
}
