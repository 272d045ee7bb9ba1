package io.sagaledger.client;

/**
 * The operations that an {@link OperationFuture} waits for. Cancellation has two phases, so that the cancelled stage
 * completes before the cancellation of an earlier stage can complete it in another way.
 */
interface CancellableWork {
    enum StopResult {
        /** The work has no effect, and passes no result to the function of a dependent stage. */
        CANCELLED,
        /** The work had ended without an effect, so the function of a dependent stage may be running. */
        ENDED_WITHOUT_EFFECT,
        MAY_HAVE_EFFECT
    }

    /** Prevents further attempts. */
    StopResult stopAttempts();

    /** Cancels the future of each operation that {@link #stopAttempts} ended without an effect. */
    void cancelFutures();
}
