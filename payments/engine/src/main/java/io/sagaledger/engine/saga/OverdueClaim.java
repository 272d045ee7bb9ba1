package io.sagaledger.engine.saga;

import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.ResponseRow;

/**
 * Answers the request of a saga whose grant has not arrived, so that the request's worker finds out who holds the transaction id.
 * The first timer of an unclaimed saga is for this, and the second for its deadline.
 */
record OverdueClaim(Saga saga) implements Effect.StateChange {
    /** Several commits, so that load alone seldom causes it. */
    private static final long TIMEOUT_MILLIS = 1_000;

    static long computeTimerMillis(long startMillis, long deadlineMillis) {
        return startMillis + Math.min(TIMEOUT_MILLIS, (deadlineMillis - startMillis) / 2);
    }

    @Override
    public long getWaitKey() {
        return saga.getWaitKey();
    }

    @Override
    public int getStateCode() {
        return TransferState.CLAIM_OVERDUE_CODE;
    }

    @Override
    public void writeResponse(ResponseRow target) {
        saga.writeResponse(target);
    }
}
