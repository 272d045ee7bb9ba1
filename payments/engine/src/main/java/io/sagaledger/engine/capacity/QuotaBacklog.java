package io.sagaledger.engine.capacity;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.Request;
import java.util.Map;
import java.util.TreeMap;

/**
 * The writes that wait for one allowance of this shard. Short sagas free units during every recall, so usage alone never shows that the
 * demand exceeds the quota, and these writes would wait without a bound.
 */
final class QuotaBacklog {
    /** The wait after which a write counts as usage. A burst within it is admitted up to the quota before any denial. */
    private static final long OVERDUE_MILLIS = 2_000;

    /** A write that is not resubmitted within this time has been abandoned. */
    private static final long RESUBMISSION_TIMEOUT_MILLIS = 1_000;

    /** Below the 10 s that admission may take. */
    private static final long MAX_WAIT_MILLIS = 9_000;

    /** A pool that waits for an unavailable shard starts fewer recalls within 10 s. */
    private static final int MIN_RECALL_COUNT = 3;

    private static final int MAX_WRITE_COUNT = 1_024;

    /** The seed is no secret, because colliding keys only make their own participant wait longer. */
    private static final KeyHasher KEY_HASHER = KeyHasher.createSeeded(0);

    /** A write that has waited through a recall was waiting before the pool began the next. */
    private record WaitingWrite(long keyHash, int sagaCount, long firstMillis, long lastMillis, int recallCount) {
        boolean isAbandoned(long nowMillis) {
            return nowMillis > lastMillis + RESUBMISSION_TIMEOUT_MILLIS;
        }
    }

    private final Map<Long, WaitingWrite> writesByKeyHash = new TreeMap<>();

    /** Returns false, and removes the write, if it has waited too long while the pool served other shards. */
    boolean tryAddWrite(Request.KeyedWrite request, int sagaCount, long nowMillis) {
        long keyHash = hashKey(request);
        WaitingWrite write = writesByKeyHash.get(keyHash);
        if (write != null && !write.isAbandoned(nowMillis)) {
            if (nowMillis >= write.firstMillis() + MAX_WAIT_MILLIS && write.recallCount() >= MIN_RECALL_COUNT) {
                writesByKeyHash.remove(keyHash);
                return false;
            }
            putWrite(new WaitingWrite(keyHash, sagaCount, write.firstMillis(), nowMillis, write.recallCount()));
        } else if (writesByKeyHash.size() < MAX_WRITE_COUNT) {
            putWrite(new WaitingWrite(keyHash, sagaCount, nowMillis, nowMillis, 0));
        }
        return true;
    }

    void removeWrite(Request.KeyedWrite request) {
        writesByKeyHash.remove(hashKey(request));
    }

    private static long hashKey(Request.KeyedWrite request) {
        return KEY_HASHER.hashKey(request.account(), request.packedKey().normalize());
    }

    /** Returns the sagas of the overdue writes that were waiting when this recall began, less the {@code requestedCount} of the shard's request. */
    long applyRecall(int requestedCount, long nowMillis) {
        writesByKeyHash.values().removeIf(write -> write.isAbandoned(nowMillis));
        long overdueCount = writesByKeyHash.values().stream()
                .filter(write -> write.recallCount() > 0 && write.lastMillis() >= write.firstMillis() + OVERDUE_MILLIS)
                .mapToLong(WaitingWrite::sagaCount)
                .sum();
        writesByKeyHash.replaceAll((keyHash, write) -> new WaitingWrite(
                keyHash, write.sagaCount(), write.firstMillis(), write.lastMillis(), write.recallCount() + 1));
        return Math.max(0, overdueCount - requestedCount);
    }

    private void putWrite(WaitingWrite write) {
        writesByKeyHash.put(write.keyHash(), write);
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(writesByKeyHash.values(), (write, target) -> {
            target.writeLong(write.keyHash());
            target.writeVarLong(write.sagaCount());
            target.writeVarLong(write.firstMillis());
            target.writeVarLong(write.lastMillis());
            target.writeVarLong(write.recallCount());
        });
    }

    void restore(ByteReader reader) {
        reader.readList(source -> new WaitingWrite(
                        source.readLong(),
                        source.readVarInt(),
                        source.readVarLong(),
                        source.readVarLong(),
                        source.readVarInt()))
                .forEach(this::putWrite);
    }
}
