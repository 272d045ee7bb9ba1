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
 * @param startMillis the log time from which older records count their age, so that a restore expires nothing at once
 * @param setByOperator whether the periods come from the API, after which no node's configuration changes them
 */
public record Retention(
        int keyHours, int localHistoryHours, int historyHours, long startMillis, boolean setByOperator) {
    public static final int FOREVER = 0;
    public static final int HOURS_PER_DAY = 24;
    public static final Retention DEFAULT = new Retention(HOURS_PER_DAY, 90 * HOURS_PER_DAY, FOREVER, 0, false);

    /** Returns the retention of a node whose configuration has {@code retentionHours}, or lacks that key if it is null. */
    public static Retention createDefault(@Nullable Integer retentionHours) {
        return retentionHours == null
                ? DEFAULT
                : new Retention(retentionHours, retentionHours, retentionHours, 0, false);
    }

    /** Returns this retention with every period at least {@code minHours}. */
    public Retention extendPeriods(int minHours) {
        return new Retention(
                Math.max(keyHours, minHours),
                Math.max(localHistoryHours, minHours),
                historyHours == FOREVER ? FOREVER : Math.max(historyHours, minHours),
                startMillis,
                setByOperator);
    }

    public Retention withStartMillis(long newStartMillis) {
        return new Retention(keyHours, localHistoryHours, historyHours, newStartMillis, setByOperator);
    }

    /** Returns the log time before which keys are forgotten at {@code timeMillis}, or {@link Long#MIN_VALUE}. */
    public long getKeyCutoffMillis(long timeMillis) {
        return getCutoffMillis(timeMillis, keyHours);
    }

    /** Returns the log time before which history may be deleted at {@code timeMillis}, or {@link Long#MIN_VALUE}. */
    public long getHistoryCutoffMillis(long timeMillis) {
        return historyHours == FOREVER ? Long.MIN_VALUE : getCutoffMillis(timeMillis, historyHours);
    }

    private long getCutoffMillis(long timeMillis, int periodHours) {
        long cutoffMillis = timeMillis - TimeUnit.HOURS.toMillis(periodHours);
        return cutoffMillis > startMillis ? cutoffMillis : Long.MIN_VALUE;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(keyHours);
        writer.writeVarLong(localHistoryHours);
        writer.writeVarLong(historyHours);
        writer.writeVarLong(startMillis);
        writer.writeBoolean(setByOperator);
    }

    public static Retention readFrom(ByteReader reader) {
        return new Retention(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readBoolean());
    }
}
