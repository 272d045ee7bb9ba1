package io.sagaledger.server.backup.continuous;

import io.sagaledger.server.backup.BlockingTasks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads log objects in order, with several requests in progress, because an idle shard has thousands of small ones per base. */
final class LogPrefetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogPrefetcher.class);
    private static final int MAX_PENDING_READS = 8;

    private final BackupObjects objects;
    private final List<LogName> logs;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Future<LogObject>> pendingReads = new ArrayDeque<>();

    private int takenCount;
    private long lastIndex;

    /** {@code logs} has the entries after {@code startIndex} without a gap. */
    LogPrefetcher(BackupObjects objects, List<LogName> logs, long startIndex) {
        this.objects = objects;
        this.logs = logs;
        lastIndex = startIndex;
    }

    boolean hasNext() {
        return takenCount < logs.size();
    }

    /** Skips an unreadable object if the next one has its entries, as after a late upload of a former uploader. */
    LogObject takeNext() throws IOException {
        while (pendingReads.size() < MAX_PENDING_READS && takenCount + pendingReads.size() < logs.size()) {
            LogName name = logs.get(takenCount + pendingReads.size());
            pendingReads.add(executor.submit(() -> objects.readLog(name)));
        }
        LogName taken = logs.get(takenCount++);
        try {
            LogObject log = BlockingTasks.awaitResult(pendingReads.remove());
            lastIndex = taken.lastIndex();
            return log;
        } catch (IOException error) {
            if (!hasNext() || logs.get(takenCount).firstIndex() > lastIndex + 1) {
                throw error;
            }
            LOG.warn("Using another log object of shard={}, because {}", objects.shard(), error.getMessage());
            return takeNext();
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}
