package io.sagaledger.engine.saga;

import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;

/** The action of a step that other shards execute. A saga can end while it waits for one before its pivot, so that must have no effect. */
public interface RemoteAction extends StepAction {
    @Override
    default StepResult executeStep(Saga saga, StepContext context) {
        return StepResult.Progress.WAITING;
    }

    /** Returns whether every shard executes the step, and not only the payee's. Either may include the saga's own. */
    default boolean runsOnAllShards() {
        return false;
    }

    /** Runs on a selected shard. */
    StepReply executeRequest(int sourceShard, StepRequest request, StepContext context);

    /** Runs on the saga's shard for each reply. The result of the last one is that of the step. */
    StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context);
}
