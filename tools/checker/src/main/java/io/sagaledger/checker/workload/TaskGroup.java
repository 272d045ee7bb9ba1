package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.RunFailure;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs tasks on virtual threads and records their exceptions. Closing it waits for all of them. */
final class TaskGroup implements AutoCloseable {
    /** A blocking task. */
    interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final HistoryFile history;

    TaskGroup(HistoryFile history) {
        this.history = history;
    }

    void startTask(Task task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException | RuntimeException exception) {
                history.appendEvent(new RunFailure(exception + " at "
                        + Arrays.stream(exception.getStackTrace()).limit(3).toList()));
            }
        });
    }

    @Override
    public void close() {
        executor.close();
    }
}
