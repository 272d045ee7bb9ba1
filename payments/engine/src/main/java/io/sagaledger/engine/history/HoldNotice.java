package io.sagaledger.engine.history;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.Set;

/**
 * Marks the position in the history at which the hold or recall {@code id} became held. It has no index entry, and stores only what the saga or its
 * terminal record can have changed since.
 */
record HoldNotice(TransferId id, int payerParticipantId, int payeeParticipantId, long fee) {
    /** Differs from the row types of entries and transfers. */
    static final int ROW_TYPE = 64;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int SEQUENCE = LAYOUT.addColumn();
    private static final int KEY_HASH = LAYOUT.addColumn();
    private static final int PAYER_PARTICIPANT = LAYOUT.addColumn();
    private static final int PAYEE_PARTICIPANT = LAYOUT.addColumn();
    private static final int FEE = LAYOUT.addColumn();
    static final int WIDTH = LAYOUT.getColumnCount();

    private static final Set<Step.Name> LATER_STEPS =
            Set.of(Step.Name.ACCEPT, Step.Name.CREDIT, Step.Name.SETTLE, Step.Name.RELEASE);

    static void fillRow(TransferRecord hold, long[] row) {
        row[SEQUENCE] = hold.getSequence();
        row[KEY_HASH] = hold.getKeyHash();
        row[PAYER_PARTICIPANT] = hold.getPayerParticipantId();
        row[PAYEE_PARTICIPANT] = hold.getPayeeParticipantId();
        row[FEE] = hold.getFee();
    }

    static HoldNotice readRow(int shard, long[] row) {
        return new HoldNotice(
                new TransferId(shard, row[SEQUENCE], row[KEY_HASH]),
                (int) row[PAYER_PARTICIPANT],
                (int) row[PAYEE_PARTICIPANT],
                row[FEE]);
    }

    static boolean isSelected(HistoryReader.ScannedRecord record, EventSubscribers subscribers) {
        return subscribers.selectsHoldNotice(
                (int) record.readColumn(PAYER_PARTICIPANT), (int) record.readColumn(PAYEE_PARTICIPANT));
    }

    /** Returns {@code hold}, which is in any later state, as it was when it became held. */
    Response.Transfer revertToHeld(Response.Transfer hold) {
        return new Response.Transfer(
                id,
                hold.kind(),
                hold.packedKey(),
                hold.payer(),
                hold.payee(),
                payerParticipantId,
                payeeParticipantId,
                hold.amount(),
                fee,
                hold.currency(),
                TransferState.HELD,
                0,
                null,
                hold.deadlineMillis(),
                hold.reference(),
                hold.refundOf(),
                hold.steps().stream()
                        .filter(step -> hold.kind() == TransferKind.RECALL
                                ? step.name() == Step.Name.RECALL
                                : !LATER_STEPS.contains(step.name()))
                        .toList(),
                hold.attributes().withDecisionReasonCode(null),
                false,
                SettlementWindow.NONE);
    }
}
