package io.sagaledger.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The future of an operation, or a stage that depends on it. As with the futures of {@link java.net.http.HttpClient},
 * cancelling a dependent stage reaches the operation. {@link #cancel} returns true only if the operation has no effect.
 */
class OperationFuture<T> extends CompletableFuture<T> {
    private volatile CancellableWork work;

    OperationFuture(CancellableWork work) {
        this.work = work;
    }

    CancellableWork getWork() {
        return work;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new OperationFuture<>(new DependentWork(work));
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        if (isDone()) {
            return isCancelled();
        }
        boolean cancelled = work.stopAttempts() != CancellableWork.StopResult.MAY_HAVE_EFFECT
                && super.cancel(mayInterruptIfRunning);
        work.cancelFutures();
        return cancelled;
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> function) {
        var composition = new ComposedWork<T, U>(work, function);
        return replaceWork(super.thenCompose(composition), composition);
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(Function<? super T, ? extends CompletionStage<U>> function) {
        return thenComposeAsync(function, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> function, Executor executor) {
        var composition = new ComposedWork<T, U>(work, function);
        return replaceWork(super.thenComposeAsync(composition, executor), composition);
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> function) {
        var composition = new ComposedWork<Throwable, T>(work, function);
        return replaceWork(super.exceptionallyCompose(composition), composition);
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(Function<Throwable, ? extends CompletionStage<T>> function) {
        return exceptionallyComposeAsync(function, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(
            Function<Throwable, ? extends CompletionStage<T>> function, Executor executor) {
        var composition = new ComposedWork<Throwable, T>(work, function);
        return replaceWork(super.exceptionallyComposeAsync(composition, executor), composition);
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> function) {
        return markRecovery(super.exceptionally(function));
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> function) {
        return exceptionallyAsync(function, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> function, Executor executor) {
        return markRecovery(super.exceptionallyAsync(function, executor));
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> function) {
        return markRecovery(super.handle(function));
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> function) {
        return handleAsync(function, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(
            BiFunction<? super T, Throwable, ? extends U> function, Executor executor) {
        return markRecovery(super.handleAsync(function, executor));
    }

    private <U> CompletableFuture<U> markRecovery(CompletableFuture<U> newStage) {
        return replaceWork(newStage, new RecoveryWork(work, newStage));
    }

    private static <U> CompletableFuture<U> replaceWork(CompletableFuture<U> newStage, CancellableWork work) {
        ((OperationFuture<U>) newStage).work = work;
        return newStage;
    }
}
