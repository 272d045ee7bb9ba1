package io.sagaledger.transport;

import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Runs the socket writes of many links in rounds, and waits {@code intervalNanos} per write between two rounds. A node's packet
 * rate is therefore independent of the number of its peers and workers; more peers give larger packets. An idle pacer writes at once.
 * Each link queues at most one write, which bounds the queue.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A scheduled round is never cancelled.
final class WritePacer implements Executor {
    private static final int QUEUE_CHUNK_SIZE = 64;

    private final ScheduledExecutorService eventLoop;
    private final long intervalNanos;
    private final Queue<Runnable> writes = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
    private final AtomicBoolean roundScheduled = new AtomicBoolean();

    WritePacer(ScheduledExecutorService eventLoop, long intervalNanos) {
        this.eventLoop = eventLoop;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public void execute(Runnable write) {
        writes.add(write);
        startRoundIfIdle();
    }

    private void startRoundIfIdle() {
        if (!roundScheduled.getAndSet(true)) {
            eventLoop.execute(this::runRound);
        }
    }

    private void runRound() {
        int writeCount = writes.size();
        if (writeCount == 0) {
            // A producer adds its write before it reads the flag, so either it starts a round or this thread sees the
            // write.
            roundScheduled.set(false);
            if (!writes.isEmpty()) {
                startRoundIfIdle();
            }
            return;
        }
        eventLoop.schedule(this::runRound, writeCount * intervalNanos, TimeUnit.NANOSECONDS);
        for (int remaining = writeCount; remaining > 0; remaining--) {
            writes.remove().run();
        }
    }
}
