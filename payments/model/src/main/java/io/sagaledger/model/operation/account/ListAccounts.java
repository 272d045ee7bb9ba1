package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.model.api.ShardListCall;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists up to {@code limit} accounts of one shard, in the order of their slots from {@code firstSlot}.
 *
 * @param participant null for all that the caller may see
 */
public record ListAccounts(
        int shard, int firstSlot, int limit, @Nullable String participant, boolean confirmed)
        implements Request.ForShard {
    public static final int MAX_PAGE_SIZE = 1_000;

    /** Its route is that of {@link GetAccounts}. */
    public static final OperationSpec<ListAccounts> SPEC = new OperationSpec<>(
            81,
            FeatureLevel.LEVEL_3,
            ListAccounts.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            ListAccounts::readFields,
            List.of());

    static void executeRoute(RequestFields fields, RouteCall call) {
        String participant = FieldParsers.parseOptionalParticipant(fields);
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        var pageType = new ShardListCall.PageType<>(
                Response.AccountPage.class,
                Response.AccountPage::accounts,
                Response.AccountPage::nextCursor,
                Response.AccountPage::new);
        new ShardListCall<>(
                        fields,
                        call,
                        MAX_PAGE_SIZE,
                        pageType,
                        (shard, firstSlot, limit) -> new ListAccounts(shard, firstSlot, limit, participant, confirmed))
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

    private static ListAccounts readFields(ByteReader reader) {
        return new ListAccounts(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readNullableString(),
                reader.readBoolean());
    }
}
