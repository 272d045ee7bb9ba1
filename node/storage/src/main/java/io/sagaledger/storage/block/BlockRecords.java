package io.sagaledger.storage.block;

import io.sagaledger.replica.machine.HistoryRecord;

/** The records of one block, by their index in it. */
public interface BlockRecords {
    int size();

    boolean isIndexed(int index);

    int getRowType(int index);

    HistoryRecord readRecord(int index);

    /** Like {@link #readRecord}, for a reader that keeps the block but does not scan it. */
    default HistoryRecord readSingleRecord(int index) {
        return readRecord(index);
    }

    /** Returns element {@code column} of the row of record {@code index}. */
    default long readColumn(int index, int column) {
        return readRecord(index).row()[column];
    }
}
