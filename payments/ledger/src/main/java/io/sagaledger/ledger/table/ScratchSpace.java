package io.sagaledger.ledger.table;

import java.lang.foreign.MemorySegment;

/** Provides the memory of a {@link ScratchTable}. The garbage collector frees it. */
public interface ScratchSpace {
    /** For machines without a data directory. */
    ScratchSpace HEAP = new ScratchSpace() {
        @Override
        public int getMaxSegmentBytes() {
            return 8 << 10;
        }

        @Override
        public MemorySegment allocateSegment(long byteCount) {
            return MemorySegment.ofArray(new long[(int) (byteCount / Long.BYTES)]);
        }
    };

    /** Returns a power of two. */
    int getMaxSegmentBytes();

    /** Returns zeros, aligned for longs. {@code byteCount} is a multiple of 8, and at most {@link #getMaxSegmentBytes}. */
    MemorySegment allocateSegment(long byteCount);

    default MemorySegment allocateSegment() {
        return allocateSegment(getMaxSegmentBytes());
    }
}
