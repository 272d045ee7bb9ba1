package io.sagaledger.server.admission;

import io.sagaledger.replica.WriteLoad;

/**
 * The load of one shard worker.
 *
 * @param delayNanosByIgnoredSite how much queueing adds to a commit of the shards that a site does not own
 * @param utilization the recent fraction of time in which the node's busiest worker ran or waited for a core
 * @param writeCount the client writes that it has received and not yet applied
 */
public record WorkerLoad(long[] delayNanosByIgnoredSite, double utilization, int writeCount) {
    static final WorkerLoad IDLE = of(WriteLoad.IDLE, 0, 0, 0);

    /**
     * Combines the measurements of a worker's replicas with those of its thread.
     *
     * @param queueDelayNanos how long the worker's inputs wait, which delays all of its shards
     * @param batchingDelayNanos the part of a commit's delay that refusing work would not reduce
     */
    public static WorkerLoad of(WriteLoad writes, long queueDelayNanos, long batchingDelayNanos, double utilization) {
        long[] delaysNanos = writes.delayNanosByIgnoredSite().clone();
        for (int site = 0; site < delaysNanos.length; site++) {
            delaysNanos[site] = Math.max(queueDelayNanos, delaysNanos[site] - batchingDelayNanos);
        }
        return new WorkerLoad(delaysNanos, utilization, writes.writeCount());
    }

    /** Returns the longest delay that the utilization can explain. A slow network delays an idle worker too. */
    long getMaxCpuDelayNanos() {
        return computeMaxCpuDelayNanos(utilization);
    }

    static long computeMaxCpuDelayNanos(double utilization) {
        return (long) (utilization * utilization * ShareController.OVERLOAD_DELAY_NANOS);
    }
}
