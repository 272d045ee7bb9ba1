package io.sagaledger.engine.step;

import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.RemoteAction;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Sharding;
import java.util.stream.IntStream;

/** Empties the fee account of every shard. Each reply carries the money to the saga's shard. */
public final class CollectFeesStep implements RemoteAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.COLLECT_FEES, StepKind.REMOTE, TransferState.CREDITING, new CollectFeesStep(), Compensation.NONE);

    private CollectFeesStep() {}

    @Override
    public int[] selectShards(Saga saga, Sharding sharding) {
        return IntStream.range(0, sharding.shardCount()).toArray();
    }

    @Override
    public Message.StepReply executeRequest(Message.StepRequest request, StepContext context) {
        long amount = context.state().ledger.withdrawAccruedFees(request.currency());
        context.state().sentFees.addAmount(request.id().shard(), request.currency(), amount);
        return request.createReply(amount, null, Response.Transfer.UNKNOWN_PARTICIPANT, context.getStamp());
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, Message.StepReply reply, StepContext context) {
        context.state().receivedFees.addAmount(sourceShard, saga.currency, reply.amount());
        saga.amount += reply.amount();
        saga.capturedAmount = saga.amount;
        context.state().collectedFees.addAmount(saga.currency, reply.amount());
        return StepResult.Progress.DONE;
    }
}
