package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.model.Response;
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

    /** Like the other method, on the apply thread and with a row. */
    static ApplyResult awaitState(MachineContext context, Caller caller, TransferRecord transfer, int stateMask) {
        if (!caller.awaitsResult()) {
            return Caller.NO_RESULT;
        }
        return transfer.getState().isIn(stateMask)
                ? showAsRow(context, transfer)
                : new ApplyResult.AwaitingState(transfer.getSequence(), stateMask);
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
