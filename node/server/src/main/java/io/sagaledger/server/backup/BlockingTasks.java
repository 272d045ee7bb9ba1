package io.sagaledger.server.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Waits for tasks that fail with an {@link IOException}. */
public final class BlockingTasks {
    @FunctionalInterface
    public interface IndexedTask<T> {
        T runTask(int index) throws IOException;
    }

    private BlockingTasks() {}

    /** Returns the results by index, or throws the failure of the lowest index once no task is running. */
    public static <T> List<T> runInParallel(int taskCount, int threadCount, IndexedTask<T> task) throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<Future<T>> futures = IntStream.range(0, taskCount)
                    .mapToObj(index -> executor.submit(() -> task.runTask(index)))
                    .toList();
            try {
                List<T> results = new ArrayList<>();
                for (Future<T> future : futures) {
                    results.add(awaitResult(future));
                }
                return results;
            } finally {
                futures.forEach(future -> future.cancel(false));
            }
        }
    }

    public static <T> T awaitResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException error) {
            throw error.getCause() instanceof IOException cause ? cause : new IOException(error.getMessage(), error);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the thread was interrupted");
        }
    }
}
