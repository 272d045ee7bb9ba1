package io.sagaledger.engine.saga;

import io.sagaledger.engine.message.Message;
import io.sagaledger.replica.machine.Sharding;

/** The action of a step that other shards execute. A saga can end while it waits for one before its pivot, so that must have no effect. */
public interface RemoteAction extends StepAction {
    @Override
    default StepResult executeStep(Saga saga, StepContext context) {
        return StepResult.Progress.WAITING;
    }

    /** Returns the shards that execute the step, which may include the saga's own. */
    default int[] selectShards(Saga saga, Sharding sharding) {
        return new int[] {sharding.getShard(saga.payee)};
    }

    /** Runs on a selected shard. */
    Message.StepReply executeRequest(Message.StepRequest request, StepContext context);

    /** Runs on the saga's shard for each reply. The result of the last one is that of the step. */
    StepResult applyReply(Saga saga, int sourceShard, Message.StepReply reply, StepContext context);
}
