package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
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
import io.sagaledger.model.operation.history.EntryDetailsCall;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Lists the entries of {@code range}, newest first, from the untrusted {@code cursor}, or from the newest if it is 0. */
public record ListEntries(long account, int limit, long cursor, boolean confirmed, TimeRange range)
        implements Request.ForAccount {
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
                    FieldSet.of(Field.ID, Field.LIMIT, Field.CURSOR, Field.FROM, Field.TO, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.ENTRY_PAGE,
                    ListEntries::executeRoute)));

    private static final int MAX_PAGE_SIZE = 1_000;

    public ListEntries(long account, int limit, long cursor, boolean confirmed) {
        this(account, limit, cursor, confirmed, TimeRange.ALL);
    }

    private static void executeRoute(RequestFields fields, RouteCall call) {
        parseFields(fields).readPage(call);
    }

    /** Ends {@code call} with the page, whose entries have their details. */
    public void readPage(RouteCall call) {
        call.submitRequest(call.getPrincipal(), this, response -> {
            if (response instanceof Response.EntryPage page) {
                EntryDetailsCall.addDetails(
                        call,
                        page.entries(),
                        _ -> account,
                        confirmed,
                        entries -> new Response.EntryPage(entries, page.nextCursor(), page.truncated()),
                        shorterLimit ->
                                new ListEntries(account, shorterLimit, cursor, confirmed, range).readPage(call));
            } else {
                call.sendView(response);
            }
        });
    }

    private static ListEntries parseFields(RequestFields fields) {
        return new ListEntries(
                fields.getPositiveInteger(Field.ID),
                FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE),
                FieldParsers.parsePageCursor(fields),
                FieldParsers.parseConfirmed(fields),
                TimeRange.parseFields(fields));
    }

    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return range.getMinLogTimeMillis(nowMillis);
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
        range.writeTo(writer);
    }

    private static ListEntries readFields(ByteReader reader) {
        return new ListEntries(
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readBoolean(),
                TimeRange.readFrom(reader));
    }
}
