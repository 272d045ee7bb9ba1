package io.sagaledger.engine.saga;

import io.sagaledger.codec.Row;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;

/** Reads a {@link TransferRow} in the table of sagas without copying it. */
final class SagaRow {
    /** A waiting saga has the stamp of its start, and one for each earlier wait. */
    static final int MAX_WAIT_COUNT = 4;

    static final int COLUMN_COUNT = TransferRow.getColumnCount(MAX_WAIT_COUNT);

    private SagaRow() {}

    static boolean isFree(Row row) {
        return TransferRow.DEFINITION.get(row) == 0;
    }

    static TransferState getState(Row row) {
        return TransferState.CODES.get((int) TransferRow.STATE.get(row));
    }

    static int getPayerParticipantId(Row row) {
        return (int) TransferRow.PAYER_PARTICIPANT_ID.get(row);
    }

    static int getPayeeParticipantId(Row row) {
        return (int) TransferRow.PAYEE_PARTICIPANT_ID.get(row);
    }

    /** Returns {@link SlotTable#NO_SLOT} if the row holds all details. */
    static int getDetailsHandle(Row row) {
        return (int) TransferRow.DETAILS_HANDLE.get(row);
    }

    /** Returns what the saga holds of its payer's money. */
    static long getHeldAmount(Row row) {
        return TransferRow.PAYER.get(row) == 0 ? 0 : getPayableAmount(row) + TransferRow.FEE.get(row);
    }

    /** See {@link Saga#getPayableAmount}. */
    static long getPayableAmount(Row row) {
        return TransferRow.KIND.get(row) == TransferKind.RECALL.getCode()
                ? TransferRow.CAPTURED_AMOUNT.get(row)
                : TransferRow.AMOUNT.get(row);
    }
}
