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

    /** Returns the part of the delay that the utilization can explain. A slow network delays an idle worker too. */
    long getCpuDelayNanos() {
        return Math.min(delayNanos, (long) (utilization * utilization * ShareController.OVERLOAD_DELAY_NANOS));
    }
}
