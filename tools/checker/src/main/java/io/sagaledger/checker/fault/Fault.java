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
    FAILURE_DURING_TAKEOVER,
    FAILURE_DURING_CATCH_UP,
    MAJORITY_KILL,
    CLUSTER_KILL,
    OLD_DISK_RESTORE,
    CLOCK_JUMP,
    SHARD_MOVE
}
