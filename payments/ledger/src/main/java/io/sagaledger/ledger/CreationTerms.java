package io.sagaledger.ledger;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.table.RowList;
import io.sagaledger.model.Limits;

/**
 * Keeps the opening balance and initial limits of each account, to compare a repeated creation exactly. An account row has 34 bits
 * for a handle: an even handle is twice an opening balance without limits, and an odd one contains the index of a row here.
 */
final class CreationTerms {
    private static final long MAX_INLINE_BALANCE = (1L << 33) - 1;
    private static final int OPENING_BALANCE = 0;
    private static final int PER_TRANSFER_LIMIT = 1;
    private static final int DAILY_LIMIT = 2;
    private static final int COLUMN_COUNT = 3;

    private final RowList rows = new RowList(COLUMN_COUNT);

    int size() {
        return rows.size();
    }

    long createHandle(long openingBalance, Limits limits) {
        if (limits.equals(Limits.NONE) && openingBalance <= MAX_INLINE_BALANCE) {
            return 2 * openingBalance;
        }
        // Accounts that are created in bulk often have equal terms.
        if (rows.size() == 0 || !matchesRow(rows.size() - 1, openingBalance, limits)) {
            Row row = rows.get(rows.appendRow());
            row.set(OPENING_BALANCE, openingBalance);
            row.set(PER_TRANSFER_LIMIT, limits.perTransfer());
            row.set(DAILY_LIMIT, limits.daily());
        }
        return 2L * (rows.size() - 1) + 1;
    }

    boolean matchesHandle(long handle, long openingBalance, Limits limits) {
        return handle % 2 == 0
                ? handle / 2 == openingBalance && limits.equals(Limits.NONE)
                : matchesRow((int) (handle / 2), openingBalance, limits);
    }

    SnapshotPart takeSnapshot() {
        return rows.takeSnapshot();
    }

    void restore(ChunkReader chunks) {
        rows.restore(chunks);
    }

    private boolean matchesRow(int index, long openingBalance, Limits limits) {
        Row row = rows.get(index);
        return row.get(OPENING_BALANCE) == openingBalance
                && row.get(PER_TRANSFER_LIMIT) == limits.perTransfer()
                && row.get(DAILY_LIMIT) == limits.daily();
    }
}
