package io.sagaledger.client;

import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work of a stage of {@code exceptionally} or {@code handle}, whose function the cancellation of the previous stage would start. */
final class RecoveryWork implements CancellableWork {
    private final CancellableWork dependentWork;
    private volatile @Nullable CompletableFuture<?> stage;
    private volatile boolean cancelled;

    RecoveryWork(CancellableWork previousWork) {
        dependentWork = new DependentWork(previousWork);
    }

    /** Must be called before the caller of the client receives {@code newStage}. */
    void setStage(CompletableFuture<?> newStage) {
        stage = newStage;
    }

    <U> Function<Throwable, U> guardFunction(Function<Throwable, ? extends U> function) {
        Objects.requireNonNull(function);
        return failure -> {
            checkNotCancelled();
            return function.apply(failure);
        };
    }

    <T, U> BiFunction<T, Throwable, U> guardFunction(BiFunction<? super T, Throwable, ? extends U> function) {
        Objects.requireNonNull(function);
        return (value, failure) -> {
            checkNotCancelled();
            return function.apply(value, failure);
        };
    }

    /** A concurrent cancellation can fail the previous stage during {@link #stopAttempts}, or before {@link #cancelFutures}. */
    private synchronized void checkNotCancelled() {
        if (cancelled) {
            throw new CancellationException();
        }
    }

    @Override
    public synchronized StopResult stopAttempts() {
        StopResult result = dependentWork.stopAttempts();
        if (result == StopResult.CANCELLED) {
            cancelled = true;
        }
        return result;
    }

    @Override
    public void cancelFutures() {
        if (cancelled) {
            // A stage that is complete skips its function.
            Objects.requireNonNull(stage).completeExceptionally(new CancellationException());
        }
        dependentWork.cancelFutures();
    }
}
