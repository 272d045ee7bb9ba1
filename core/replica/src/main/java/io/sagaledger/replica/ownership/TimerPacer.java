package io.sagaledger.replica.ownership;

import com.carrotsearch.hppc.LongArrayDeque;
import io.sagaledger.replica.admission.CommitDelay;

/**
 * Decides how many due timers an owner fires per tick. A command of a few bytes fires thousands on every replica, so no limit on bytes
 * covers it. The count grows while a backlog does not delay the shard's entries, and shrinks otherwise.
 */
final class TimerPacer {
    static final int MAX_COUNT = 4_096;

    /** Divided among the shards. At 50 ticks per second that is about 100,000 timers per second. */
    private static final int MIN_CLUSTER_COUNT = 2_048;

    private static final int MIN_SHARD_COUNT = 4;

    /** Below the delay at which the write windows shrink. */
    private static final long TARGET_DELAY_NANOS = 20_000_000;

    /** About one commit, after which a change shows in the delay. */
    private static final long ADJUSTMENT_INTERVAL_NANOS = 100_000_000;

    private static final double GROWTH_FACTOR = 1.15;
    private static final double SHRINK_FACTOR = 0.6;

    /** A timer is overdue for one commit even without a backlog. */
    private static final long BACKLOG_MILLIS = 300;

    /** Between these ages of the oldest due timer, the minimum rises to {@link #MAX_COUNT}, because a hold must end within 30 s of its deadline. */
    private static final long RAMP_START_MILLIS = 10_000;

    private static final long RAMP_END_MILLIS = 20_000;

    private final CommitDelay delay = new CommitDelay();
    private final LongArrayDeque proposalNanos = new LongArrayDeque();
    private final double minCount;
    private double count;
    private long nextAdjustmentNanos = Long.MIN_VALUE;

    TimerPacer(int shardCount) {
        minCount = Math.max(MIN_SHARD_COUNT, MIN_CLUSTER_COUNT / shardCount);
        count = minCount;
    }

    void onEntryProposed(long nowNanos) {
        proposalNanos.addLast(nowNanos);
    }

    void onEntryApplied(long nowNanos) {
        if (!proposalNanos.isEmpty()) {
            delay.recordLatency(nowNanos - proposalNanos.removeFirst());
        }
    }

    /** Runs at every tick. {@code overdueMillis} is the age of the oldest due timer, or 0. Another {@code servingSiteMask} has another latency. */
    int selectCount(long overdueMillis, int servingSiteMask, long nowNanos) {
        if (nowNanos >= nextAdjustmentNanos) {
            nextAdjustmentNanos = nowNanos + ADJUSTMENT_INTERVAL_NANOS;
            delay.recordQuorum(0, servingSiteMask);
            boolean grows = delay.measureDelayNanos(proposalNanos.isEmpty(), nowNanos) < TARGET_DELAY_NANOS
                    && overdueMillis > BACKLOG_MILLIS
                    && !isStalled(nowNanos);
            count = Math.clamp(count * (grows ? GROWTH_FACTOR : SHRINK_FACTOR), minCount, MAX_COUNT);
        }
        if (overdueMillis <= RAMP_START_MILLIS) {
            return (int) count;
        }
        double ramp = Math.min(1, (double) (overdueMillis - RAMP_START_MILLIS) / (RAMP_END_MILLIS - RAMP_START_MILLIS));
        return (int) Math.max(count, minCount * StrictMath.pow(MAX_COUNT / minCount, ramp));
    }

    /** The delay has no new sample while nothing is applied. */
    private boolean isStalled(long nowNanos) {
        return !proposalNanos.isEmpty() && nowNanos - proposalNanos.getFirst() > BACKLOG_MILLIS * 1_000_000;
    }
}
