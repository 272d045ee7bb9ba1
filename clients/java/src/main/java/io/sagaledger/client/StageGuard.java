package io.sagaledger.client;

import java.util.concurrent.CompletableFuture;

/**
 * The work of a stage as its dependents see it. A timeout can complete the stage while its work is unfinished, and so start their
 * functions. Either that completion or the cancellation comes first, and excludes the other.
 */
final class StageGuard implements CancellableWork {
    private enum Phase {
        OPEN,
        COMPLETED,
        STOPPED,
        /** The dependent stages that handle failures are cancelled, so a failure starts no function. */
        CANCELLED
    }

    private final CompletableFuture<?> stage;
    private volatile CancellableWork work;
    private Phase phase = Phase.OPEN;

    StageGuard(CompletableFuture<?> stage, CancellableWork work) {
        this.stage = stage;
        this.work = work;
    }

    void setWork(CancellableWork newWork) {
        work = newWork;
    }

    /** Returns whether the stage may now be completed, with a failure if {@code exceptional}. */
    synchronized boolean tryBeginCompletion(boolean exceptional) {
        if (phase == Phase.OPEN) {
            phase = Phase.COMPLETED;
        }
        return phase == Phase.COMPLETED || (phase == Phase.CANCELLED && exceptional);
    }

    @Override
    public synchronized StopResult stopAttempts() {
        StopResult result = work.stopAttempts();
        if (result != StopResult.CANCELLED) {
            return result;
        }
        if (phase != Phase.OPEN || stage.isDone()) {
            return StopResult.ENDED_WITHOUT_EFFECT;
        }
        phase = Phase.STOPPED;
        return result;
    }

    @Override
    public void cancelFutures() {
        synchronized (this) {
            if (phase == Phase.STOPPED) {
                phase = Phase.CANCELLED;
            }
        }
        work.cancelFutures();
    }
}
