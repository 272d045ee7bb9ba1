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
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.settings.ReplicatedSettings;
import org.jspecify.annotations.Nullable;

/** Confirms that the payee could be credited, and binds the saga to the participant that holds it. */
public class ResolvePayeeStep implements RemoteAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.RESOLVE_PAYEE,
            StepKind.REMOTE,
            TransferState.APPROVING,
            new ResolvePayeeStep(),
            Compensation.NONE);

    protected ResolvePayeeStep() {}

    /** Only the entry that starts a hold has its request. A hold that waits for its payer's approval must not name its payee's participant yet. */
    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        if (saga.request instanceof CreateTransfer request
                && Attestations.isValid(request.attestation(), saga.getPayee(), saga.getCurrencyNumber(), context)) {
            saga.markPayeeAttested(request.attestation().participantId());
            return StepResult.Progress.DONE;
        }
        return StepResult.Progress.WAITING;
    }

    @Override
    public final StepReply executeRequest(int sourceShard, StepRequest request, StepContext context) {
        return checkPayee(request, context.ledger().findAccount(request.getPayee()), context);
    }

    /** Returns the reply to a request to credit {@code payee}, which is null if it does not exist. */
    static StepReply checkPayee(StepRequest request, @Nullable Account payee, StepContext context) {
        return payee == null
                ? context.machine()
                        .answerRequest(request, 0, Reason.PAYEE_NOT_FOUND, Response.Transfer.UNKNOWN_PARTICIPANT)
                : context.machine()
                        .answerRequest(
                                request,
                                0,
                                findRefusal(payee, request.getCurrencyNumber(), context.settings()),
                                payee.getParticipantId());
    }

    /** Returns why {@code payee} cannot be credited, or null. */
    public static @Nullable Reason findRefusal(Account payee, long currencyNumber, ReplicatedSettings settings) {
        return settings.isSuspended(payee.getParticipantId())
                ? Reason.PAYEE_SUSPENDED
                : payee.checkCredit(currencyNumber);
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
        Reason refusal = reply.getRefusal();
        if (refusal != null) {
            return new StepResult.Refused(refusal, false);
        }
        saga.setPayeeParticipantId(reply.getPayeeParticipantId());
        return StepResult.Progress.DONE;
    }
}
