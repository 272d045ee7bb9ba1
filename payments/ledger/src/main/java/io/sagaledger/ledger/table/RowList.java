package io.sagaledger.ledger.table;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A list of fixed-width rows. Its pages are large, so that the directory and the array headers stay in the CPU cache. The
 * last page doubles until it has the full size.
 */
public final class RowList {
    /** 256 KiB, below the size from which G1 gives an array regions of its own. */
    private static final int MAX_PAGE_LENGTH = 1 << 15;

    static final int INITIAL_PAGE_ROWS = 16;
    private static final int LONGS_PER_CACHE_LINE = 8;

    private final PageDirectory pages = new PageDirectory();
    private final int columnCount;
    private final int pageShift;
    private int capacity;
    private int size;

    public RowList(int columnCount) {
        this.columnCount = columnCount;
        pageShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(MAX_PAGE_LENGTH / columnCount));
    }

    public int size() {
        return size;
    }

    public Row get(int index) {
        int offset = getOffset(index);
        return new Row(pages.getPage(index >>> pageShift, offset), offset);
    }

    Row peekRow(int index) {
        return new Row(pages.peekPage(index >>> pageShift), getOffset(index));
    }

    long peekValue(int index, int column) {
        return pages.peekPage(index >>> pageShift)[getOffset(index) + column];
    }

    int getCapacity() {
        return capacity;
    }

    /** See {@link RowMap#prefetchRows}. The first {@code count} indexes are hints, which may be stale, and may be beyond the list. */
    long prefetchRows(int[] indexes, int count) {
        long sum = 0;
        for (int first = 0; first < columnCount; first += 2 * LONGS_PER_CACHE_LINE) {
            sum += prefetchColumns(indexes, count, first, Math.min(first + LONGS_PER_CACHE_LINE, columnCount - 1));
        }
        return columnCount > LONGS_PER_CACHE_LINE
                ? sum + prefetchColumns(indexes, count, columnCount - 1, columnCount - 1)
                : sum;
    }

    /** The fewer instructions an iteration has, the more of them the CPU runs ahead. */
    private long prefetchColumns(int[] indexes, int count, int firstColumn, int secondColumn) {
        long sum = 0;
        for (int position = 0; position < count && size > 0; position++) {
            int index = Math.min(indexes[position], size - 1);
            long[] page = pages.peekPage(index >>> pageShift);
            sum += page[getOffset(index) + firstColumn] + page[getOffset(index) + secondColumn];
        }
        return sum;
    }

    /** Appends a row whose columns the caller initializes, and returns its index. */
    public int appendRow() {
        if (size == capacity) {
            growLastPage();
        }
        return size++;
    }

    private void growLastPage() {
        int pageIndex = size >>> pageShift;
        int usedLength = getOffset(size);
        long[] page = usedLength == 0
                ? new long[INITIAL_PAGE_ROWS * columnCount]
                : Arrays.copyOf(pages.peekPage(pageIndex), 2 * usedLength);
        pages.setPage(pageIndex, page);
        capacity += (page.length - usedLength) / columnCount;
    }

    private int getOffset(int index) {
        return (index & ((1 << pageShift) - 1)) * columnCount;
    }

    public void removeLast() {
        size--;
    }

    /** Keeps at most {@code maxSize} rows, and frees the memory after them. */
    void truncateRows(int maxSize) {
        size = Math.min(size, maxSize);
        int pageIndex = size >>> pageShift;
        int usedRowCount = size - (pageIndex << pageShift);
        capacity = pageIndex << pageShift;
        if (usedRowCount > 0) {
            int rowCount = getPageCapacity(usedRowCount);
            long[] page = new long[rowCount * columnCount];
            System.arraycopy(pages.peekPage(pageIndex), 0, page, 0, usedRowCount * columnCount);
            pages.setPage(pageIndex++, page);
            capacity += rowCount;
        }
        pages.removePagesFrom(pageIndex);
    }

    /** Returns the rows of a page that has grown to {@code usedRowCount}. */
    private static int getPageCapacity(int usedRowCount) {
        return Math.max(INITIAL_PAGE_ROWS, Integer.highestOneBit(2 * usedRowCount - 1));
    }

    TableScan startScan(Consumer<Row> action) {
        return pages.startScan(columnCount, size, action);
    }

    public TableSnapshot takeSnapshot() {
        return pages.takeSnapshot(columnCount, size);
    }

    /** Loads a snapshot into this empty list. */
    public void restore(ChunkReader chunks) {
        int rowCount = TableSnapshot.readRowCount(chunks);
        RowCodec codec = new RowCodec(columnCount);
        while (size < rowCount) {
            int pageRowCount = Math.min(rowCount - size, 1 << pageShift);
            long[] page = new long[getPageCapacity(pageRowCount) * columnCount];
            for (int offset = 0; offset < pageRowCount * columnCount; offset += columnCount) {
                codec.readRow(chunks.beginItem(), page, offset);
            }
            pages.setPage(size >>> pageShift, page);
            size += pageRowCount;
            capacity += page.length / columnCount;
        }
    }

    /** Loads a snapshot whose rows have another layout. {@code converter} fills a row of zeros from the stored columns. */
    void restore(ChunkReader chunks, int storedColumnCount, BiConsumer<Row, long[]> converter) {
        RowCodec codec = new RowCodec(storedColumnCount);
        long[] values = new long[storedColumnCount];
        for (int remainingCount = TableSnapshot.readRowCount(chunks); remainingCount > 0; remainingCount--) {
            codec.readRow(chunks.beginItem(), values, 0);
            converter.accept(get(appendRow()), values);
        }
    }
}
