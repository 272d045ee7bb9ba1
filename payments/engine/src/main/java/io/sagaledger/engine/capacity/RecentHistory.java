package io.sagaledger.engine.capacity;

import com.carrotsearch.hppc.IntLongHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;

/** The history that each participant has added in the present and the previous hour of log time. */
final class RecentHistory {
    private static final long WINDOW_MILLIS = 3_600_000;

    private long windowNumber;
    private IntLongHashMap currentBytes = new IntLongHashMap();
    private IntLongHashMap previousBytes = new IntLongHashMap();

    /** Changes nothing, because only the owner calls it for some writes. */
    long getBytes(int participantId, long timeMillis) {
        long elapsedWindowCount = timeMillis / WINDOW_MILLIS - windowNumber;
        return (elapsedWindowCount < 1 ? previousBytes.get(participantId) : 0)
                + (elapsedWindowCount < 2 ? currentBytes.get(participantId) : 0);
    }

    void advanceTime(long timeMillis) {
        long elapsedWindowCount = timeMillis / WINDOW_MILLIS - windowNumber;
        if (elapsedWindowCount > 0) {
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
