package io.sagaledger.engine.step;

import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.RemoteAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.engine.state.UnmatchedCredit;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;

/** Credits the payee on its shard, whose site, epoch and time the step records. */
public final class CreditStep implements RemoteAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.CREDIT, StepKind.REMOTE, TransferState.CREDITING, new CreditStep(), Compensation.NONE);

    /** The shortest time for which keys are kept. Later, the same key can mean another transfer. */
    private static final long MAX_RETRY_AGE_MILLIS = 86_400_000;

    private CreditStep() {}

    /** Returns whether {@code saga} is, or retries, the one for which {@code credit} was executed before this shard lost entries. */
    public static boolean canReuseCredit(Saga saga, UnmatchedCredit credit, long nowMillis) {
        Losses.Transfer transfer = credit.transfer();
        return transfer.payee() == saga.payee
                && transfer.currency().equals(saga.currency)
                && (saga.kind == TransferKind.HOLD
                        ? transfer.amount() <= saga.amount
                        : transfer.amount() == saga.amount)
                && (transfer.id().equals(saga.id) || nowMillis - transfer.timeMillis() < MAX_RETRY_AGE_MILLIS);
    }

    private static void reuseCredit(Saga saga, UnmatchedCredit credit, StepContext context) {
        context.state().losses.removeMissingDebit(credit);
        saga.capturedAmount = credit.transfer().amount();
        saga.payeeParticipantId = credit.payeeParticipantId();
        Stamp stamp = context.getStamp();
        saga.setStep(
                Step.Name.CREDIT,
                new Stamp(stamp.site(), stamp.epoch(), credit.transfer().timeMillis()));
    }

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        UnmatchedCredit credit = context.state().losses.findMissingDebit(saga.id.keyHash());
        if (credit != null && canReuseCredit(saga, credit, context.getStamp().timeMillis())) {
            reuseCredit(saga, credit, context);
            return StepResult.Progress.DONE;
        }
        if (saga.capturedAmount == 0) {
            saga.capturedAmount = saga.amount;
        }
        return StepResult.Progress.WAITING;
    }

    @Override
    public Message.StepReply executeRequest(Message.StepRequest request, StepContext context) {
        Account payee = context.state().ledger.findAccount(request.payee());
        Message.StepReply reply = ResolvePayeeStep.checkPayee(request, payee, context);
        if (payee != null && reply.refusal() == null) {
            payee.creditFunds(request.amount());
            context.history().appendEntry(payee, AccountEntry.Type.CREDIT, request.amount(), request.id());
        }
        return reply;
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, Message.StepReply reply, StepContext context) {
        saga.payeeParticipantId = reply.payeeParticipantId();
        Reason refusal = reply.refusal();
        if (refusal != null) {
            return new StepResult.Refused(refusal, false);
        }
        saga.setStep(Step.Name.CREDIT, reply.stamp());
        return StepResult.Progress.DONE;
    }
}
