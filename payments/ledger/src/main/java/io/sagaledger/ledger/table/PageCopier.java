package io.sagaledger.ledger.table;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores the rows and pages that snapshots copy: on the heap up to a limit, and beyond it in a {@link ScratchSpace}. Thread-safe. */
public final class PageCopier {
    public static final PageCopier UNLIMITED = new PageCopier(_ -> Long.MAX_VALUE, ScratchSpace.HEAP);

    private static final ScopedValue<PageCopier> CURRENT = ScopedValue.newInstance();
    /** Releases the copies of snapshots that are dropped unread. */
    private static final Cleaner CLEANER = Cleaner.create();

    /** {@code content} is valid until {@code cleanable} has run. */
    record Copy(MemorySegment content, Cleaner.Cleanable cleanable) {}

    private static final class Block {
        final MemorySegment segment;
        long usedBytes;
        int pageCount;

        Block(MemorySegment segment) {
            this.segment = segment;
        }
    }

    private final LongUnaryOperator usageExchange;
    private final ScratchSpace scratchSpace;
    /** Reused until the garbage collector frees them, which can be many snapshots later. */
    private final Deque<WeakReference<MemorySegment>> freeSegments = new ArrayDeque<>();

    private @Nullable Block openBlock;
    private long heapBytes;

    /** {@code usageExchange} records the heap bytes of the copies, and returns their limit. */
    public PageCopier(LongUnaryOperator usageExchange, ScratchSpace scratchSpace) {
        this.usageExchange = usageExchange;
        this.scratchSpace = scratchSpace;
    }

    /** Runs {@code capture}. Every table snapshot that it takes stores its copies here. */
    public <T> T captureTables(Supplier<T> capture) {
        return ScopedValue.where(CURRENT, this).call(capture::get);
    }

    static PageCopier getCurrent() {
        return CURRENT.orElse(UNLIMITED);
    }

    /** Returns room for {@code length} values, which is released at the latest when {@code owner} is unreachable. */
    Copy allocateCopy(int length, Object owner) {
        long byteCount = (long) Long.BYTES * length;
        return tryReserveHeap(byteCount)
                ? new Copy(
                        MemorySegment.ofArray(new long[length]),
                        CLEANER.register(owner, () -> addHeapBytes(-byteCount)))
                : allocateScratch(byteCount, owner);
    }

    private synchronized boolean tryReserveHeap(long byteCount) {
        boolean fits = heapBytes + byteCount <= usageExchange.applyAsLong(heapBytes);
        if (fits) {
            addHeapBytes(byteCount);
        }
        return fits;
    }

    private synchronized void addHeapBytes(long byteCount) {
        heapBytes += byteCount;
        var _ = usageExchange.applyAsLong(heapBytes);
    }

    /** A segment of the scratch space must hold the largest page, which has 256 KiB. */
    private synchronized Copy allocateScratch(long byteCount, Object owner) {
        Block block = openBlock != null && openBlock.usedBytes + byteCount <= openBlock.segment.byteSize()
                ? openBlock
                : new Block(takeSegment());
        openBlock = block;
        MemorySegment slice = block.segment.asSlice(block.usedBytes, byteCount);
        block.usedBytes += byteCount;
        block.pageCount++;
        return new Copy(slice, CLEANER.register(owner, () -> releasePage(block)));
    }

    private MemorySegment takeSegment() {
        while (!freeSegments.isEmpty()) {
            MemorySegment segment = freeSegments.pop().get();
            if (segment != null) {
                return segment;
            }
        }
        return scratchSpace.allocateSegment();
    }

    private synchronized void releasePage(Block block) {
        if (--block.pageCount == 0) {
            freeSegments.push(new WeakReference<>(block.segment));
            if (block.equals(openBlock)) {
                openBlock = null;
            }
        }
    }
}
