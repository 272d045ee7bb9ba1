package io.sagaledger.shard;

import java.util.ArrayDeque;

/**
 * Starts a worker's snapshot installations one after another. Started together, they would also finish together, and then restore
 * and replay all shards in one burst.
 */
final class InstallationPacer {
    /** The longest that one installation delays the next, because its source may have failed. */
    private static final long MAX_DELAY_NANOS = 2_000_000_000L;

    /** At most one per replica. */
    private final ArrayDeque<Runnable> installations = new ArrayDeque<>();

    private long nextStartNanos = Long.MIN_VALUE;

    void addInstallation(Runnable installation) {
        installations.add(installation);
    }

    void onInstallationFinished() {
        nextStartNanos = Long.MIN_VALUE;
    }

    void onTick(long nowNanos) {
        if (!installations.isEmpty() && nowNanos >= nextStartNanos) {
            nextStartNanos = nowNanos + MAX_DELAY_NANOS;
            installations.remove().run();
        }
    }
}
