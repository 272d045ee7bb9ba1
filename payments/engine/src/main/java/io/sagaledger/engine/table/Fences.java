package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The accounts that are not attested, because a closure waits for a barrier. An expiry is safe at any time: the next attempt needs a new barrier. */
final class Fences {
    private record Fence(long barrierNumber, long expiryMillis) {}

    /** In the order of their expiry. */
    private final SequencedMap<Long, Fence> fencesByAccount = new LinkedHashMap<>();

    boolean containsAccount(long account) {
        return !fencesByAccount.isEmpty() && fencesByAccount.containsKey(account);
    }

    /** Adds a fence with {@code newBarrierNumber} or extends the existing one, and returns its barrier number. */
    long renewFence(long account, long newBarrierNumber, long timeMillis) {
        Fence existing = fencesByAccount.get(account);
        long barrierNumber = existing == null ? newBarrierNumber : existing.barrierNumber();
        fencesByAccount.putLast(account, new Fence(barrierNumber, timeMillis + FencedWrite.TIMEOUT_MILLIS));
        return barrierNumber;
    }

    void removeFence(long account) {
        fencesByAccount.remove(account);
    }

    void removeExpiredFences(long timeMillis) {
        while (!fencesByAccount.isEmpty()
                && fencesByAccount.firstEntry().getValue().expiryMillis() <= timeMillis) {
            fencesByAccount.pollFirstEntry();
        }
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(fencesByAccount.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeVarLong(entry.getValue().barrierNumber());
            target.writeVarLong(entry.getValue().expiryMillis());
        });
    }

    void restore(ByteReader reader) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            fencesByAccount.put(reader.readVarLong(), new Fence(reader.readVarLong(), reader.readVarLong()));
        }
    }
}
