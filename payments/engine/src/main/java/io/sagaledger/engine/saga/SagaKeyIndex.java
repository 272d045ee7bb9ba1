package io.sagaledger.engine.saga;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.Row;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotTable;
import java.util.function.IntPredicate;

/**
 * Maps a key hash to the slots of the in-flight sagas that have it, by linear probing. It follows from the rows, so no snapshot has it.
 *
 * <p>Changes wait in a queue until a lookup needs them or the queue is full. Their cache misses then overlap.
 */
final class SagaKeyIndex {
    private static final int MIN_CAPACITY = 16;
    private static final int MAX_QUEUED_COUNT = 256;

    /** An entry has 32 bits of the hash above this bit and the slot below it. 0 is an empty bucket. */
    private static final long REMOVAL_FLAG = 1L << 31;

    private final SlotTable sagas;
    private final long[] queuedChanges = new long[MAX_QUEUED_COUNT];
    private int queuedCount;
    private long[] buckets = new long[MIN_CAPACITY];
    private int size;

    /** Keeps the compiler from eliminating the reads of {@link #applyChanges}. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    SagaKeyIndex(SlotTable sagas) {
        this.sagas = sagas;
    }

    void add(long keyHash, int slot) {
        queueChange(getTag(keyHash) | slot);
    }

    void remove(long keyHash, int slot) {
        queueChange(getTag(keyHash) | REMOVAL_FLAG | slot);
    }

    /** Returns the slot of a saga that has {@code keyHash} and satisfies {@code filter}, or {@link SlotTable#NO_SLOT}. */
    int findSlot(long keyHash, IntPredicate filter) {
        int slot = probeBuckets(keyHash, filter);
        if (slot != SlotTable.NO_SLOT || queuedCount == 0) {
            return slot;
        }
        applyChanges();
        return probeBuckets(keyHash, filter);
    }

    /** See {@link RowMap#prefetchRows}. */
    long prefetchBuckets(LongArrayList keyHashes) {
        long sum = 0;
        for (int index = 0; index < keyHashes.size(); index++) {
            sum += buckets[getHomeIndex(getTag(keyHashes.get(index)))];
        }
        return sum;
    }

    /** Returns the slot that {@link #findSlot} probably returns, without reading a row. */
    int guessSlot(long keyHash) {
        long tag = getTag(keyHash);
        int index = getHomeIndex(tag);
        while (buckets[index] != 0 && !hasTag(buckets[index], tag)) {
            index = getNextIndex(index);
        }
        return (int) buckets[index];
    }

    /** Applies the queued changes. Until then an entry can name a slot that is free or reused. */
    void applyChanges() {
        int maxSize = size + queuedCount;
        if (2 * maxSize > buckets.length || buckets.length > 8 * (maxSize + MAX_QUEUED_COUNT)) {
            resizeBuckets(Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(maxSize)));
        }
        long sum = 0;
        for (int index = 0; index < queuedCount; index++) {
            sum += buckets[getHomeIndex(queuedChanges[index])];
        }
        prefetchSink = sum;
        for (int index = 0; index < queuedCount; index++) {
            long change = queuedChanges[index];
            if ((change & REMOVAL_FLAG) == 0) {
                buckets[findIndex(change, 0)] = change;
                size++;
            } else {
                deleteBucket(findIndex(change, change & ~REMOVAL_FLAG));
                size--;
            }
        }
        queuedCount = 0;
    }

    private void queueChange(long change) {
        queuedChanges[queuedCount++] = change;
        if (queuedCount == MAX_QUEUED_COUNT) {
            applyChanges();
        }
    }

    private int probeBuckets(long keyHash, IntPredicate filter) {
        long tag = getTag(keyHash);
        for (int index = getHomeIndex(tag); buckets[index] != 0; index = getNextIndex(index)) {
            int slot = (int) buckets[index];
            if (hasTag(buckets[index], tag) && hasKeyHash(sagas.get(slot), keyHash) && filter.test(slot)) {
                return slot;
            }
        }
        return SlotTable.NO_SLOT;
    }

    private static boolean hasKeyHash(Row row, long keyHash) {
        return TransferRow.KEY_HASH.get(row) == keyHash && !SagaRow.isFree(row);
    }

    /** Returns the first bucket with {@code content} in the probe sequence of {@code entry}. */
    private int findIndex(long entry, long content) {
        int index = getHomeIndex(entry);
        while (buckets[index] != content) {
            if (buckets[index] == 0) {
                throw new IllegalStateException("the key index has no entry for slot=" + (int) content);
            }
            index = getNextIndex(index);
        }
        return index;
    }

    /** Backward-shift deletion: moves up each later entry whose probe sequence crosses the gap. */
    private void deleteBucket(int deletedIndex) {
        int mask = buckets.length - 1;
        int gap = deletedIndex;
        for (int index = getNextIndex(gap); buckets[index] != 0; index = getNextIndex(index)) {
            if (((index - getHomeIndex(buckets[index])) & mask) >= ((index - gap) & mask)) {
                buckets[gap] = buckets[index];
                gap = index;
            }
        }
        buckets[gap] = 0;
    }

    private void resizeBuckets(int capacity) {
        long[] entries = buckets;
        buckets = new long[capacity];
        for (long entry : entries) {
            if (entry != 0) {
                buckets[findIndex(entry, 0)] = entry;
            }
        }
    }

    private int getHomeIndex(long entry) {
        return (int) (entry >>> Integer.SIZE) & (buckets.length - 1);
    }

    private int getNextIndex(int index) {
        return (index + 1) & (buckets.length - 1);
    }

    private static long getTag(long keyHash) {
        return keyHash << Integer.SIZE;
    }

    private static boolean hasTag(long entry, long tag) {
        return ((entry ^ tag) >>> Integer.SIZE) == 0;
    }
}
