package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.ApplyResult;
import java.util.function.Predicate;

/** Creates the results that wait for a saga. */
final class TransferResults {
    private TransferResults() {}

    /** Answers with {@code transfer} as soon as its state satisfies {@code condition}, which every terminal state does. */
    static ApplyResult awaitState(Response.Transfer transfer, Predicate<TransferState> condition) {
        return condition.test(transfer.state())
                ? new ApplyResult.Ready(transfer)
                : awaitChange(transfer.id().sequence(), condition);
    }

    /** Like the other method, without building a response that is not yet final. */
    static ApplyResult awaitState(Caller caller, TransferRecord transfer, Predicate<TransferState> condition) {
        if (!caller.awaitsResult()) {
            return Caller.NO_RESULT;
        }
        return condition.test(transfer.getState())
                ? new ApplyResult.Ready(transfer.toResponse())
                : awaitChange(transfer.getSequence(), condition);
    }

    /** Answers with {@code completedResponse} if the saga in flight completes, and with the saga if it is compensated. */
    static ApplyResult awaitOutcome(long sequence, Response completedResponse) {
        return new ApplyResult.Pending(sequence, changed -> switch (((Response.Transfer) changed).state()) {
            case COMPLETED -> completedResponse;
            case COMPENSATED -> changed;
            default -> null;
        });
    }

    private static ApplyResult awaitChange(long sequence, Predicate<TransferState> condition) {
        return new ApplyResult.Pending(
                sequence, changed -> condition.test(((Response.Transfer) changed).state()) ? changed : null);
    }
}
