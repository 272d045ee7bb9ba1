package io.sagaledger.model.operation.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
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
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of the export of a shard.
 *
 * @param range ignored for transfers and entries if there is a {@code cursor}, which is untrusted
 * @param account selects the transfers of one payer or payee, unless it is 0
 * @param window selects the transfers and entries of one settlement window, unless it is 0
 */
public record ExportHistory(
        int shard,
        Content content,
        TimeRange range,
        @Nullable String participant,
        long account,
        int window,
        int limit,
        @Nullable ExportCursor cursor,
        boolean confirmed)
        implements Request.ForShard {
    public static final OperationSpec<ExportHistory> SPEC = new OperationSpec<>(
            66,
            FeatureLevel.LEVEL_3,
            ExportHistory.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            ExportHistory::readFields,
            List.of(
                    createRoute(Content.TRANSFERS, Field.FROM, Field.ACCOUNT, Field.WINDOW),
                    createRoute(Content.ENTRIES, Field.FROM, Field.DETAILS, Field.WINDOW),
                    createRoute(Content.BALANCES)));

    public static final int MAX_PAGE_SIZE = 1_000;

    public enum Content implements Coded {
        /** Terminal transfers and opening entries, in log order. */
        TRANSFERS(0),
        /** All entries, in log order. */
        ENTRIES(1),
        /** The accounts at the end of the range. */
        BALANCES(2),
        /** The terminal transfers of a closed window. Only a replica that has sealed it answers, so a local read is complete. */
        CLOSED_WINDOW(3);

        public static final CodeTable<Content> CODES = CodeTable.of(Content.class);

        private final int code;

        Content(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    /** Selects every window. */
    public ExportHistory(
            int shard,
            Content content,
            TimeRange range,
            @Nullable String participant,
            long account,
            int limit,
            @Nullable ExportCursor cursor,
            boolean confirmed) {
        this(shard, content, range, participant, account, SettlementWindow.NONE, limit, cursor, confirmed);
    }

    private static ApiRoute createRoute(Content content, Field... extraParameters) {
        String name = content.name().toLowerCase(Locale.ROOT);
        return new ApiRoute(
                "export_" + name,
                "GET /v1/export/" + name,
                FieldSet.of(Field.SHARD, Field.TO, Field.PARTICIPANT, Field.LIMIT, Field.CURSOR)
                        .with(extraParameters),
                FieldSet.EMPTY,
                ResultShape.EXPORT_PAGE,
                (fields, call) ->
                        parseFields(fields, content).readPage(call, fields.getBooleanOrDefault(Field.DETAILS, false)));
    }

    public static int parseLimit(RequestFields fields) {
        return (int) fields.getIntegerOrDefault(Field.LIMIT, 1, MAX_PAGE_SIZE, MAX_PAGE_SIZE);
    }

    private static ExportHistory parseFields(RequestFields fields, Content content) {
        ExportCursor cursor = fields.hasValue(Field.CURSOR) ? ExportCursor.parse(fields.getString(Field.CURSOR)) : null;
        if (cursor == null && fields.hasValue(Field.CURSOR)) {
            throw fields.createInvalidField(Field.CURSOR, "must be the next_cursor of a previous page");
        }
        return new ExportHistory(
                (int) fields.getInteger(Field.SHARD, 0, fields.getShardCount() - 1),
                content,
                TimeRange.parseFields(fields),
                FieldParsers.parseOptionalParticipant(fields),
                fields.getIntegerOrDefault(Field.ACCOUNT, 1, RequestFields.MAX_INTEGER, 0),
                fields.hasValue(Field.WINDOW) ? GetWindow.parseWindow(fields, Field.WINDOW) : SettlementWindow.NONE,
                parseLimit(fields),
                cursor,
                cursor == null || content == Content.BALANCES);
    }

    /**
     * Ends {@code call} with the page. The first page fixes the end of the export with a confirmed read. The records before that end never
     * change, so a later page needs a confirmed read only if the replica refuses its cursor, as one that is behind does.
     */
    public void readPage(RouteCall call, boolean includeDetails) {
        call.submitRequest(call.getPrincipal(), this, response -> {
            if (needsConfirmedRead(response)) {
                toConfirmedRead().readPage(call, includeDetails);
            } else if (includeDetails && response instanceof Response.ExportPage page) {
                addDetails(call, page);
            } else {
                call.sendView(response);
            }
        });
    }

    /** Returns whether {@code response} refuses this local read for a reason that a current replica may not have. */
    public boolean needsConfirmedRead(Response response) {
        return !confirmed && response instanceof Response.Problem problem && problem.code() != ErrorCode.OVERLOADED;
    }

    public ExportHistory toConfirmedRead() {
        return new ExportHistory(shard, content, range, participant, account, window, limit, cursor, true);
    }

    private void addDetails(RouteCall call, Response.ExportPage page) {
        List<ExportedEntry> rows = page.entries();
        EntryDetailsCall.addDetails(
                call,
                rows.stream().map(ExportedEntry::entry).toList(),
                index -> rows.get(index).account(),
                true,
                entries -> page.withEntries(IntStream.range(0, rows.size())
                        .mapToObj(index -> rows.get(index).withEntry(entries.get(index)))
                        .toList()),
                shorterLimit -> new ExportHistory(
                                shard, content, range, participant, account, window, shorterLimit, cursor, confirmed)
                        .readPage(call, true));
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
        writer.writeVarLong(shard);
        writer.writeCode(content);
        range.writeTo(writer);
        writer.writeNullableString(participant);
        writer.writeVarLong(account);
        writer.writeVarLong(window);
        writer.writeVarLong(limit);
        writer.writeNullable(cursor, ExportCursor::writeTo);
        writer.writeBoolean(confirmed);
    }

    private static ExportHistory readFields(ByteReader reader) {
        return new ExportHistory(
                reader.readVarInt(),
                reader.readCode(Content.CODES),
                TimeRange.readFrom(reader),
                reader.readNullableString(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readNullable(ExportCursor::readFrom),
                reader.readBoolean());
    }

    @Override
    public boolean replaysHistory() {
        return true;
    }
}
