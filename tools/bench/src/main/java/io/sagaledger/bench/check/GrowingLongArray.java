package io.sagaledger.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** An array of zeros without an upper index, which grows without copying. Thread-safe. */
public final class GrowingLongArray {
    private static final int CHUNK_SIZE = 1 << 18;
    private static final int MAX_CHUNK_COUNT = 1 << 16;

    private final AtomicReferenceArray<AtomicLongArray> chunks = new AtomicReferenceArray<>(MAX_CHUNK_COUNT);

    public long getValue(long index) {
        return getChunk(index).get((int) (index % CHUNK_SIZE));
    }

    /** Returns the value before the call, which equals {@code expected} if it was replaced. */
    public long compareAndExchange(long index, long expected, long replacement) {
        return getChunk(index).compareAndExchange((int) (index % CHUNK_SIZE), expected, replacement);
    }

    private AtomicLongArray getChunk(long index) {
        int chunkIndex = Math.toIntExact(index / CHUNK_SIZE);
        if (chunks.get(chunkIndex) == null) {
            chunks.compareAndSet(chunkIndex, null, new AtomicLongArray(CHUNK_SIZE));
        }
        return chunks.get(chunkIndex);
    }
}
