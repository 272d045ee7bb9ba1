package io.sagaledger.storage.index;

import java.util.function.LongConsumer;

/**
 * An insert-only table of the newest keys. Adding a key is a sequential write; the hash slots are filled when a lookup needs
 * them, so a follower that answers no lookups takes no cache misses.
 *
 * <p>One thread writes. Another may look up the entries that were linked before it was handed the table: slots never change
 * once filled, and the probe sequence of an entry passes only older entries.
 */
final class RecentKeys implements KeySource {
    private static final int ENTRY_INDEX_BITS = Long.SIZE - Fingerprints.BITS;
    private static final int MAX_CAPACITY = 1 << ENTRY_INDEX_BITS;
    private static final int ENTRY_INDEX_MASK = MAX_CAPACITY - 1;
    private static final int ENTRIES_PER_BATCH = 256;

    private final long startOffset;
    private final long[] fingerprints;
    private final long[] offsets;

    /** Each slot is 0 or a nonzero tag of the fingerprint followed by the entry index. */
    private final int[] slots;

    private int count;
    private int linkedCount;

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private int prefetchSink;

    RecentKeys(int capacity, long startOffset) {
        if (capacity < 1 || capacity > MAX_CAPACITY) {
            throw new IllegalArgumentException("capacity=%d is not in 1..%d".formatted(capacity, MAX_CAPACITY));
        }
        this.startOffset = startOffset;
        this.fingerprints = new long[capacity];
        this.offsets = new long[capacity];
        this.slots = new int[Integer.highestOneBit(4 * capacity - 1)];
    }

    @Override
    public long getStartOffset() {
        return startOffset;
    }

    int getCount() {
        return count;
    }

    long getHeapBytes() {
        return 2L * Long.BYTES * fingerprints.length + (long) Integer.BYTES * slots.length;
    }

    boolean isFull() {
        return count == fingerprints.length;
    }

    void addEntry(long fingerprint, long offset) {
        fingerprints[count] = fingerprint;
        offsets[count++] = offset;
    }

    /** Makes all entries visible to lookups. */
    void linkEntries() {
        // In this loop the cache misses overlap, whereas each probe below would wait for its own.
        int sum = 0;
        for (int index = linkedCount; index < count; index++) {
            sum += prefetchSlot(fingerprints[index]);
        }
        prefetchSink = sum;
        for (; linkedCount < count; linkedCount++) {
            long fingerprint = fingerprints[linkedCount];
            int slot = wrapSlot((int) fingerprint);
            while (slots[slot] != 0) {
                slot = wrapSlot(slot + 1);
            }
            slots[slot] = getTag(fingerprint) | linkedCount;
        }
    }

    /** Considers only linked entries. For an entry that is being added concurrently, the offset may read as 0. */
    @Override
    public void findOffsets(long fingerprint, LongConsumer consumer) {
        probeSlots(fingerprint, consumer);
    }

    /** Reads the first slot of {@code fingerprint}. The result has no meaning. */
    int prefetchSlot(long fingerprint) {
        return slots[wrapSlot((int) fingerprint)];
    }

    boolean containsFingerprint(long fingerprint) {
        return probeSlots(fingerprint, _ -> {});
    }

    private boolean probeSlots(long fingerprint, LongConsumer consumer) {
        boolean found = false;
        for (int slot = wrapSlot((int) fingerprint); ; slot = wrapSlot(slot + 1)) {
            int value = slots[slot];
            if (value == 0) {
                return found;
            }
            int entryIndex = value & ENTRY_INDEX_MASK;
            if (value - entryIndex == getTag(fingerprint) && fingerprints[entryIndex] == fingerprint) {
                consumer.accept(offsets[entryIndex]);
                found = true;
            }
        }
    }

    private int wrapSlot(int slot) {
        return slot & (slots.length - 1);
    }

    private static int getTag(long fingerprint) {
        return ((int) (fingerprint >>> Integer.SIZE) | 1) << ENTRY_INDEX_BITS;
    }

    /** Returns the entries in sorted order. No entry may be added afterwards. */
    EntryCursor createSortedCursor() {
        char[] order = sortEntryIndexes();
        return new EntryCursor() {
            private int nextIndex;

            @Override
            protected int loadBatch() {
                int batchSize = Math.min(ENTRIES_PER_BATCH, count - nextIndex);
                if (entries.length == 0) {
                    entries = new long[2 * batchSize];
                }
                for (int index = 0; index < batchSize; index++) {
                    entries[2 * index] = fingerprints[order[nextIndex]];
                    entries[2 * index + 1] = offsets[order[nextIndex++]];
                }
                return batchSize == 0 ? -1 : batchSize;
            }
        };
    }

    /** Fingerprints are uniform, so after a counting sort with a bucket per entry, an insertion sort has little to move. */
    private char[] sortEntryIndexes() {
        int[] bucketStarts = new int[count + 1];
        for (int index = 0; index < count; index++) {
            bucketStarts[Fingerprints.scaleToRange(fingerprints[index], count) + 1]++;
        }
        for (int bucket = 1; bucket < count; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        char[] order = new char[count];
        for (int index = 0; index < count; index++) {
            order[bucketStarts[Fingerprints.scaleToRange(fingerprints[index], count)]++] = (char) index;
        }
        for (int sortedCount = 1; sortedCount < count; sortedCount++) {
            char inserted = order[sortedCount];
            int position = sortedCount;
            for (; position > 0 && fingerprints[order[position - 1]] > fingerprints[inserted]; position--) {
                order[position] = order[position - 1];
            }
            order[position] = inserted;
        }
        return order;
    }
}
