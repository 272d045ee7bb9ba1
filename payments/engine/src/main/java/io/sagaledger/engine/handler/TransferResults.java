package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.ApplyResult;

/** Creates the results that wait for a saga. */
final class TransferResults {
    private TransferResults() {}

    /** Answers with {@code transfer} as soon as its state is in {@code stateMask}, which has every terminal state. Safe on any thread. */
    static ApplyResult awaitState(Response.Transfer transfer, int stateMask) {
        return transfer.state().isIn(stateMask)
                ? new ApplyResult.Ready(transfer)
                : new ApplyResult.AwaitingState(transfer.id().sequence(), stateMask);
    }

    /** Like the other method, on the apply thread and with a row. {@code saga} is new, or was in flight before the caller's write. */
    static ApplyResult awaitState(MachineContext context, Caller caller, Saga saga, int stateMask) {
        if (!caller.awaitsResult()) {
            return Caller.NO_RESULT;
        }
        // A settlement would wait for the commit of its credit, and this caller has asked not to wait for that.
        if (TransferState.CREDITING.isIn(stateMask) && isSettledOnAttestation(context, saga)) {
            return showAsRow(context, saga.copyAsCrediting());
        }
        boolean awaitsClaim = saga.isUnclaimed() && (stateMask & TransferState.CLAIM_OVERDUE_BIT) != 0;
        return saga.getState().isIn(stateMask) && !awaitsClaim
                ? showAsRow(context, saga)
                : new ApplyResult.AwaitingState(saga.getSequence(), stateMask);
    }

    private static boolean isSettledOnAttestation(MachineContext context, Saga saga) {
        return saga.getState() == TransferState.COMPLETED
                && saga.isPayeeAttested()
                && context.getSharding().getShard(saga.getPayee()) != context.getShard();
    }

    /** Runs on the apply thread. */
    static ApplyResult showAsRow(MachineContext context, TransferRecord transfer) {
        ApplyResult.ReadyRow result = context.getRowResult();
        transfer.writeResponse(result.response());
        return result;
    }

    /** Answers with {@code completedResponse} if the saga in flight completes, and with the saga if it is compensated. */
    static ApplyResult awaitOutcome(long sequence, Response completedResponse) {
        return new ApplyResult.Pending(sequence, changed -> switch (((Response.Transfer) changed).state()) {
            case COMPLETED -> completedResponse;
            case COMPENSATED -> changed;
            default -> null;
        });
    }
}
