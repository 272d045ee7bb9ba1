package io.sagaledger.engine.history;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The claim of a transaction id, as an indexed history row. The row omits the id's text: the key hash and an independent
 * fingerprint, of 64 bits each, identify the id within its participant.
 */
public final class ClaimRecord {
    static final int ROW_TYPE = 104;

    /** The first column has this value, which the stamp numbers of no transfer have. It tells the key hash predictor to skip the row. */
    static final long MARKER = 1L << 60;

    private static final int PARTICIPANT_ID = 1;
    private static final int FINGERPRINT = 2;
    private static final int ACCOUNT = 3;
    private static final int VERSION = 4;
    private static final int TIME_MILLIS = 5;

    /** The time less the anchor time, which is nearly always 0. */
    private static final int ANCHOR_AGE_MILLIS = 6;

    static final int WIDTH = 7;

    private ClaimRecord() {}

    /** The scope is negative, so no account has it. */
    public static long hashKey(KeyHasher hasher, int participantId, PackedKey transactionId) {
        return hasher.hashKey(Long.MIN_VALUE + participantId, transactionId);
    }

    static void fillRow(Response.Claim claim, PackedKey transactionId, long timeMillis, long[] row) {
        row[0] = MARKER;
        row[PARTICIPANT_ID] = claim.participantId();
        row[FINGERPRINT] = TransactionIds.computeFingerprint(transactionId);
        row[ACCOUNT] = claim.account();
        row[VERSION] = claim.version();
        row[TIME_MILLIS] = timeMillis;
        row[ANCHOR_AGE_MILLIS] = timeMillis - claim.anchorMillis();
    }

    static long getTimeMillis(HistoryRecord claim) {
        return claim.row()[TIME_MILLIS];
    }

    /** Returns null unless {@code record} is a claim of {@code transactionId} that was stored at or after {@code cutoffMillis}. */
    public static Response.@Nullable Claim readIfMatching(
            HistoryRecord record, int participantId, PackedKey transactionId, long cutoffMillis) {
        long[] row = record.row();
        return record.rowType() == ROW_TYPE
                        && row[PARTICIPANT_ID] == participantId
                        && row[FINGERPRINT] == TransactionIds.computeFingerprint(transactionId)
                        && row[TIME_MILLIS] >= cutoffMillis
                ? new Response.Claim(
                        participantId, row[ACCOUNT], row[TIME_MILLIS] - row[ANCHOR_AGE_MILLIS], (int) row[VERSION])
                : null;
    }

    /** Returns the first of {@code records} that {@link #readIfMatching} accepts, or null. */
    public static Response.@Nullable Claim findFirst(
            List<HistoryRecord> records, int participantId, PackedKey transactionId, long cutoffMillis) {
        for (HistoryRecord record : records) {
            Response.Claim claim = readIfMatching(record, participantId, transactionId, cutoffMillis);
            if (claim != null) {
                return claim;
            }
        }
        return null;
    }
}
