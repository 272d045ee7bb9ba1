package io.sagaledger.replica.checkpoint;

import java.util.ArrayDeque;

/**
 * Starts a worker's snapshot installations one after another. Started together, they would also finish together, and then restore
 * and replay all shards in one burst.
 */
public final class InstallationPacer {
    /** The longest that one installation delays the next, because its source may have failed. */
    private static final long MAX_DELAY_NANOS = 2_000_000_000L;

    /** At most one per replica. */
    private final ArrayDeque<Runnable> installations = new ArrayDeque<>();

    private long nextStartNanos = Long.MIN_VALUE;
    private int unpacedCount;

    public void addInstallation(Runnable installation) {
        installations.add(installation);
    }

    /** After a failure the waiting installations start together, because they may all have to time out on the same source. */
    public void onInstallationFinished(boolean succeeded) {
        unpacedCount = succeeded ? unpacedCount : installations.size();
        nextStartNanos = Long.MIN_VALUE;
    }

    public void onTick(long nowNanos) {
        while (unpacedCount > 0) {
            unpacedCount--;
            installations.remove().run();
        }
        if (!installations.isEmpty() && nowNanos >= nextStartNanos) {
            nextStartNanos = nowNanos + MAX_DELAY_NANOS;
            installations.remove().run();
        }
    }
}
