package io.sagaledger.engine.capacity;

import com.carrotsearch.hppc.IntLongHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.time.Duration;
import java.util.Arrays;

/** The bytes that each participant has added in the present and the previous window of log time. */
final class RecentHistory {
    private final long windowMillis;
    private long windowNumber;
    private IntLongHashMap currentBytes = new IntLongHashMap();
    private IntLongHashMap previousBytes = new IntLongHashMap();

    RecentHistory(Duration window) {
        windowMillis = window.toMillis();
    }

    /** Changes nothing, because only the owner calls it for some writes. */
    long getBytes(int participantId, long timeMillis) {
        long elapsedMillis = getElapsedMillis(timeMillis);
        return (elapsedMillis < windowMillis ? previousBytes.get(participantId) : 0)
                + (elapsedMillis < 2 * windowMillis ? currentBytes.get(participantId) : 0);
    }

    private long getElapsedMillis(long timeMillis) {
        return timeMillis - windowNumber * windowMillis;
    }

    void advanceTime(long timeMillis) {
        if (getElapsedMillis(timeMillis) >= windowMillis) {
            long elapsedWindowCount = getElapsedMillis(timeMillis) / windowMillis;
            windowNumber += elapsedWindowCount;
            previousBytes = elapsedWindowCount == 1 ? currentBytes : new IntLongHashMap();
            currentBytes = new IntLongHashMap();
        }
    }

    /** Follows {@link #advanceTime} at the same log time. */
    void addBytes(int participantId, long byteCount) {
        currentBytes.addTo(participantId, byteCount);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(windowNumber);
        writeAmounts(currentBytes, writer);
        writeAmounts(previousBytes, writer);
    }

    void restore(ByteReader reader) {
        windowNumber = reader.readVarLong();
        readAmounts(reader, currentBytes);
        readAmounts(reader, previousBytes);
    }

    private static void writeAmounts(IntLongHashMap amounts, ByteWriter writer) {
        int[] participantIds = amounts.keys().toArray();
        Arrays.sort(participantIds);
        writer.writeVarLong(participantIds.length);
        for (int participantId : participantIds) {
            writer.writeVarLong(participantId);
            writer.writeVarLong(amounts.get(participantId));
        }
    }

    private static void readAmounts(ByteReader reader, IntLongHashMap amounts) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            amounts.put(reader.readVarInt(), reader.readVarLong());
        }
    }
}
