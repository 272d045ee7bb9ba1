package io.sagaledger.gateway.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;

/** Defers flushes until an event loop has processed its pending input, so that many writes share one system call. */
public final class FlushQueue {
    private final EventExecutor eventLoop;
    private final ArrayDeque<Flush> requested = new ArrayDeque<>();
    private boolean scheduled;

    public FlushQueue(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** An action that runs once for any number of requests in one iteration of the event loop. */
    public final class Flush {
        private final Runnable action;
        private boolean queued;

        private Flush(Runnable action) {
            this.action = action;
        }

        public void scheduleFlush() {
            if (!queued) {
                queued = true;
                requested.add(this);
                scheduleRun();
            }
        }
    }

    public Flush createFlush(Runnable action) {
        return new Flush(action);
    }

    private void scheduleRun() {
        if (!scheduled && !requested.isEmpty()) {
            scheduled = true;
            eventLoop.execute(this::runFlushes);
        }
    }

    private void runFlushes() {
        try {
            for (Flush flush = requested.poll(); flush != null; flush = requested.poll()) {
                flush.queued = false;
                flush.action.run();
            }
        } finally {
            scheduled = false;
            scheduleRun();
        }
    }
}
