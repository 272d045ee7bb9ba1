package io.sagaledger.ledger.table;

import java.lang.foreign.MemorySegment;

/** Provides the memory of a {@link ScratchTable}. The garbage collector frees it. */
@FunctionalInterface
public interface ScratchSpace {
    /** For machines without a data directory. */
    ScratchSpace HEAP = () -> MemorySegment.ofArray(new long[1_024]);

    /** Returns zeros, aligned for longs. All segments of one allocator have the same size, which is a multiple of 8. */
    MemorySegment allocateSegment();
}
