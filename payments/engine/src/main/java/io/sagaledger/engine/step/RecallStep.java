package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.CompletionAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;

/** Opens a recall, and notifies both participants of that and of its outcome. Its compensation is recorded as {@code release}. */
public final class RecallStep implements CompletionAction, Compensation {
    private static final RecallStep ACTION = new RecallStep();

    static final StepDefinition STEP = StepDefinition.ofLocal(Step.Name.RECALL, ACTION, ACTION);

    private RecallStep() {}

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        sendNotices(saga, context, true);
        return StepResult.Progress.DONE;
    }

    @Override
    public void compensateStep(Saga saga, StepContext context) {
        // The key period and an export start at the last step, and a rejected recall has had no other.
        saga.setStep(Step.Name.RELEASE, context.getStamp());
        sendNotices(saga, context, false);
    }

    @Override
    public void onSagaCompleted(Saga saga, StepContext context) {
        sendNotices(saga, context, false);
    }

    private static void sendNotices(Saga saga, StepContext context, boolean opened) {
        for (ApprovalRole side : ApprovalRole.values()) {
            Settings.Participant participant =
                    context.settings().getSettings().participantsById().get(saga.getParticipantId(side));
            boolean duplicate =
                    side == ApprovalRole.PAYER && saga.getPayerParticipantId() == saga.getPayeeParticipantId();
            if (participant != null && participant.findRecallEndpoint(side) != null && !duplicate) {
                context.notices().sendRecallNotice(side, saga, opened);
            }
        }
    }
}
