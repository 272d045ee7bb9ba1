package io.sagaledger.consensus;

/**
 * Derives a replica's {@link Health} from the storage faults that its state machine reports. The replica is slow at once, so that it gets
 * no group and its peers learn of the fault. A leader transfers its group only if most of its peers do not have the fault too.
 */
final class StorageFaultDetector {
    /** Exceeds the repair of a damaged page, and the time in which the peers report a fault that they share. */
    private static final long CONFIRMATION_NANOS = 1_000 * Timeouts.MILLISECOND_NANOS;

    /** A follower looks up no keys, so it cannot tell whether its reads still fail. */
    private static final long BACKOFF_NANOS = 30_000 * Timeouts.MILLISECOND_NANOS;

    private final RaftState state;
    private final NodeTime time;
    private long acceptableNanos;
    private long confirmedNanos;

    StorageFaultDetector(RaftState state) {
        this.state = state;
        this.time = state.node.time;
    }

    Health updateHealth() {
        if (!state.hasStorageFault() || state.getRole() != Role.LEADER || !areMostPeersHealthy()) {
            acceptableNanos = time.getNanos();
        } else if (time.hasElapsed(acceptableNanos, CONFIRMATION_NANOS)) {
            confirmedNanos = time.getNanos();
        }
        if (!time.hasElapsed(confirmedNanos, BACKOFF_NANOS)) {
            return Health.STORAGE_STALLED;
        }
        return state.hasStorageFault() ? Health.SLOW : Health.HEALTHY;
    }

    private boolean areMostPeersHealthy() {
        int healthySiteMask = state.members.getSiteMask(peer -> peer == Health.HEALTHY);
        int slowSiteMask = state.members.getSiteMask(peer -> peer == Health.SLOW || peer == Health.STORAGE_STALLED);
        return Integer.bitCount(healthySiteMask) > Integer.bitCount(slowSiteMask);
    }
}
