package io.sagaledger.gateway.api;

import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.operation.audit.ListAuditLog;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.history.EntryDetailsCall;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.SearchKey;

/** Estimates the most memory that an operation occupies from its start until its result is written. */
final class ResultSize {
    /** A problem, an account, or a transfer without its steps and texts. */
    static final long MIN_BYTES = 640;

    private static final long STEPS_BYTES = 640;
    /** The longest key and reference, if every character is escaped. */
    private static final long TEXT_BYTES = 2 * 255 * 12;

    /** A transfer whose key, reference and metadata are not known from the request. */
    private static final long STORED_TRANSFER_BYTES = STEPS_BYTES + TEXT_BYTES + Metadata.MAX_JSON_BYTES;
    /** An account in a list, as an object and as JSON. */
    private static final long ELEMENT_BYTES = 512;

    /** A hold of {@link ListHolds#getWeight} 1. A page is selected from up to two pages and one hold per shard. */
    private static final long HOLD_BYTES = 2_560;

    /** Each leg repeats the key, the reference and the metadata of its group. If all three are the longest escapes, it takes a tenth more. */
    private static final long LEG_BYTES = 10 << 10;

    private static final long KEY_MATCH_BYTES = 192;
    private static final int MAX_ELEMENT_COUNT = 1_000;
    private static final int REPORT_ELEMENT_COUNT = 100;
    /** A character of 4 bytes in the input is written as two escapes of 6. */
    private static final int ESCAPE_FACTOR = 3;

    /** The largest estimate, apart from the terms for the input and the shard count. */
    static final long MAX_BYTES = MIN_BYTES + 2 * ListHolds.MAX_PAGE_SIZE * HOLD_BYTES;

    private ResultSize() {}

    static long estimateBytes(Operation operation, Fields fields, int inputBytes, boolean includeSteps) {
        long variableBytes = switch (operation.route().resultShape()) {
            case NEW_TRANSFER -> includeSteps ? STEPS_BYTES : 0;
            case ACCOUNT -> 0;
            case TRANSFER_GROUP ->
                fields.isPresent(Field.LEGS)
                        ? fields.getElementCount(Field.LEGS)
                                * Math.min(LEG_BYTES, MIN_BYTES + STEPS_BYTES + (long) ESCAPE_FACTOR * inputBytes)
                        : CreateTransferGroup.MAX_LEG_COUNT * LEG_BYTES;
            case EXPORT_PAGE ->
                Math.min(EntryDetailsCall.MAX_PAGE_BYTES, STORED_TRANSFER_BYTES * ExportHistory.parseLimit(fields));
            case ENTRY_PAGE ->
                Math.min(
                        EntryDetailsCall.MAX_PAGE_BYTES,
                        EntryDetailsCall.MAX_ENTRY_BYTES * FieldParsers.parsePageSize(fields, MAX_ELEMENT_COUNT));
            case HOLD_PAGE ->
                HOLD_BYTES
                        * (2L * FieldParsers.parsePageSize(fields, ListHolds.MAX_PAGE_SIZE) + fields.getShardCount());
            case ACCOUNT_LIST ->
                ELEMENT_BYTES
                        * (fields.isPresent(Field.IDS)
                                ? Math.min(
                                        MAX_ELEMENT_COUNT,
                                        fields.getString(Field.IDS).length() / 2 + 1)
                                : 2L * FieldParsers.parsePageSize(fields, MAX_ELEMENT_COUNT) + fields.getShardCount());
            case AUDIT_LOG_PAGE ->
                ELEMENT_BYTES
                        * (ListAuditLog.MAX_READ_COUNT
                                + (long) ListAuditLog.MIN_READ_COUNT_PER_SHARD * fields.getShardCount());
            case KEY_MATCH_PAGE -> KEY_MATCH_BYTES * SearchKey.MAX_MATCHES_PER_SHARD * fields.getShardCount();
            case REPORT -> ELEMENT_BYTES * REPORT_ELEMENT_COUNT;
            case STORED_OBJECT -> STORED_TRANSFER_BYTES;
        };
        return MIN_BYTES + variableBytes + (long) ESCAPE_FACTOR * inputBytes;
    }
}
