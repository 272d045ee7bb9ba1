package io.sagaledger.replica.ownership;

import io.sagaledger.replica.worker.HostContext;

/** Tells consensus while a replica's storage makes it refuse writes as the owner, or is about to, so that another replica can take over. */
final class StorageFaultReporter {
    /** Exceeds the interval at which an origin repeats a write whose key lookup failed. */
    private static final long FAILED_LOOKUP_NANOS = 500_000_000;

    /** A fault of this duration is confirmed, so a longer lookup need not prolong it. */
    private static final long MAX_LOOKUP_NANOS = 1_000_000_000;

    /** Exceeds the confirmation of a fault and the transfer of the shard. */
    private static final long HANDOVER_TIMEOUT_NANOS = 3_000_000_000L;

    private final HostContext context;
    private final OwnerPorts ports;
    private long failedLookupExpiryNanos = Long.MIN_VALUE;
    private long faultStartNanos;
    private boolean faulty;

    StorageFaultReporter(HostContext context, OwnerPorts ports) {
        this.context = context;
        this.ports = ports;
    }

    /** Returns the callback for the failure of a lookup that starts now. */
    Runnable startLookup() {
        long startNanos = context.getNowNanos();
        boolean followsFailure = startNanos < failedLookupExpiryNanos;
        return () -> {
            long nowNanos = context.getNowNanos();
            // A disk that fails slowly takes as long again for the next lookup, and the fault lasts meanwhile.
            long nextLookupNanos = followsFailure ? Math.min(nowNanos - startNanos, MAX_LOOKUP_NANOS) : 0;
            failedLookupExpiryNanos =
                    Math.max(failedLookupExpiryNanos, nowNanos + nextLookupNanos + FAILED_LOOKUP_NANOS);
        };
    }

    /** Returns whether a present fault is so recent that the shard may still move to a replica without it. */
    boolean isHandoverExpected() {
        return !faulty || context.getNowNanos() - faultStartNanos < HANDOVER_TIMEOUT_NANOS;
    }

    void onTick() {
        boolean hasFault = context.getNowNanos() < failedLookupExpiryNanos
                || ports.store().isBacklogged()
                || context.getEnvironment().getCapacity().getLogMemory().isNearlyFull();
        if (!faulty) {
            faultStartNanos = context.getNowNanos();
        }
        // A fault is repeated, because consensus ignores it until it hosts the group.
        if (hasFault || faulty) {
            context.getConsensus().setStorageFault(ports.replica().getShard(), hasFault);
        }
        faulty = hasFault;
    }
}
