package io.sagaledger.engine.step;

import io.sagaledger.engine.context.ApprovalTask;
import io.sagaledger.engine.saga.EndpointAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Asks the endpoint of the payer's participant, if it has one. Its compensation tells that endpoint to cancel. */
public final class ApproveStep implements EndpointAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.APPROVE,
            StepKind.CALL_ENDPOINT,
            TransferState.APPROVING,
            new ApproveStep(),
            ApproveStep::sendCancelNotice);

    private ApproveStep() {}

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        saga.setApprovalRequested(context.settings().hasApprovalEndpoint(saga.getPayerParticipantId()));
        return saga.isApprovalRequested() ? StepResult.Progress.WAITING : StepResult.Progress.SKIPPED;
    }

    @Override
    public ApprovalTask createCall(Saga saga) {
        return createTask(saga, false);
    }

    private static void sendCancelNotice(Saga saga, StepContext context) {
        if (saga.isApprovalRequested() && context.settings().hasApprovalEndpoint(saga.getPayerParticipantId())) {
            context.cancelNotices().sendNotice(createTask(saga, true));
        }
    }

    private static ApprovalTask createTask(Saga saga, boolean cancel) {
        return new ApprovalTask(
                cancel,
                saga.getPayerParticipantId(),
                saga.getId(),
                saga.getPayer(),
                saga.getPayee(),
                saga.getAmount(),
                saga.getDeadlineMillis());
    }
}
