package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The accounts and aliases that are not attested, because their change waits for a barrier. An expiry is safe at any time: the next attempt needs a new barrier. */
final class Fences {
    private record Fence(long barrierNumber, long expiryMillis) {}

    /** In the order of their expiry. */
    private final SequencedMap<Long, Fence> fencesByShardKey = new LinkedHashMap<>();

    boolean containsKey(long shardKey) {
        return !fencesByShardKey.isEmpty() && fencesByShardKey.containsKey(shardKey);
    }

    /** Adds a fence with {@code newBarrierNumber} or extends the existing one, and returns its barrier number. */
    long renewFence(long shardKey, long newBarrierNumber, long timeMillis) {
        Fence existing = fencesByShardKey.get(shardKey);
        long barrierNumber = existing == null ? newBarrierNumber : existing.barrierNumber();
        fencesByShardKey.putLast(shardKey, new Fence(barrierNumber, timeMillis + FencedWrite.TIMEOUT_MILLIS));
        return barrierNumber;
    }

    void removeFence(long shardKey) {
        fencesByShardKey.remove(shardKey);
    }

    void removeExpiredFences(long timeMillis) {
        while (!fencesByShardKey.isEmpty()
                && fencesByShardKey.firstEntry().getValue().expiryMillis() <= timeMillis) {
            fencesByShardKey.pollFirstEntry();
        }
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(fencesByShardKey.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeVarLong(entry.getValue().barrierNumber());
            target.writeVarLong(entry.getValue().expiryMillis());
        });
    }

    void restore(ByteReader reader) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            fencesByShardKey.put(reader.readVarLong(), new Fence(reader.readVarLong(), reader.readVarLong()));
        }
    }
}
