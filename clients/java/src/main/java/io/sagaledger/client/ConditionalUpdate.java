package io.sagaledger.client;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a version, and sends an update that applies only at that version. An attempt that a proxy delays beyond a later update, such as a
 * freeze, then has no effect.
 */
final class ConditionalUpdate<S, T> implements CancellableWork {
    /** The confirmed reads of what the update changes. */
    interface Target<S> {
        CompletableFuture<S> readState();

        long getVersion(S state);

        /** Returns whether the update would undo no restriction that was set between {@code previous} and {@code current}. */
        CompletableFuture<Boolean> mayRepeat(S previous, S current);
    }

    /** Only this distinguishes the conflict of an unfinalized upgrade from others, also at a node of 0.5.0. */
    private static final String LEVEL_REFUSAL_PREFIX = "The request needs feature_level=";

    private final Target<S> target;
    /** Sends the update with the given version, or without a condition if that is null. */
    private final Function<@Nullable Long, CompletableFuture<T>> sender;

    private final OperationFuture<T> result = new OperationFuture<>(this);

    private @Nullable CompletableFuture<?> step;
    private boolean stepIsWrite;
    private boolean stopped;

    private ConditionalUpdate(Target<S> target, Function<@Nullable Long, CompletableFuture<T>> sender) {
        this.target = target;
        this.sender = sender;
    }

    static <S, T> CompletableFuture<T> submitUpdate(
            Target<S> target, Function<@Nullable Long, CompletableFuture<T>> sender) {
        var update = new ConditionalUpdate<>(target, sender);
        // A timeout completes the result without cancelling it.
        var unused = update.result.whenComplete((value, failure) -> update.stopWork());
        update.runStep(target::readState, false, update::sendUpdate, update::handleFailure);
        return update.result;
    }

    private void sendUpdate(S state) {
        runStep(() -> sender.apply(target.getVersion(state)), true, result::complete, failure -> {
            if (failure instanceof SagaledgerException refusal && refusal.getStatus() == 412) {
                runStep(
                        target::readState,
                        false,
                        current -> repeatIfSafe(state, current, refusal),
                        result::completeExceptionally);
            } else {
                handleFailure(failure);
            }
        });
    }

    private void repeatIfSafe(S previous, S current, SagaledgerException refusal) {
        runStep(
                () -> target.mayRepeat(previous, current),
                false,
                safe -> {
                    if (safe) {
                        sendUpdate(current);
                    } else {
                        result.completeExceptionally(refusal);
                    }
                },
                result::completeExceptionally);
    }

    private void handleFailure(Throwable failure) {
        if (failure instanceof SagaledgerException refusal && isConditionUnsupported(refusal)) {
            runStep(() -> sender.apply(null), true, result::complete, result::completeExceptionally);
        } else {
            result.completeExceptionally(failure);
        }
    }

    /** Until its upgrade from 0.5.0 is finalized, a cluster has conditions only for accounts. */
    private static boolean isConditionUnsupported(SagaledgerException refusal) {
        return (refusal.getCode().equals("conflict") && refusal.getDetail().startsWith(LEVEL_REFUSAL_PREFIX))
                || "if_match".equals(refusal.getField())
                || "op".equals(refusal.getField());
    }

    private <R> void runStep(
            Supplier<CompletableFuture<R>> starter,
            boolean isWrite,
            Consumer<R> onSuccess,
            Consumer<Throwable> onFailure) {
        if (result.isDone() || !tryBeginStep(isWrite)) {
            result.completeExceptionally(new CancellationException());
            return;
        }
        try {
            // This blocks while the client has too many operations, so it runs without the lock.
            CompletableFuture<R> next = starter.get();
            if (!trySetStep(next)) {
                stopWork();
            }
            var unused = next.handle((value, failure) -> {
                        if (failure == null) {
                            onSuccess.accept(value);
                        } else {
                            onFailure.accept(unwrapFailure(failure));
                        }
                        return true;
                    })
                    .exceptionally(result::completeExceptionally);
        } catch (RuntimeException exception) {
            result.completeExceptionally(exception);
        }
    }

    private static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    private synchronized boolean tryBeginStep(boolean isWrite) {
        step = null;
        stepIsWrite = isWrite && !stopped;
        return !stopped;
    }

    private synchronized boolean trySetStep(CompletableFuture<?> next) {
        step = next;
        return !stopped;
    }

    private void stopWork() {
        stopAttempts();
        cancelFutures();
    }

    @Override
    public synchronized StopResult stopAttempts() {
        stopped = true;
        StopResult stepResult = step instanceof OperationFuture<?> future
                ? future.getWork().stopAttempts()
                : StopResult.MAY_HAVE_EFFECT;
        return stepIsWrite ? stepResult : StopResult.CANCELLED;
    }

    @Override
    public void cancelFutures() {
        CompletableFuture<?> current;
        synchronized (this) {
            current = step;
        }
        if (current instanceof OperationFuture<?> future) {
            future.getWork().cancelFutures();
        }
    }
}
