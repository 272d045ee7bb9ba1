package io.sagaledger.server.thread;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Collects short tasks until {@link #flushTasks}, so that they share one wakeup of a pool thread. Thread-safe. */
public final class BatchingExecutor implements Executor {
    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    BatchingExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /** Each call that finds tasks adds a thread, so a slow task delays the others only until the next call. */
    public void flushTasks() {
        if (!tasks.isEmpty()) {
            pool.execute(this::runTasks);
        }
    }

    private void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }
}
