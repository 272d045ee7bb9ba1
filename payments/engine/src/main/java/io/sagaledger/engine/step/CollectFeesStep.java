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
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Empties the fee account of every shard. Each reply carries the money to the saga's shard. */
public final class CollectFeesStep implements RemoteAction {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.COLLECT_FEES, StepKind.REMOTE, TransferState.CREDITING, new CollectFeesStep(), Compensation.NONE);

    private CollectFeesStep() {}

    @Override
    public boolean runsOnAllShards() {
        return true;
    }

    @Override
    public StepReply executeRequest(int sourceShard, StepRequest request, StepContext context) {
        String currency = CurrencyCodes.toCode(request.getCurrencyNumber());
        long amount = context.ledger().withdrawAccruedFees(currency);
        context.sentFees().addAmount(sourceShard, currency, amount);
        return context.machine().answerRequest(request, amount, null, Response.Transfer.UNKNOWN_PARTICIPANT);
    }

    @Override
    public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
        context.receivedFees().addAmount(sourceShard, saga.getCurrency(), reply.getMovedAmount());
        saga.setAmount(saga.getAmount() + reply.getMovedAmount());
        saga.setCapturedAmount(saga.getAmount());
        context.collectedFees().addAmount(saga.getCurrency(), reply.getMovedAmount());
        return StepResult.Progress.DONE;
    }
}
