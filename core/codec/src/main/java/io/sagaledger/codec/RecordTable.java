package io.sagaledger.codec;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Work in flight, by ids that are issued in sequence and mostly removed in that order. Each id has a <i>slot</i> with state columns and
 * optionally a {@link RowRecord}. Consecutive ids share a page, and freed pages are reused, so a steady load allocates nothing. The state
 * columns of a page are adjacent, because work that succeeds never reads its record again.
 */
public final class RecordTable {
    public static final int NO_SLOT = -1;

    private static final int PAGE_SHIFT = 4;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    private static final long[] RELEASED_PAGE = {};

    /** Free pages beyond this count, and beyond that of the used ones, are left to the collector. */
    private static final int MIN_RETAINED_PAGE_COUNT = 2;

    private final int stateWidth;
    private final int recordCapacity;
    private final int recordsStart;
    private final LongIntHashMap pageIndexesByKey = new LongIntHashMap();
    private final IntArrayList freePageIndexes = new IntArrayList();
    private final IntArrayList releasedPageIndexes = new IntArrayList();
    private long[][] pages = {};

    /** By page index. Apart from the pages, so that looking for an absent id reads none. */
    private long[] pageKeys = {};

    private char[] occupiedMasks = {};
    private byte[] @Nullable [] tails = {};
    private int pageCount;
    private int size;

    /** Creates a table whose slots hold {@code stateWidth} columns and a record of up to {@code recordCapacity} values. */
    public RecordTable(int stateWidth, int recordCapacity) {
        this.stateWidth = stateWidth;
        this.recordCapacity = recordCapacity;
        recordsStart = PAGE_SIZE * stateWidth;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Adds {@code id}, which is not in the table, and returns its slot. The caller sets all state columns. */
    public int addId(long id) {
        long pageKey = id >> PAGE_SHIFT;
        int pageIndex = pageIndexesByKey.getOrDefault(pageKey, NO_SLOT);
        if (pageIndex == NO_SLOT) {
            pageIndex = allocatePage();
            pageKeys[pageIndex] = pageKey;
            pageIndexesByKey.put(pageKey, pageIndex);
        }
        occupiedMasks[pageIndex] |= (char) (1 << getIndexInPage(id));
        size++;
        return (pageIndex << PAGE_SHIFT) | getIndexInPage(id);
    }

    /** Returns the slot of {@code id}, or {@link #NO_SLOT}. */
    public int findSlot(long id) {
        int pageIndex = pageIndexesByKey.getOrDefault(id >> PAGE_SHIFT, NO_SLOT);
        return pageIndex != NO_SLOT && (occupiedMasks[pageIndex] & (1 << getIndexInPage(id))) != 0
                ? (pageIndex << PAGE_SHIFT) | getIndexInPage(id)
                : NO_SLOT;
    }

    public long get(int slot, int column) {
        return pages[slot >> PAGE_SHIFT][getStateOffset(slot) + column];
    }

    public int getInt(int slot, int column) {
        return (int) get(slot, column);
    }

    public void set(int slot, int column, long value) {
        pages[slot >> PAGE_SHIFT][getStateOffset(slot) + column] = value;
    }

    public void storeRecord(int slot, RowRecord record) {
        record.copyValuesTo(pages[slot >> PAGE_SHIFT], getRecordOffset(slot));
        if (record.hasTail()) {
            if (slot >= tails.length) {
                tails = Arrays.copyOf(tails, pages.length * PAGE_SIZE);
            }
            tails[slot] = record.getTail();
        }
    }

    public void loadRecord(int slot, RowRecord target) {
        target.copyValuesFrom(pages[slot >> PAGE_SHIFT], getRecordOffset(slot));
        if (target.hasTail()) {
            target.setTail(Objects.requireNonNull(tails[slot]));
        }
    }

    public void removeSlot(int slot) {
        if (slot < tails.length) {
            tails[slot] = null;
        }
        size--;
        int pageIndex = slot >> PAGE_SHIFT;
        occupiedMasks[pageIndex] &= (char) ~(1 << getIndexInPage(slot));
        if (occupiedMasks[pageIndex] == 0) {
            pageIndexesByKey.remove(pageKeys[pageIndex]);
            freePage(pageIndex);
        }
    }

    /** Returns, in ascending order, the ids whose slots satisfy {@code filter}. */
    public long[] listIds(IntPredicate filter) {
        var ids = new LongArrayList(0);
        for (int pageIndex = 0; size > 0 && pageIndex < pageCount; pageIndex++) {
            for (int mask = occupiedMasks[pageIndex]; mask != 0; mask &= mask - 1) {
                int indexInPage = Integer.numberOfTrailingZeros(mask);
                if (filter.test((pageIndex << PAGE_SHIFT) | indexInPage)) {
                    ids.add((pageKeys[pageIndex] << PAGE_SHIFT) | indexInPage);
                }
            }
        }
        long[] sortedIds = ids.toArray();
        Arrays.sort(sortedIds);
        return sortedIds;
    }

    private int allocatePage() {
        if (!freePageIndexes.isEmpty()) {
            return freePageIndexes.removeLast();
        }
        int pageIndex = releasedPageIndexes.isEmpty() ? pageCount++ : releasedPageIndexes.removeLast();
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, Math.max(1, 2 * pages.length));
            pageKeys = Arrays.copyOf(pageKeys, pages.length);
            occupiedMasks = Arrays.copyOf(occupiedMasks, pages.length);
        }
        pages[pageIndex] = new long[recordsStart + PAGE_SIZE * recordCapacity];
        return pageIndex;
    }

    private void freePage(int pageIndex) {
        freePageIndexes.add(pageIndex);
        while (freePageIndexes.size() > Math.max(MIN_RETAINED_PAGE_COUNT, pageIndexesByKey.size())) {
            int releasedIndex = freePageIndexes.removeLast();
            pages[releasedIndex] = RELEASED_PAGE;
            releasedPageIndexes.add(releasedIndex);
        }
    }

    private int getStateOffset(int slot) {
        return getIndexInPage(slot) * stateWidth;
    }

    private int getRecordOffset(int slot) {
        return recordsStart + getIndexInPage(slot) * recordCapacity;
    }

    private static int getIndexInPage(long idOrSlot) {
        return (int) idOrSlot & (PAGE_SIZE - 1);
    }
}
