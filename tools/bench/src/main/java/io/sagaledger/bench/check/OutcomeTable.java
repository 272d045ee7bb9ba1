package io.sagaledger.bench.check;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The outcomes of consecutively numbered sagas, at four bytes each. Thread-safe; it grows without copying. */
public final class OutcomeTable {
    private static final int CHUNK_SIZE = 1 << 18;
    private static final int MAX_CHUNK_COUNT = 1 << 16;

    private final AtomicReferenceArray<AtomicIntegerArray> chunks = new AtomicReferenceArray<>(MAX_CHUNK_COUNT);

    public Outcome getOutcome(long sequence) {
        return Outcome.fromBits(getChunk(sequence).getAcquire((int) (sequence % CHUNK_SIZE)));
    }

    public void setOutcome(long sequence, Outcome outcome) {
        getChunk(sequence).setRelease((int) (sequence % CHUNK_SIZE), outcome.toBits());
    }

    private AtomicIntegerArray getChunk(long sequence) {
        int chunkIndex = Math.toIntExact(sequence / CHUNK_SIZE);
        if (chunks.get(chunkIndex) == null) {
            chunks.compareAndSet(chunkIndex, null, new AtomicIntegerArray(CHUNK_SIZE));
        }
        return chunks.get(chunkIndex);
    }
}
