package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How long keys and history last, counted from a transfer's terminal state.
 *
 * @param localHistoryHours how long history stays on the nodes once an archive holds it
 * @param historyHours how long history exists, or {@link #FOREVER}
 * @param restoreMillis the time of the restore that created the cluster, or 0. Older records count their age from it, so that
 *     nothing expires at once.
 * @param backupMillis the time of that backup. Keys that had expired by then stay expired.
 * @param setByOperator whether the periods come from the API, after which no node's configuration changes them
 * @param archiveUrl the object store that takes history and backups, or null
 */
public record Retention(
        int keyHours,
        int localHistoryHours,
        int historyHours,
        long restoreMillis,
        long backupMillis,
        boolean setByOperator,
        @Nullable String archiveUrl,
        ReplayGuard replayGuard) {
    public static final int FOREVER = 0;
    public static final int HOURS_PER_DAY = 24;
    public static final Retention DEFAULT = new Retention(HOURS_PER_DAY, 90 * HOURS_PER_DAY, FOREVER, 0, 0, false);

    private static final long CLAIM_MARGIN_MILLIS = TimeUnit.MINUTES.toMillis(10);
    private static final int SET_BY_OPERATOR = 1;

    /** Set in the encoded flags if {@code archiveUrl} follows. Level 2 ends at the flags. */
    private static final int HAS_ARCHIVE_URL = 2;

    /** Set in the encoded flags if {@code replayGuard} follows, which levels below 5 lack. */
    private static final int HAS_REPLAY_GUARD = 4;

    /** Creates a retention without an archive. */
    public Retention(
            int keyHours,
            int localHistoryHours,
            int historyHours,
            long restoreMillis,
            long backupMillis,
            boolean setByOperator) {
        this(
                keyHours,
                localHistoryHours,
                historyHours,
                restoreMillis,
                backupMillis,
                setByOperator,
                null,
                ReplayGuard.NONE);
    }

    /** Returns the retention of a node whose configuration has {@code retentionHours}, or lacks that key if it is null. */
    public static Retention createDefault(@Nullable Integer retentionHours) {
        return retentionHours == null
                ? DEFAULT
                : new Retention(retentionHours, retentionHours, retentionHours, 0, 0, false);
    }

    public Retention withArchiveUrl(@Nullable String url) {
        return new Retention(
                keyHours,
                localHistoryHours,
                historyHours,
                restoreMillis,
                backupMillis,
                setByOperator,
                url,
                replayGuard);
    }

    public Retention withReplayGuard(ReplayGuard guard) {
        return new Retention(
                keyHours,
                localHistoryHours,
                historyHours,
                restoreMillis,
                backupMillis,
                setByOperator,
                archiveUrl,
                guard);
    }

    /** Returns this retention with history for ever, unless the operator set its period. A node's configuration deletes nothing. */
    public Retention withoutImplicitDeletion() {
        return setByOperator || historyHours == FOREVER
                ? this
                : new Retention(
                        keyHours,
                        localHistoryHours,
                        FOREVER,
                        restoreMillis,
                        backupMillis,
                        false,
                        archiveUrl,
                        replayGuard);
    }

    /** Returns this retention with every period at least {@code minHours}. */
    public Retention extendPeriods(int minHours) {
        return new Retention(
                Math.max(keyHours, minHours),
                Math.max(localHistoryHours, minHours),
                historyHours == FOREVER ? FOREVER : Math.max(historyHours, minHours),
                restoreMillis,
                backupMillis,
                setByOperator,
                archiveUrl,
                replayGuard);
    }

    /** Returns the retention of a cluster that is restored at {@code nowMillis} from a backup of this one at {@code cutMillis}. */
    public Retention continueAfterRestore(long cutMillis, long nowMillis) {
        // The source may itself have been restored, and still remember the keys of its backup.
        long keyTimeMillis = getKeyCutoffMillis(cutMillis) + TimeUnit.HOURS.toMillis(keyHours);
        return new Retention(
                keyHours,
                localHistoryHours,
                historyHours,
                nowMillis,
                keyTimeMillis,
                setByOperator,
                archiveUrl,
                replayGuard);
    }

    /** Returns the log time before which keys are forgotten at {@code timeMillis}. */
    public long getKeyCutoffMillis(long timeMillis) {
        long periodMillis = TimeUnit.HOURS.toMillis(keyHours);
        return Math.min(
                (timeMillis - periodMillis > restoreMillis ? timeMillis : backupMillis) - periodMillis,
                replayGuard.getMaxKeyCutoffMillis(timeMillis));
    }

    /** Like {@link #getKeyCutoffMillis}, for the claims of transaction ids. A key counts from the end of its transfer, and must not outlive its claim. */
    public long getClaimCutoffMillis(long timeMillis) {
        boolean isHistoryAsShort = setByOperator && historyHours == keyHours;
        return getKeyCutoffMillis(timeMillis) - (isHistoryAsShort ? 0 : CLAIM_MARGIN_MILLIS);
    }

    /** Returns the log time before which history may be deleted at {@code timeMillis}, or {@link Long#MIN_VALUE}. */
    public long getHistoryCutoffMillis(long timeMillis) {
        long cutoffMillis = timeMillis - TimeUnit.HOURS.toMillis(historyHours);
        return historyHours != FOREVER && cutoffMillis > restoreMillis ? cutoffMillis : Long.MIN_VALUE;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(keyHours);
        writer.writeVarLong(localHistoryHours);
        writer.writeVarLong(historyHours);
        writer.writeVarLong(restoreMillis);
        writer.writeVarLong(backupMillis);
        boolean hasReplayGuard = !replayGuard.equals(ReplayGuard.NONE);
        writer.writeVarLong((setByOperator ? SET_BY_OPERATOR : 0)
                | (archiveUrl == null ? 0 : HAS_ARCHIVE_URL)
                | (hasReplayGuard ? HAS_REPLAY_GUARD : 0));
        if (archiveUrl != null) {
            writer.writeString(archiveUrl);
        }
        if (hasReplayGuard) {
            replayGuard.writeTo(writer);
        }
    }

    public static Retention readFrom(ByteReader reader) {
        int keyHours = reader.readVarInt();
        int localHistoryHours = reader.readVarInt();
        int historyHours = reader.readVarInt();
        long restoreMillis = reader.readVarLong();
        long backupMillis = reader.readVarLong();
        int flags = reader.readVarInt();
        return new Retention(
                keyHours,
                localHistoryHours,
                historyHours,
                restoreMillis,
                backupMillis,
                (flags & SET_BY_OPERATOR) != 0,
                (flags & HAS_ARCHIVE_URL) == 0 ? null : reader.readString(),
                (flags & HAS_REPLAY_GUARD) == 0 ? ReplayGuard.NONE : ReplayGuard.readFrom(reader));
    }
}
