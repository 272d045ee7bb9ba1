package io.sagaledger.client;

/**
 * The operations that an {@link OperationFuture} waits for. Cancellation has two phases, so that the cancelled stage
 * completes before the cancellation of an earlier stage can complete it in another way.
 */
interface CancellableWork {
    /** Prevents further attempts, and returns whether the work has no effect, now or later. */
    boolean stopAttempts();

    /** Cancels the future of each operation that {@link #stopAttempts} ended without an effect. */
    void cancelFutures();
}
