package io.sagaledger.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The future of an operation, or a stage that depends on it. As with the futures of {@link java.net.http.HttpClient},
 * cancelling a dependent stage reaches the operation. {@link #cancel} returns true only if the operation has no effect.
 */
class OperationFuture<T> extends CompletableFuture<T> {
    private final StageGuard work;

    OperationFuture(CancellableWork work) {
        this.work = new StageGuard(this, work);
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
    public boolean complete(T value) {
        return work.tryBeginCompletion(false) && super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        return work.tryBeginCompletion(true) && super.completeExceptionally(failure);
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
        var recovery = new RecoveryWork(work);
        return markRecovery(super.exceptionally(recovery.guardFunction(function)), recovery);
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> function) {
        return exceptionallyAsync(function, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> function, Executor executor) {
        var recovery = new RecoveryWork(work);
        return markRecovery(super.exceptionallyAsync(recovery.guardFunction(function), executor), recovery);
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> function) {
        var recovery = new RecoveryWork(work);
        return markRecovery(super.handle(recovery.guardFunction(function)), recovery);
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> function) {
        return handleAsync(function, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(
            BiFunction<? super T, Throwable, ? extends U> function, Executor executor) {
        var recovery = new RecoveryWork(work);
        return markRecovery(super.handleAsync(recovery.guardFunction(function), executor), recovery);
    }

    @Override
    public <U> CompletableFuture<U> applyToEither(CompletionStage<? extends T> other, Function<? super T, U> function) {
        return selectFirst(this, other).thenApply(function);
    }

    @Override
    public <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> function) {
        return selectFirst(this, other).thenApplyAsync(function);
    }

    @Override
    public <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> function, Executor executor) {
        return selectFirst(this, other).thenApplyAsync(function, executor);
    }

    @Override
    public CompletableFuture<Void> acceptEither(CompletionStage<? extends T> other, Consumer<? super T> action) {
        return selectFirst(this, other).thenAccept(action);
    }

    @Override
    public CompletableFuture<Void> acceptEitherAsync(CompletionStage<? extends T> other, Consumer<? super T> action) {
        return selectFirst(this, other).thenAcceptAsync(action);
    }

    @Override
    public CompletableFuture<Void> acceptEitherAsync(
            CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
        return selectFirst(this, other).thenAcceptAsync(action, executor);
    }

    @Override
    public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
        return selectFirst(this, other).thenRun(action);
    }

    @Override
    public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
        return selectFirst(this, other).thenRunAsync(action);
    }

    @Override
    public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action, Executor executor) {
        return selectFirst(this, other).thenRunAsync(action, executor);
    }

    /** Returns a stage with the first outcome of {@code stage} and {@code other}. Only {@code stage} is cancelled with it. */
    private static <U> CompletableFuture<U> selectFirst(
            OperationFuture<? extends U> stage, CompletionStage<? extends U> other) {
        CompletableFuture<U> first = stage.newIncompleteFuture();
        BiConsumer<U, @Nullable Throwable> completion = (value, failure) -> {
            if (failure == null) {
                first.complete(value);
            } else {
                first.completeExceptionally(failure);
            }
        };
        var unused = stage.whenComplete(completion);
        other.whenComplete(completion);
        return first;
    }

    private static <U> CompletableFuture<U> markRecovery(CompletableFuture<U> newStage, RecoveryWork recovery) {
        recovery.setStage(newStage);
        return replaceWork(newStage, recovery);
    }

    private static <U> CompletableFuture<U> replaceWork(CompletableFuture<U> newStage, CancellableWork work) {
        ((OperationFuture<U>) newStage).work.setWork(work);
        return newStage;
    }
}
