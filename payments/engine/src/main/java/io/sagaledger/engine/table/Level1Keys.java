package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** Level 1 stored each spelling of a key as a key of its own. This tells for how long a lookup must try both spellings. */
public final class Level1Keys {
    /** The last transfer of level 1, or {@link Long#MAX_VALUE} until that level ends. */
    private long lastSequence = Long.MAX_VALUE;

    /** The sagas of level 1 that are still in flight, and the time at which the latest one ended. */
    private long inFlightCount;

    private long lastEndMillis = Long.MAX_VALUE;

    /** Returns whether a key of level 1 can be in flight or have ended at or after {@code keyCutoffMillis}. */
    public boolean mayExist(long keyCutoffMillis) {
        return lastSequence > 0 && (inFlightCount > 0 || lastEndMillis >= keyCutoffMillis);
    }

    /** Returns whether level 1 created a transfer on this shard, and can have lasted until {@code timeMillis}. */
    public boolean mayHaveLastedUntil(long timeMillis) {
        return lastSequence > 0 && lastEndMillis >= timeMillis;
    }

    /** Returns whether level 1 created the transfer with {@code sequence}. */
    public boolean containsSequence(long sequence) {
        return sequence <= lastSequence;
    }

    public void onLevelEnded(long lastLevel1Sequence, long sagaCount, long timeMillis) {
        lastSequence = lastLevel1Sequence;
        inFlightCount = sagaCount;
        lastEndMillis = timeMillis;
    }

    public void onSagaEnded(long sequence, long timeMillis) {
        if (inFlightCount > 0 && containsSequence(sequence)) {
            inFlightCount--;
            lastEndMillis = timeMillis;
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(lastSequence);
        writer.writeVarLong(inFlightCount);
        writer.writeVarLong(lastEndMillis);
    }

    public void restore(ByteReader reader) {
        lastSequence = reader.readVarLong();
        inFlightCount = reader.readVarLong();
        lastEndMillis = reader.readVarLong();
    }
}
