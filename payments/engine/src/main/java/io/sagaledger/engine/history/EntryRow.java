package io.sagaledger.engine.history;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.AccountEntry;

/** The layout of an account entry in the history. */
final class EntryRow {
    private static final RowLayout LAYOUT = new RowLayout();

    /** The distance to the account's previous entry, or 0 in its first entry. */
    static final int PREVIOUS_DISTANCE = LAYOUT.addColumn();

    static final int SEQUENCE = LAYOUT.addColumn();
    static final int AMOUNT = LAYOUT.addColumn();
    static final int BALANCE = LAYOUT.addColumn();
    static final int HELD = LAYOUT.addColumn();

    /** A settle entry ends with the distance to the record of its transfer, which has the account, the id, the time and the window. */
    static final int TRANSFER_DISTANCE = LAYOUT.addColumn();

    static final int SETTLE_WIDTH = LAYOUT.getColumnCount();

    /** Any other entry has these instead. The id is 0 in an opening entry. */
    static final int ACCOUNT = TRANSFER_DISTANCE;

    static final int TIME_MILLIS = LAYOUT.addColumn();
    static final int ID_SHARD = LAYOUT.addColumn();
    static final int ID_SEQUENCE = LAYOUT.addColumn();
    static final int ID_KEY_HASH = LAYOUT.addColumn();
    static final int WIDTH = LAYOUT.getColumnCount();

    /** From level 4, the credit of a leg can end with the number of its group. */
    static final int GROUP_NUMBER = LAYOUT.addColumn();

    static final int LEG_CREDIT_WIDTH = LAYOUT.getColumnCount();

    /** From level 5, every entry but a settle entry continues with its settlement window. Its group number may then be 0. */
    static final int WINDOW = LAYOUT.addColumn();

    static final int STAMPED_WIDTH = LAYOUT.getColumnCount();

    /** An irrevocable credit ends with its time minus the time at which the payer's shard settled it. */
    static final int CREDIT_DELAY_MILLIS = LAYOUT.addColumn();

    static final int MAX_WIDTH = LAYOUT.getColumnCount();

    /**
     * From level 5, a settle entry that also stands for the hold entry before it. Its previous distance skips that entry, whose offset is
     * that of the transfer's record.
     */
    static final int HOLD_AND_SETTLE_ROW_TYPE = 32;

    private EntryRow() {}

    static int toRowType(AccountEntry.Type type) {
        return type.getCode() + 1;
    }

    static AccountEntry.Type fromRowType(int rowType) {
        return rowType == HOLD_AND_SETTLE_ROW_TYPE
                ? AccountEntry.Type.SETTLE
                : AccountEntry.Type.CODES.get(rowType - 1);
    }
}
