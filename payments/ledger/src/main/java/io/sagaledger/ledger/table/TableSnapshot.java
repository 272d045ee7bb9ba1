package io.sagaledger.ledger.table;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The rows of a table at one instant. Any thread can traverse them once; pages are released during the traversal. */
public final class TableSnapshot implements SnapshotPart {
    private final ArrayDeque<PageVersion> pages;
    private final int columnCount;
    private final int rowCount;

    private boolean consumed;

    TableSnapshot(ArrayDeque<PageVersion> pages, int columnCount, int rowCount) {
        this.pages = pages;
        this.columnCount = columnCount;
        this.rowCount = rowCount;
    }

    /** Passes each row to {@code action}, which does not retain it. */
    public void forEachRow(Consumer<Row> action) {
        if (consumed) {
            throw new IllegalStateException("the snapshot of rowCount=%d was already traversed".formatted(rowCount));
        }
        consumed = true;
        long[] page = new long[0];
        int remainingCount = rowCount;
        while (!pages.isEmpty()) {
            page = pages.remove().readOnce(page);
            for (int offset = 0; offset < page.length && remainingCount > 0; offset += columnCount) {
                action.accept(new Row(page, offset));
                remainingCount--;
            }
        }
    }

    @Override
    public void writeTo(ChunkWriter chunks) {
        chunks.beginItem().writeVarLong(rowCount);
        RowCodec codec = new RowCodec(columnCount);
        forEachRow(row -> codec.writeRow(row, chunks.beginItem()));
    }

    /** Reads the start of what {@link #writeTo} wrote. Each row follows as an item for a {@link RowCodec}. */
    static int readRowCount(ChunkReader chunks) {
        return chunks.beginItem().readVarInt();
    }
}
