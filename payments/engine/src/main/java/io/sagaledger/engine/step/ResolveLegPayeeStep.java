package io.sagaledger.engine.step;

import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Resolves the payee of a leg without listing the step. A further stamp would widen the row of every saga. */
final class ResolveLegPayeeStep extends ResolvePayeeStep {
    static final StepDefinition STEP = new StepDefinition(
            Step.Name.RESOLVE_PAYEE,
            StepKind.REMOTE,
            TransferState.APPROVING,
            new ResolveLegPayeeStep(),
            Compensation.NONE);

    private ResolveLegPayeeStep() {}

    @Override
    public boolean isListed() {
        return false;
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
        Reason refusal = reply.getRefusal();
        if ((refusal == Reason.PAYEE_CLOSED || refusal == Reason.PAYEE_SUSPENDED)
                && context.machine().getRules().paysRestrictedCommittedLegs()
                && context.legs().mayHaveVoted(saga)) {
            // The restriction can have followed the commit, so the decision ends this step. A reset of the channels
            // repeats its request.
            context.legs().deferRefusal(saga, refusal);
            saga.setPendingReplyCount(saga.getPendingReplyCount() + 1);
            return StepResult.Progress.WAITING;
        }
        StepResult result = super.applyReply(saga, sourceShard, reply, context);
        return result == StepResult.Progress.DONE ? StepResult.Progress.SKIPPED : result;
    }
}
