package io.sagaledger.server.admission;

/**
 * The load of one shard worker.
 *
 * @param delayNanos how much queueing adds to a commit
 * @param utilization the recent fraction of time in which the node's busiest worker ran or waited for a core
 * @param writeCount the client writes that it has received and not yet applied
 */
public record WorkerLoad(long delayNanos, double utilization, int writeCount) {
    static final WorkerLoad IDLE = new WorkerLoad(0, 0, 0);

    /** The delay after a stall says nothing about the load. */
    static final long MAX_DELAY_NANOS = 1_000_000_000;

    /** More than a worker that is always busy adds to a commit without a backlog. */
    private static final long FULL_UTILIZATION_DELAY_NANOS = 150_000_000;

    public WorkerLoad {
        delayNanos = Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
    }

    /** Returns the part of the delay that the utilization can explain. A slow network delays an idle worker too. */
    long getCpuDelayNanos() {
        return Math.min(delayNanos, (long) (utilization * utilization * FULL_UTILIZATION_DELAY_NANOS));
    }
}
