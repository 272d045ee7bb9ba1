package io.sagaledger.storage.index;

import java.util.Arrays;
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

    private final long startOffset;
    private final long[] fingerprints;
    private final long[] offsets;

    /** Each slot is 0 or a nonzero tag of the fingerprint followed by the entry index. */
    private final int[] slots;

    private int count;
    private int linkedCount;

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

    boolean isFull() {
        return count == fingerprints.length;
    }

    void addEntry(long fingerprint, long offset) {
        fingerprints[count] = fingerprint;
        offsets[count++] = offset;
    }

    /** Makes all entries visible to lookups. */
    void linkEntries() {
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

    /** Sorts a copy of the entries. No entry may be added afterwards. */
    EntryCursor createSortedCursor() {
        // Inverting the sign bit makes the signed sort order equal to the unsigned order.
        long[] sortKeys = new long[count];
        Arrays.setAll(sortKeys, index -> ((fingerprints[index] << ENTRY_INDEX_BITS) | index) ^ Long.MIN_VALUE);
        Arrays.sort(sortKeys);
        return new EntryCursor() {
            private int position = -1;

            @Override
            public long readNextFingerprint() {
                return ++position < sortKeys.length ? (sortKeys[position] ^ Long.MIN_VALUE) >>> ENTRY_INDEX_BITS : END;
            }

            @Override
            public long getOffset() {
                return offsets[(int) sortKeys[position] & ENTRY_INDEX_MASK];
            }
        };
    }
}
