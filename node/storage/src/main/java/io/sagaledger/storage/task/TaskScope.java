package io.sagaledger.storage.task;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The lifetime of a group of background tasks. The first failure in any scope of a node stops them all, so a failed sync is
 * never retried. Tasks of a stopped scope are skipped, and their failures are ignored because their files are closed.
 */
public final class TaskScope {
    private final AtomicBoolean nodeStopped;
    private final AtomicBoolean stopped;
    private final Consumer<Throwable> onFatalError;

    private TaskScope(AtomicBoolean nodeStopped, AtomicBoolean stopped, Consumer<Throwable> onFatalError) {
        this.nodeStopped = nodeStopped;
        this.stopped = stopped;
        this.onFatalError = onFatalError;
    }

    public static TaskScope createRoot(Consumer<Throwable> onFatalError) {
        AtomicBoolean stopped = new AtomicBoolean();
        return new TaskScope(stopped, stopped, onFatalError);
    }

    /** Returns a scope that can be stopped without stopping the node. */
    public TaskScope createChild() {
        return new TaskScope(nodeStopped, new AtomicBoolean(), onFatalError);
    }

    public boolean isActive() {
        return !stopped.get() && !nodeStopped.get();
    }

    public void stopTasks() {
        stopped.set(true);
    }

    public void submitTask(Executor executor, IoTask task) {
        if (isActive()) {
            executor.execute(() -> runTask(task));
        }
    }

    /** Unlike {@link #submitTask}, leaves exceptions to {@code executor}, because they belong to the caller of storage. */
    public void submitCallback(Executor executor, Runnable callback) {
        if (isActive()) {
            executor.execute(() -> {
                if (isActive()) {
                    callback.run();
                }
            });
        }
    }

    private void runTask(IoTask task) {
        try {
            if (isActive()) {
                task.run();
            }
        } catch (IOException | RuntimeException | VirtualMachineError error) {
            if (isActive() && nodeStopped.compareAndSet(false, true)) {
                onFatalError.accept(
                        error instanceof UncheckedIOException wrapper
                                ? Objects.requireNonNull(wrapper.getCause())
                                : error);
            }
        }
    }
}
