package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.EndpointAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Reason;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Effect;

/** Asks the endpoint of the payer's or the payee's participant, if it has one. An endpoint that was asked is told of a compensation. */
public final class ApproveStep implements EndpointAction, Compensation {
    /** The step {@code approve}. */
    public static final StepDefinition STEP = new ApproveStep(ApprovalRole.PAYER).toDefinition();

    /** The step {@code payee_approve}, which also reports the saga's completion. An earlier step must find the payee's participant. */
    public static final StepDefinition PAYEE_STEP = new ApproveStep(ApprovalRole.PAYEE).toDefinition();

    /** ISO 20022's OfflineCreditorAgent. */
    public static final String OFFLINE_PAYEE_REASON_CODE = "AB08";

    private final ApprovalRole role;

    private ApproveStep(ApprovalRole role) {
        this.role = role;
    }

    private StepDefinition toDefinition() {
        return new StepDefinition(role.getStep(), StepKind.CALL_ENDPOINT, TransferState.APPROVING, this, this);
    }

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        if (role == ApprovalRole.PAYEE && isBlockedBySignOff(saga, context)) {
            return declineAsOffline(saga, context);
        }
        if (!hasEndpoint(saga, context)) {
            return StepResult.Progress.SKIPPED;
        }
        // The backlog of the payer's endpoint is checked before the saga starts, when the payee's participant is still
        // unknown.
        if (role == ApprovalRole.PAYEE && !context.hasPayeeNoticeCapacity().test(saga)) {
            return declineAsOffline(saga, context);
        }
        saga.markApprovalRequested(role);
        return StepResult.Progress.WAITING;
    }

    private static boolean isBlockedBySignOff(Saga saga, StepContext context) {
        return context.settings().isSignedOff(saga.getPayeeParticipantId())
                && !(saga.getPayerParticipantId() == saga.getPayeeParticipantId()
                        && context.machine().getRules().exemptsOwnPaymentsFromSignOff());
    }

    /** Returns the verdict that the owner of {@code epoch} gives for a payee's participant that is offline. */
    public static SubmitVerdict createOfflineVerdict(TransferId id, long epoch) {
        return new SubmitVerdict(id, ApprovalRole.PAYEE, false, epoch, OFFLINE_PAYEE_REASON_CODE);
    }

    private static StepResult declineAsOffline(Saga saga, StepContext context) {
        context.machine().emitEffect(new Effect.SkipEndpointCall(saga.getPayeeParticipantId()));
        saga.setDecisionReasonCode(OFFLINE_PAYEE_REASON_CODE);
        return new StepResult.Refused(Reason.PAYEE_DECLINED, false);
    }

    @Override
    public ApprovalTask createCall(Saga saga) {
        return ApprovalTask.createRequest(role, saga);
    }

    @Override
    public void compensateStep(Saga saga, StepContext context) {
        sendNotice(saga, context);
    }

    @Override
    public void onSagaCompleted(Saga saga, StepContext context) {
        if (role == ApprovalRole.PAYEE) {
            sendNotice(saga, context);
        }
    }

    private void sendNotice(Saga saga, StepContext context) {
        if (saga.isApprovalRequested(role) && hasEndpoint(saga, context)) {
            context.notices().sendNotice(role, saga);
        }
    }

    private boolean hasEndpoint(Saga saga, StepContext context) {
        return context.settings().hasApprovalEndpoint(role, saga.getParticipantId(role));
    }
}
