package io.sagaledger.client;

import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work of a composed stage: that of the previous stage, then the operation that {@code function} starts. */
final class ComposedWork<T, U> implements CancellableWork, Function<T, CompletionStage<U>> {
    private final CancellableWork previousWork;
    private final Function<? super T, ? extends CompletionStage<U>> function;
    private boolean started;
    /** Null until {@link #stopAttempts} is called. */
    private @Nullable StopResult stopResult;

    private volatile @Nullable CancellableWork nextWork;

    ComposedWork(CancellableWork previousWork, Function<? super T, ? extends CompletionStage<U>> function) {
        this.previousWork = previousWork;
        this.function = Objects.requireNonNull(function);
    }

    @Override
    public CompletionStage<U> apply(T input) {
        synchronized (this) {
            if (stopResult == StopResult.MAY_HAVE_EFFECT) {
                throw new CompletionException(SagaledgerException.createOutcomeUnknown(
                        "The chain was cancelled after an earlier stage that may have taken effect.", null));
            }
            if (stopResult != null) {
                throw new CancellationException();
            }
            started = true;
        }
        CompletionStage<U> nextStage = function.apply(input);
        if (nextStage instanceof OperationFuture<U> future) {
            boolean stopped;
            synchronized (this) {
                nextWork = future.getWork();
                stopped = stopResult != null;
            }
            if (stopped) {
                future.cancel(false);
            }
        }
        return nextStage;
    }

    @Override
    public synchronized StopResult stopAttempts() {
        StopResult result = previousWork.stopAttempts();
        if (started) {
            // A function that still runs, or that returned another kind of stage, can start any operation.
            StopResult nextResult = nextWork == null ? StopResult.MAY_HAVE_EFFECT : nextWork.stopAttempts();
            result = result == StopResult.MAY_HAVE_EFFECT ? result : nextResult;
        }
        stopResult = result;
        return result;
    }

    @Override
    public void cancelFutures() {
        previousWork.cancelFutures();
        CancellableWork work = nextWork;
        if (work != null) {
            work.cancelFutures();
        }
    }
}
