package io.sagaledger.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Completes futures on virtual threads, so that a continuation that blocks delays no other operation. While tasks are queued, one
 * thread is always started but not yet running. Until it gets a core, running threads take the tasks, which saves a thread for each.
 */
final class CompletionExecutor implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean spareThreadStarted = new AtomicBoolean();

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        startSpareThread();
    }

    private void startSpareThread() {
        if (!spareThreadStarted.get() && spareThreadStarted.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::runTasks);
        }
    }

    private void runTasks() {
        spareThreadStarted.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            if (!tasks.isEmpty()) {
                startSpareThread();
            }
            task.run();
            // An interrupt that one continuation leaves must not reach the next, which the spare thread then runs.
            if (Thread.currentThread().isInterrupted()) {
                return;
            }
        }
    }
}
