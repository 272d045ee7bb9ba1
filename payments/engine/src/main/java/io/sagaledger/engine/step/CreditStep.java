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
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Credits the payee on its shard, whose site, epoch and time the step records. */
public final class CreditStep implements RemoteAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.CREDIT, StepKind.REMOTE, TransferState.CREDITING, new CreditStep(), Compensation.NONE);

    private CreditStep() {}

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        if (!context.losses().isEmpty() && SurvivingCredits.tryReuseCredit(saga, context.losses(), context.machine())) {
            return StepResult.Progress.DONE;
        }
        if (saga.getCapturedAmount() == 0) {
            saga.setCapturedAmount(saga.getAmount());
        }
        return StepResult.Progress.WAITING;
    }

    @Override
    public StepReply executeRequest(int sourceShard, StepRequest request, StepContext context) {
        Account payee = context.ledger().findAccount(request.getPayee());
        StepReply reply = ResolvePayeeStep.checkPayee(request, payee, context);
        if (payee != null && reply.getRefusal() == null) {
            payee.creditFunds(request.getAmount());
            context.history()
                    .appendEntry(payee, AccountEntry.Type.CREDIT, request.getAmount(), request.getId(sourceShard));
        }
        return reply;
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
        saga.setPayeeParticipantId(reply.getPayeeParticipantId());
        Reason refusal = reply.getRefusal();
        if (refusal != null) {
            return new StepResult.Refused(refusal, false);
        }
        saga.setStep(Step.Name.CREDIT, reply.getStamp());
        return StepResult.Progress.DONE;
    }
}
