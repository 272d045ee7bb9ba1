package io.sagaledger.server.health;

import java.time.Duration;

/**
 * Decides when a node that has started takes its clients' requests. After an outage of the whole cluster they retry everything at once,
 * which would compete with the replay of the logs and with the sagas that the outage interrupted. A node that joins a running cluster
 * does not wait. One thread records samples, and any thread reads.
 */
final class StartupGate {
    /** Shards that are blocked, or sagas that wait for a bank, delay the others for at most this long. */
    static final long MAX_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

    private long deadlineNanos = Long.MAX_VALUE;
    private volatile boolean open;

    /** {@code resumed} says that every shard answers, and that this site knows of no unfinished saga from before the node's start. */
    void recordSample(boolean anyShardAvailable, boolean resumed, long nowNanos) {
        if (anyShardAvailable) {
            deadlineNanos = Math.min(deadlineNanos, nowNanos + MAX_WAIT_NANOS);
        }
        if (resumed || nowNanos >= deadlineNanos) {
            open = true;
        }
    }

    boolean isOpen() {
        return open;
    }
}
