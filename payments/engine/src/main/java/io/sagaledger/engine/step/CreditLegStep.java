package io.sagaledger.engine.step;

import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.RemoteAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;

/** Credits the payee of a committed leg, even if it has been closed or suspended since it was resolved. */
public final class CreditLegStep implements RemoteAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.CREDIT, StepKind.REMOTE, TransferState.CREDITING, new CreditLegStep(), Compensation.NONE);

    private CreditLegStep() {}

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        return CreditStep.STEP.action().executeStep(saga, context);
    }

    @Override
    public StepReply executeRequest(int sourceShard, StepRequest request, StepContext context) {
        Account payee = context.ledger().findAccount(request.getPayee());
        if (payee == null
                || payee.getCurrencyNumber() != request.getCurrencyNumber()
                || (!payee.hasBalanceCapacity(request.getAmount())
                        && context.machine().getRules().refusesOverflows())) {
            return context.machine()
                    .answerRequest(request, 0, Reason.LOST_IN_RECOVERY, Response.Transfer.UNKNOWN_PARTICIPANT);
        }
        TransferId id = request.getId(sourceShard);
        payee.creditFunds(request.getAmount());
        long storedNumber =
                context.legs().storesGroupNumber(request.getGroupNumber(), sourceShard) ? request.getGroupNumber() : 0;
        context.history().appendLegCredit(payee, request.getAmount(), id, storedNumber, request.getWindow());
        context.legs().recordCredit(request.getGroupNumber(), id.keyHash());
        return context.machine().answerRequest(request, 0, null, payee.getParticipantId());
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
        Reason refusal = reply.getRefusal();
        if (refusal != null) {
            // A forced recovery has lost the payee, or filled its balance. The engine compensates no saga that is past
            // its pivot.
            saga.setStepIndex(saga.getDefinition().getStepIndex(Step.Name.COMMIT));
            return new StepResult.Refused(refusal, false);
        }
        saga.setPayeeParticipantId(reply.getPayeeParticipantId());
        saga.setStep(Step.Name.CREDIT, reply.getStamp());
        return StepResult.Progress.DONE;
    }
}
