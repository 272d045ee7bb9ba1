package io.sagaledger.engine.history;

import io.sagaledger.codec.RowField;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.StepStamps;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one layout of a transfer: in its working copy, in the table of sagas in flight, in a checkpoint and, without the working
 * fields, in the history. The stamps of its steps follow these fields, as pairs of a packed owner and a time. A new stored field goes after the others.
 */
public final class TransferRow {
    private static final RowLayout LAYOUT = new RowLayout();

    /** In a free row of the table, the link of the free list. */
    public static final RowField SEQUENCE = LAYOUT.addField(Long.SIZE);

    public static final RowField KEY_HASH = LAYOUT.addWorkingField(Long.SIZE);
    public static final RowField PAYER = LAYOUT.addField(Long.SIZE);
    public static final RowField PAYEE = LAYOUT.addField(Long.SIZE);
    public static final RowField PAYER_PARTICIPANT_ID = LAYOUT.addField(Integer.SIZE);
    public static final RowField PAYEE_PARTICIPANT_ID = LAYOUT.addField(Integer.SIZE);

    /** The code of the saga's definition. It is 0 in a free row, and for a transfer that is no saga. */
    public static final RowField DEFINITION = LAYOUT.addWorkingField(8);

    public static final RowField STEP_INDEX = LAYOUT.addWorkingField(4);
    public static final RowField PAYEE_ATTESTED = LAYOUT.addWorkingField(1);
    public static final RowField KIND = LAYOUT.addField(4);
    public static final RowField STATE = LAYOUT.addWorkingField(3);

    /** The code plus 1, or 0. */
    public static final RowField REASON = LAYOUT.addField(7);

    public static final RowField EXEMPT_FROM_SUSPENSION = LAYOUT.addWorkingField(1);

    public static final RowField STAMP_COUNT = LAYOUT.addWorkingField(4);
    public static final RowField APPROVAL_REQUESTED = LAYOUT.addWorkingField(1);
    public static final RowField FEE_BASIS_POINTS = LAYOUT.addWorkingField(14);
    public static final RowField PENDING_REPLY_COUNT = LAYOUT.addWorkingField(17);
    public static final RowField AMOUNT = LAYOUT.addField(Long.SIZE);
    public static final RowField FEE = LAYOUT.addField(Long.SIZE);
    public static final RowField FIXED_FEE = LAYOUT.addWorkingField(Long.SIZE);
    public static final RowField CAPTURED_AMOUNT = LAYOUT.addField(Long.SIZE);
    public static final RowField DEADLINE_MILLIS = LAYOUT.addField(Long.SIZE);

    /** In the form of {@link CurrencyCodes}. */
    public static final RowField CURRENCY = LAYOUT.addField(Integer.SIZE);

    /** The settlement window, from the start of the credit on, or 0. {@link StoredTransferRow} stores it after the other fields. */
    public static final RowField WINDOW = LAYOUT.addWorkingField(Integer.SIZE);

    /** The halves of a key that is a UUID, unless the transfer has {@link SagaDetails} outside its row. */
    public static final RowField KEY_HIGH_BITS = LAYOUT.addField(Long.SIZE);

    public static final RowField KEY_LOW_BITS = LAYOUT.addField(Long.SIZE);

    /** These two belong to the table, and may differ between replicas. */
    public static final RowField DETAILS_HANDLE = LAYOUT.addWorkingField(30);

    public static final RowField ACTIVE_POSITION = LAYOUT.addWorkingField(Integer.SIZE);

    public static final RowField EXEMPT_FROM_FREEZE = LAYOUT.addWorkingField(1);

    /** Is stored, because it lets the payee's participant see a transfer that was never credited. */
    public static final RowField CREDIT_APPROVAL_REQUESTED = LAYOUT.addField(1);

    /** See {@link StepStamps}. */
    public static final RowField STAMP_NUMBERS = LAYOUT.addWorkingField(Long.SIZE);

    private static final int FIRST_STAMP_COLUMN = LAYOUT.getColumnCount();

    private TransferRow() {}

    /** The history keeps the key hash and the stamps apart from these. */
    static List<RowField> listStoredFields() {
        return Stream.concat(LAYOUT.listStoredFields().stream(), Stream.of(WINDOW))
                .toList();
    }

    /** Returns the width of a row with {@code stampCount} stamps. */
    public static int getColumnCount(int stampCount) {
        return FIRST_STAMP_COLUMN + StepStamps.COLUMNS_PER_STAMP * stampCount;
    }
}
