package io.sagaledger.engine.step;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.RemoteAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Credits the payee on its shard. With a valid attestation it sends an irrevocable credit and is done. Otherwise it waits for that shard's
 * reply, whose site, epoch and time it records.
 */
public final class CreditStep implements RemoteAction {
    /** Credits without asking the payee's participant, which has decided already. */
    public static final StepDefinition STEP = new CreditStep(null).toDefinition();

    private final StepResult.@Nullable Redirected approvalRedirection;

    private CreditStep(StepResult.@Nullable Redirected approvalRedirection) {
        this.approvalRedirection = approvalRedirection;
    }

    /**
     * Returns a step that credits only a payee whose participant is signed on and does not approve credits. For any other it has no effect, and the saga
     * continues at the step {@code payee_approve} of {@code approvalDefinition}. So only such a saga needs further commits.
     */
    static StepDefinition createConditionalStep(SagaDefinition approvalDefinition) {
        return new CreditStep(new StepResult.Redirected(approvalDefinition, Step.Name.PAYEE_APPROVE)).toDefinition();
    }

    private StepDefinition toDefinition() {
        return new StepDefinition(Step.Name.CREDIT, StepKind.REMOTE, TransferState.CREDITING, this, Compensation.NONE);
    }

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        // A leg already has the window of its group's decision.
        if (saga.getWindow() == SettlementWindow.NONE) {
            saga.setWindow(context.machine().getWindows().getOpenWindow());
        }
        if (!context.losses().isEmpty() && SurvivingCredits.tryReuseCredit(saga, context)) {
            return StepResult.Progress.DONE;
        }
        if (saga.getCapturedAmount() == 0) {
            saga.setCapturedAmount(saga.getAmount());
        }
        if (!Attestations.isStillValid(saga, context)) {
            return StepResult.Progress.WAITING;
        }
        MachineContext machine = context.machine();
        int payeeShard = machine.getSharding().getShard(saga.getPayee());
        context.watermarks().recordSentCredit(payeeShard, saga.getSequence());
        machine.sendMessage(
                payeeShard,
                machine.startCredit(saga.getSequence(), saga.getKeyHash())
                        .setParties(saga.getPayer(), saga.getPayee(), saga.getPayeeParticipantId())
                        .setAmount(saga.getCurrencyNumber(), saga.getCapturedAmount()));
        return StepResult.Progress.DONE;
    }

    @Override
    public StepReply executeRequest(int sourceShard, StepRequest request, StepContext context) {
        Account payee = context.ledger().findAccount(request.getPayee());
        StepReply reply = ResolvePayeeStep.checkPayee(request, payee, context);
        if (payee != null && reply.getRefusal() == null) {
            if (approvalRedirection != null
                    && (context.settings().hasApprovalEndpoint(ApprovalRole.PAYEE, reply.getPayeeParticipantId())
                            || context.settings().isSignedOff(reply.getPayeeParticipantId()))) {
                return reply.markApprovalRequired();
            }
            if (!payee.hasBalanceCapacity(request.getAmount())
                    && context.machine().getRules().refusesOverflows()) {
                return context.machine().answerRequest(request, 0, Reason.CAPACITY_EXCEEDED, payee.getParticipantId());
            }
            payee.creditFunds(request.getAmount());
            context.history()
                    .appendEntry(payee, AccountEntry.Type.CREDIT, request.getAmount(), request.getId(sourceShard));
        }
        return reply;
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
        saga.setPayeeParticipantId(reply.getPayeeParticipantId());
        if (reply.isApprovalRequired()) {
            return redirectToApproval(saga, context);
        }
        Reason refusal = reply.getRefusal();
        if (refusal != null) {
            return new StepResult.Refused(refusal, false);
        }
        saga.setStep(Step.Name.CREDIT, reply.getStamp());
        return StepResult.Progress.DONE;
    }

    private StepResult redirectToApproval(Saga saga, StepContext context) {
        saga.setCapturedAmount(0);
        saga.setWindow(SettlementWindow.NONE);
        Account payer = context.getPayer(saga);
        // The operator's freeze ends approving sagas, but could not end this one while its credit request was
        // unanswered.
        boolean closed = payer.getOperatorControls().status() == AccountStatus.CLOSED;
        return payer.isLockedByOperator() && !saga.isExemptFromFreeze()
                ? new StepResult.Refused(closed ? Reason.PAYER_CLOSED : Reason.PAYER_FROZEN, false)
                : Objects.requireNonNull(approvalRedirection);
    }
}
