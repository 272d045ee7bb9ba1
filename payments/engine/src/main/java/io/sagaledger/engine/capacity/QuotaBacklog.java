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

    private static final int MAX_WRITE_COUNT = 1_024;

    /** The seed is no secret, because colliding keys only make their own participant wait longer. */
    private static final KeyHasher KEY_HASHER = KeyHasher.createSeeded(0);

    /** {@code precedesRecall} means that the write was waiting at the previous recall, and so before the pool began the next. */
    private record WaitingWrite(long keyHash, long firstMillis, long lastMillis, boolean precedesRecall) {
        boolean isAbandoned(long nowMillis) {
            return nowMillis > lastMillis + RESUBMISSION_TIMEOUT_MILLIS;
        }
    }

    private final Map<Long, WaitingWrite> writesByKeyHash = new TreeMap<>();

    void addWrite(Request.KeyedWrite request, long nowMillis) {
        long keyHash = hashKey(request);
        WaitingWrite write = writesByKeyHash.get(keyHash);
        if (write != null && !write.isAbandoned(nowMillis)) {
            putWrite(new WaitingWrite(keyHash, write.firstMillis(), nowMillis, write.precedesRecall()));
        } else if (writesByKeyHash.size() < MAX_WRITE_COUNT) {
            putWrite(new WaitingWrite(keyHash, nowMillis, nowMillis, false));
        }
    }

    void removeWrite(Request.KeyedWrite request) {
        writesByKeyHash.remove(hashKey(request));
    }

    private static long hashKey(Request.KeyedWrite request) {
        return KEY_HASHER.hashKey(request.account(), request.packedKey().normalize());
    }

    /** Returns how many overdue writes were waiting when this recall began, without one for which the shard's request stands. */
    long applyRecall(long nowMillis) {
        writesByKeyHash.values().removeIf(write -> write.isAbandoned(nowMillis));
        long overdueCount = writesByKeyHash.values().stream()
                .filter(write -> write.precedesRecall() && write.lastMillis() >= write.firstMillis() + OVERDUE_MILLIS)
                .count();
        writesByKeyHash.replaceAll(
                (keyHash, write) -> new WaitingWrite(keyHash, write.firstMillis(), write.lastMillis(), true));
        return Math.max(0, overdueCount - 1);
    }

    private void putWrite(WaitingWrite write) {
        writesByKeyHash.put(write.keyHash(), write);
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(writesByKeyHash.values(), (write, target) -> {
            target.writeLong(write.keyHash());
            target.writeVarLong(write.firstMillis());
            target.writeVarLong(write.lastMillis());
            target.writeBoolean(write.precedesRecall());
        });
    }

    void restore(ByteReader reader) {
        reader.readList(source -> new WaitingWrite(
                        source.readLong(), source.readVarLong(), source.readVarLong(), source.readBoolean()))
                .forEach(this::putWrite);
    }
}
