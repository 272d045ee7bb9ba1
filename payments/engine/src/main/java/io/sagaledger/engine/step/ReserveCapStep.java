package io.sagaledger.engine.step;

import io.sagaledger.engine.cap.CapAllowances;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepAction;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;

/**
 * Waits until the shard has allowance of the payer's net debit cap for the amount. The step only checks: {@code SagaExposures} deducts the
 * amount of every saga that is stored at a later step, and restores it at a compensation.
 */
public final class ReserveCapStep implements StepAction {
    static final StepDefinition STEP = new StepDefinition(
            Step.Name.RESERVE_CAP,
            StepKind.AWAIT_ALLOWANCE,
            TransferState.APPROVING,
            new ReserveCapStep(),
            Compensation.NONE);

    private ReserveCapStep() {}

    /** The step is listed with the stamp of the saga's start, where it begins. A further stamp would widen the row of every saga. */
    @Override
    public boolean isListed() {
        return false;
    }

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        if (saga.getPayeeParticipantId() != Response.Transfer.UNKNOWN_PARTICIPANT) {
            return reserveAmount(saga, saga.getPayeeParticipantId(), context);
        }
        if (saga.request instanceof CreateTransfer request
                && Attestations.isValid(request.attestation(), saga.getPayee(), saga.getCurrencyNumber(), context)) {
            return reserveAmount(saga, request.attestation().participantId(), context);
        }
        if (getPayeeShard(saga, context) == context.machine().getShard()) {
            return reserveAmount(saga, findParticipantId(saga.getPayee(), context), context);
        }
        sendPayeeQuery(saga, context);
        return StepResult.Progress.WAITING;
    }

    public static int getPayeeShard(Saga saga, StepContext context) {
        return context.machine().getSharding().getShard(saga.getPayee());
    }

    public static void sendPayeeQuery(Saga saga, StepContext context) {
        context.machine()
                .sendMessage(getPayeeShard(saga, context), new CapMessage.PayeeQuery(saga.getPayee(), saga.getId()));
    }

    /** A missing payee counts as another participant's, until a later step refuses it. */
    public static int findParticipantId(long account, StepContext context) {
        Account payee = context.ledger().findAccount(account);
        return payee == null ? Response.Transfer.UNKNOWN_PARTICIPANT : payee.getParticipantId();
    }

    /** Stores no other participant as the payee's, because that would show it a hold which its payer's participant has not approved. */
    public static StepResult reserveAmount(Saga saga, int payeeParticipantId, StepContext context) {
        if (payeeParticipantId == saga.getPayerParticipantId()) {
            saga.setPayeeParticipantId(payeeParticipantId);
            return StepResult.Progress.SKIPPED;
        }
        CapAllowances allowances = context.capAllowances();
        long capId = saga.getCapId();
        if (!allowances.isCapped(capId)) {
            return StepResult.Progress.SKIPPED;
        }
        if (allowances.canReserve(capId, saga.getPayableAmount())) {
            return StepResult.Progress.DONE;
        }
        allowances.addClaim(capId, saga.getId(), saga.getPayableAmount());
        return StepResult.Progress.WAITING;
    }
}
