package io.sagaledger.server.thread;

import java.util.concurrent.Executor;

/** Lets a cycle wait for the WAL sync that it has started, so that the cycle's frames acknowledge the entries that it has read. */
final class SyncTracker {
    /** The weight of the newest sync. */
    private static final double SAMPLE_GAIN = 0.05;

    private final CycleBarrier.Party party;

    /** The recent part of the syncs that ended within their cycle's timeout. Written by the WAL's thread. */
    private volatile double timelyFraction = 1;

    private volatile long timeoutNanos;

    SyncTracker(CycleBarrier.Party party) {
        this.party = party;
    }

    /** Sets how long after its start a sync is still worth waiting for. */
    void setTimeoutNanos(long nanos) {
        timeoutNanos = nanos;
    }

    /** Starts a sync of the current cycle. If most syncs are late, waiting would only delay the cycle's other output. */
    void startSync(Executor walThread, Runnable sync) {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        if (timelyFraction > 0.5) {
            party.expectArrival();
        }
        walThread.execute(() -> {
            sync.run();
            recordSync(System.nanoTime() < deadlineNanos);
            party.arrive();
        });
    }

    private void recordSync(boolean timely) {
        double previous = timelyFraction;
        timelyFraction = previous + ((timely ? 1 : 0) - previous) * SAMPLE_GAIN;
    }

    void endWait() {
        party.arrive();
    }
}
