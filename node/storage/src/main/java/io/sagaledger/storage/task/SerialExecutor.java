package io.sagaledger.storage.task;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Runs tasks one at a time in submission order, releasing the underlying thread between tasks. */
public final class SerialExecutor implements Executor {
    private final Executor executor;

    /** The head is running or submitted to {@code executor}. */
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    public SerialExecutor(Executor executor) {
        this.executor = executor;
    }

    @Override
    public synchronized void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            submitHead();
        }
    }

    private void submitHead() {
        Runnable task = tasks.getFirst();
        try {
            executor.execute(() -> {
                try {
                    task.run();
                } finally {
                    removeHead();
                }
            });
        } catch (RejectedExecutionException _) {
            // The node is shutting down, and abandoning tasks is equivalent to a crash. The head stays queued, so no
            // later task can run without it.
        }
    }

    private synchronized void removeHead() {
        tasks.removeFirst();
        if (!tasks.isEmpty()) {
            submitHead();
        }
    }
}
