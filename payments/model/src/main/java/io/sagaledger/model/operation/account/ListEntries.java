package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Lists entries, newest first, from the untrusted {@code cursor}, or from the newest if it is 0. */
public record ListEntries(long account, int limit, long cursor, boolean confirmed) implements Request.ForAccount {
    public static final OperationSpec<ListEntries> SPEC = new OperationSpec<>(
            16,
            FeatureLevel.LEVEL_1,
            ListEntries.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            ListEntries::readFields,
            List.of(new ApiRoute(
                    "list_entries",
                    "GET /v1/accounts/{id}/entries",
                    Field.toMask(Field.ID, Field.LIMIT, Field.CURSOR, Field.CONSISTENCY),
                    Field.toMask(),
                    ResultShape.ENTRY_PAGE,
                    ApiRoute.submitParsed(ListEntries::parseFields))));

    private static final int MAX_PAGE_SIZE = 1_000;

    private static ListEntries parseFields(RequestFields fields) {
        return new ListEntries(
                fields.getPositiveInteger(Field.ID),
                FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE),
                FieldParsers.parsePageCursor(fields),
                FieldParsers.parseConfirmed(fields));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeVarLong(limit);
        writer.writeVarLong(cursor);
        writer.writeBoolean(confirmed);
    }

    private static ListEntries readFields(ByteReader reader) {
        return new ListEntries(reader.readVarLong(), reader.readVarInt(), reader.readVarLong(), reader.readBoolean());
    }
}
