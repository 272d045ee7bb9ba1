package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * How long keys and history last, counted from a transfer's terminal state.
 *
 * @param localHistoryHours how long history stays on the nodes once an archive holds it
 * @param historyHours how long history exists, or {@link #FOREVER}
 * @param startMillis the log time from which older records count their age, so that a restore expires nothing at once
 */
public record Retention(int keyHours, int localHistoryHours, int historyHours, long startMillis) {
    public static final int FOREVER = 0;
    public static final int HOURS_PER_DAY = 24;
    public static final Retention DEFAULT = new Retention(HOURS_PER_DAY, 90 * HOURS_PER_DAY, FOREVER, 0);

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
    }

    public static Retention readFrom(ByteReader reader) {
        return new Retention(reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarLong());
    }
}
