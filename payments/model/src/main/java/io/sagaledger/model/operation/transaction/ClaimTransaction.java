package io.sagaledger.model.operation.transaction;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;

/**
 * Stores the claim of {@code transactionId} for {@code account}, unless the participant has an unexpired one other than
 * {@code replacedVersion}. The response is the newest claim. It follows an admitted transfer, and no client sees it.
 *
 * @param anchorMillis the start of the transfer, or {@link #NOT_STARTED}
 * @param replacedVersion that of a claim that can never have a holder, or {@link #NO_VERSION}
 * @param deadlineMillis that of the transfer's request; no claim is stored from then on
 * @param contentHash that of the request's {@link MessageKey}, or {@link #NO_CONTENT}. An id with stored outcomes answers a claim without it with
 *     {@code TransactionIds.CONTENT_HASH_REQUIRED}, and one whose message has an outcome with that.
 * @param creationMillis selects the request's {@link MessageKey#toTimedKey timed key}, whose outcome counts too; only with a {@code contentHash}
 */
public record ClaimTransaction(
        int participantId,
        PackedKey transactionId,
        long account,
        long anchorMillis,
        int replacedVersion,
        long deadlineMillis,
        long contentHash,
        long creationMillis)
        implements Request.ForTransaction, RowOperation {
    /** The claim is anchored at its own log time, and its shard sends a grant to that of the account. */
    public static final long NOT_STARTED = 0;

    public static final int NO_VERSION = 0;
    public static final long NO_CONTENT = 0;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int ID_HIGH_BITS = LAYOUT.addFixedWidthColumn();
    private static final int ID_LOW_BITS = LAYOUT.addFixedWidthColumn();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int ANCHOR_MILLIS = LAYOUT.addColumn();
    private static final int REPLACED_VERSION = LAYOUT.addColumn();

    /** 0 without a deadline. */
    private static final int DEADLINE_MILLIS = LAYOUT.addColumn();

    public static final OperationSpec<ClaimTransaction> SPEC = new OperationSpec<>(
            235,
            FeatureLevel.LEVEL_5,
            ClaimTransaction.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSACTION,
            Idempotency.KEYED,
            new RowDecoder<>(LAYOUT, ClaimTransaction::readFields),
            List.of());

    public ClaimTransaction(
            int participantId,
            PackedKey transactionId,
            long account,
            long anchorMillis,
            int replacedVersion,
            long deadlineMillis) {
        this(participantId, transactionId, account, anchorMillis, replacedVersion, deadlineMillis, NO_CONTENT, 0);
    }

    public boolean hasStartedTransfer() {
        return anchorMillis != NOT_STARTED;
    }

    public ClaimTransaction {
        // The row uses 0 for no deadline, and 1 has passed as well.
        deadlineMillis = Math.max(1, deadlineMillis);
        creationMillis = contentHash == NO_CONTENT ? 0 : creationMillis;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        target.set(PARTICIPANT_ID, participantId);
        target.set(ID_HIGH_BITS, transactionId.highBits());
        target.set(ID_LOW_BITS, transactionId.lowBits());
        target.set(ACCOUNT, account);
        target.set(ANCHOR_MILLIS, anchorMillis);
        target.set(REPLACED_VERSION, replacedVersion);
        target.set(DEADLINE_MILLIS, deadlineMillis == CreateTransfer.NO_DEADLINE ? 0 : deadlineMillis);
        String text = transactionId.text();
        if (text != null || contentHash != NO_CONTENT) {
            target.writeTail(tail -> {
                // No transaction id is empty.
                tail.writeString(Objects.requireNonNullElse(text, ""));
                if (contentHash != NO_CONTENT) {
                    tail.writeLong(contentHash);
                    tail.writeSignedVarLong(creationMillis);
                }
            });
        }
    }

    private static ClaimTransaction readFields(Row row, ByteReader tail) {
        String text = tail.hasRemaining() ? tail.readString() : "";
        return new ClaimTransaction(
                row.getInt(PARTICIPANT_ID),
                new PackedKey(row.get(ID_HIGH_BITS), row.get(ID_LOW_BITS), text.isEmpty() ? null : text),
                row.get(ACCOUNT),
                row.get(ANCHOR_MILLIS),
                row.getInt(REPLACED_VERSION),
                row.get(DEADLINE_MILLIS) == 0 ? CreateTransfer.NO_DEADLINE : row.get(DEADLINE_MILLIS),
                tail.hasRemaining() ? tail.readLong() : NO_CONTENT,
                tail.hasRemaining() ? tail.readSignedVarLong() : 0);
    }
}
