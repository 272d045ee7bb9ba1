package io.sagaledger.client;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** The work of a stage of {@code exceptionally} or {@code handle}, whose function the cancellation of the previous stage would start. */
final class RecoveryWork implements CancellableWork {
    private final CancellableWork dependentWork;
    private final CompletableFuture<?> stage;
    private volatile boolean cancelled;

    RecoveryWork(CancellableWork previousWork, CompletableFuture<?> stage) {
        dependentWork = new DependentWork(previousWork);
        this.stage = stage;
    }

    @Override
    public StopResult stopAttempts() {
        StopResult result = dependentWork.stopAttempts();
        cancelled = result == StopResult.CANCELLED;
        return result;
    }

    @Override
    public void cancelFutures() {
        if (cancelled) {
            // A stage that is complete skips its function.
            stage.completeExceptionally(new CancellationException());
        }
        dependentWork.cancelFutures();
    }
}
