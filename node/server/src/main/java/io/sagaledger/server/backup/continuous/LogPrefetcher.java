package io.sagaledger.server.backup.continuous;

import io.sagaledger.server.backup.BlockingTasks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads log objects in order, with several requests in progress, because an idle shard has thousands of small ones per base. */
final class LogPrefetcher implements AutoCloseable {
    private static final int MAX_PENDING_READS = 8;

    private final BackupObjects objects;
    private final Iterator<LogName> names;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Future<LogObject>> pendingReads = new ArrayDeque<>();

    LogPrefetcher(BackupObjects objects, List<LogName> logs) {
        this.objects = objects;
        names = logs.iterator();
    }

    boolean hasNext() {
        return !pendingReads.isEmpty() || names.hasNext();
    }

    LogObject takeNext() throws IOException {
        while (pendingReads.size() < MAX_PENDING_READS && names.hasNext()) {
            LogName name = names.next();
            pendingReads.add(executor.submit(() -> objects.readLog(name)));
        }
        return BlockingTasks.awaitResult(pendingReads.remove());
    }

    @Override
    public void close() {
        executor.close();
    }
}
