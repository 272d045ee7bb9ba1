package io.sagaledger.engine.saga;

import io.sagaledger.codec.Row;
import io.sagaledger.engine.cap.CapAllowances;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.TransferState;

/**
 * Derives the changes of the participants' net debits from those of the stored sagas, so that no step, compensation or recovery can omit
 * one. A saga in flight reserves its amount unless it waits for allowance, or is known to pay its own participant.
 */
record SagaExposures(CapAllowances allowances) {
    /** Counts a saga of a snapshot, whose allowances include it already. {@code step} is the current one of {@code row}. */
    void restoreSaga(Row row, StepDefinition step) {
        long amount = getReservedAmount(row, step);
        if (amount != 0) {
            allowances.addReservedAmount(
                    NetDebitCap.toId(SagaRow.getPayerParticipantId(row), TransferRow.CURRENCY.get(row)), amount);
        }
    }

    /** Precedes the replacement of {@code row}, which is at {@code step}, by {@code saga}. */
    void updateSaga(Row row, StepDefinition step, Saga saga) {
        if (step.kind() == StepKind.AWAIT_ALLOWANCE && !saga.isWaitingFor(StepKind.AWAIT_ALLOWANCE)) {
            allowances.removeClaim(saga.getCapId(), saga.getSequence());
        }
        countSaga(saga, getReservedAmount(row, step));
    }

    /** Counts the new state of {@code saga}, which has reserved {@code previousAmount} so far. */
    void countSaga(Saga saga, long previousAmount) {
        int payerId = saga.getPayerParticipantId();
        int payeeId = saga.getPayeeParticipantId();
        TransferState state = saga.getState();
        long reservedAmount = !state.isTerminal() && isReserving(payerId, payeeId, saga.getCurrentStep())
                ? saga.getPayableAmount()
                : 0;
        if (reservedAmount != previousAmount) {
            allowances.addReservedAmount(saga.getCapId(), reservedAmount - previousAmount);
        }
        if (allowances.isEmpty()) {
            return;
        }
        // A fee sweep has no payer, and enters no position.
        long paidAmount = state == TransferState.COMPLETED && saga.getPayer() != 0 && payerId != payeeId
                ? saga.getCapturedAmount()
                : 0;
        if (reservedAmount + paidAmount != previousAmount) {
            allowances.addNetDebit(saga.getCapId(), reservedAmount + paidAmount - previousAmount);
        }
        if (paidAmount != 0) {
            allowances.addNetDebit(NetDebitCap.toId(payeeId, saga.getCurrencyNumber()), -paidAmount);
        }
    }

    private static long getReservedAmount(Row row, StepDefinition step) {
        return isReserving(SagaRow.getPayerParticipantId(row), SagaRow.getPayeeParticipantId(row), step)
                ? SagaRow.getPayableAmount(row)
                : 0;
    }

    /** The operator, whose id is 0, has no cap. */
    private static boolean isReserving(int payerParticipantId, int payeeParticipantId, StepDefinition step) {
        return payerParticipantId > 0
                && payerParticipantId != payeeParticipantId
                && step.kind() != StepKind.AWAIT_ALLOWANCE;
    }
}
