package io.sagaledger.storage;

import io.sagaledger.storage.task.ShardContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Supplier;

/** Runs one replica's reads of local history, and times them out while the node's read threads are stalled. Belongs to the worker thread. */
final class LocalReads {
    /** A call can time out at all five replicas within the 56 s after which a request must have an answer. */
    private static final int TIMEOUT_SECONDS = 5;

    private final ShardContext context;

    /** The unanswered reads, in order of submission. */
    private final SequencedSet<OpenRead> openReads = new LinkedHashSet<>();

    /** The number of reads that have timed out and whose tasks have not ended. */
    private int timedOutCount;

    private long currentSecond;

    LocalReads(ShardContext context) {
        this.context = context;
    }

    /** Runs {@code read} in the background, and then either its result or {@code onTimeout} on the worker. */
    void submitRead(Supplier<Runnable> read, Runnable onTimeout) {
        // Otherwise the tasks would accumulate, and reads that run one at a time would each wait for the timeout.
        if (timedOutCount > 0) {
            context.postToWorker(onTimeout);
            return;
        }
        var open = new OpenRead(currentSecond + TIMEOUT_SECONDS, onTimeout);
        openReads.add(open);
        context.submitRead(() -> {
            Runnable callback = read.get();
            return () -> {
                if (openReads.remove(open)) {
                    callback.run();
                } else {
                    timedOutCount--;
                }
            };
        });
    }

    /** Call it once per second. Unless {@code stalled}, no read times out, because a long one or a long queue makes progress. */
    void advanceSecond(boolean stalled) {
        currentSecond++;
        while (stalled && !openReads.isEmpty() && openReads.getFirst().deadlineSecond <= currentSecond) {
            timedOutCount++;
            openReads.removeFirst().onTimeout.run();
        }
    }

    /** Compared by identity, because reads can share a deadline and a callback. */
    private static final class OpenRead {
        final long deadlineSecond;
        final Runnable onTimeout;

        OpenRead(long deadlineSecond, Runnable onTimeout) {
            this.deadlineSecond = deadlineSecond;
            this.onTimeout = onTimeout;
        }
    }
}
