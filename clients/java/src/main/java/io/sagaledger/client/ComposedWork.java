package io.sagaledger.client;

import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work of a composed stage: that of the previous stage, then the operation that {@code function} starts. */
final class ComposedWork<T, U> implements CancellableWork, Function<T, CompletionStage<U>> {
    private enum State {
        WAITING,
        CANCELLED,
        /** The function may have submitted an operation that is not known yet. */
        RUNNING,
        RETURNED
    }

    private final CancellableWork previousWork;
    private final Function<? super T, ? extends CompletionStage<U>> function;
    private State state = State.WAITING;
    private volatile @Nullable CancellableWork nextWork;

    ComposedWork(CancellableWork previousWork, Function<? super T, ? extends CompletionStage<U>> function) {
        this.previousWork = previousWork;
        this.function = Objects.requireNonNull(function);
    }

    @Override
    public CompletionStage<U> apply(T input) {
        synchronized (this) {
            if (state == State.CANCELLED) {
                throw new CancellationException();
            }
            state = State.RUNNING;
        }
        CompletionStage<U> nextStage = function.apply(input);
        synchronized (this) {
            nextWork = nextStage instanceof OperationFuture<U> future ? future.getWork() : null;
            state = State.RETURNED;
        }
        return nextStage;
    }

    @Override
    public synchronized boolean stopAttempts() {
        boolean previousHasNoEffect = previousWork.stopAttempts();
        boolean nextHasNoEffect = nextWork == null ? state != State.RUNNING : nextWork.stopAttempts();
        if (state == State.WAITING && previousHasNoEffect) {
            state = State.CANCELLED;
        }
        return previousHasNoEffect && nextHasNoEffect;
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
