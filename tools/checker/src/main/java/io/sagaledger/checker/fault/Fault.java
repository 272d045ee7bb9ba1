package io.sagaledger.checker.fault;

/** The faults of a schedule. */
public enum Fault {
    SITE_AND_MACHINE_LOSS,
    SITE_PARTITION,
    SITE_PAUSE,
    TWO_SITE_PARTITION,
    ONE_WAY_PARTITION,
    BRIDGE_PARTITION,
    FLAPPING,
    PACKET_LOSS,
    BANDWIDTH_LIMIT,
    TCP_FAILURE,
    UDP_FAILURE,
    MTU_LIMIT,
    SICK_NODE,
    FAILURE_DURING_TAKEOVER,
    FAILURE_DURING_CATCH_UP,
    MAJORITY_KILL,
    CLUSTER_KILL,
    OLD_DISK_RESTORE,
    CLOCK_JUMP,
    TWO_SITE_CLOCK_JUMP,
    POWER_LOSS_WITH_SITE_DOWN,
    TWO_REBOOTS_WITH_SITE_DOWN,
    FORCED_RECOVERY,
    SHARD_MOVE,
    SITE_POWER_LOSS,
    SITE_BANDWIDTH_LIMIT,
    SITE_UDP_FAILURE,
    LOSSY_LINK,
    WORKER_HANG,
    DISK_HANG,
    LOG_HANG,
    DISK_FULL,
    RUNAWAY_BANK;

    /** Returns whether the fault affects only its first target site, or that site's links. */
    boolean isConfinedToOneSite() {
        return switch (this) {
            case SITE_PARTITION,
                    SITE_PAUSE,
                    ONE_WAY_PARTITION,
                    SICK_NODE,
                    CLOCK_JUMP,
                    SITE_POWER_LOSS,
                    SITE_BANDWIDTH_LIMIT,
                    SITE_UDP_FAILURE,
                    LOSSY_LINK,
                    WORKER_HANG,
                    DISK_HANG,
                    LOG_HANG,
                    DISK_FULL -> true;
            default -> false;
        };
    }
}
