package io.sagaledger.consensus;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import java.util.Locale;

/**
 * The state of a replica or of a whole node, and the table of what a replica does in each state. Where several states apply, the
 * last one counts. {@link ReplicaMonitor} determines it.
 */
public enum Health implements Coded {
    // code, ownership, serves, appends, votes
    HEALTHY(3, OwnershipPolicy.ACCEPT, true, true, true),
    /** Behind, but only briefly or together with other replicas, as in an overload. */
    SLOW(2, OwnershipPolicy.KEEP, true, true, true),
    /** Drained by the operator, moving to another node, or stopping. */
    DRAINED(4, OwnershipPolicy.TRANSFER, true, true, true),
    /** The log output blocks, so the node's messages are lost. */
    LOG_STALLED(10, OwnershipPolicy.TRANSFER, true, true, true),
    /**
     * A thread that reads or writes history or checkpoints is blocked, or {@link StorageFaultDetector} has confirmed a fault. All nodes on one
     * slow volume can have that, so they serve.
     */
    STORAGE_STALLED(11, OwnershipPolicy.TRANSFER, true, true, true),
    /** See {@link DegradationDetector}. */
    DEGRADED(5, OwnershipPolicy.TRANSFER, true, true, true),
    /** Behind a majority that is current. */
    LAGGING(6, OwnershipPolicy.TRANSFER, false, true, true),
    /** Reaches no majority, or has had no leader for longer than an election takes. */
    ISOLATED(7, OwnershipPolicy.KEEP, false, true, true),
    /** A thread that applies entries or carries requests makes no progress. */
    THREAD_STALLED(8, OwnershipPolicy.TRANSFER, false, true, true),
    /** The remaining disk space is kept for votes, replies to recovering peers, checkpoints and a restart. */
    DISK_FULL(9, OwnershipPolicy.RESIGN, false, false, true),
    DISK_STALLED(1, OwnershipPolicy.RESIGN, false, false, false),
    RECOVERING(0, OwnershipPolicy.RESIGN, false, false, false);

    /** How a replica treats leadership. Replicas campaign in this order. */
    enum OwnershipPolicy {
        ACCEPT,
        /** Receives no transfer, and starts none. */
        KEEP,
        /** Transfers its group to a replica that accepts it. */
        TRANSFER,
        /** Resigns even without a successor, and never campaigns. */
        RESIGN
    }

    static final CodeTable<Health> CODES = CodeTable.of(Health.class);

    private final int code;
    private final OwnershipPolicy ownershipPolicy;
    private final boolean serves;
    private final boolean appends;
    private final boolean votes;

    Health(int code, OwnershipPolicy ownershipPolicy, boolean serves, boolean appends, boolean votes) {
        this.code = code;
        this.ownershipPolicy = ownershipPolicy;
        this.serves = serves;
        this.appends = appends;
        this.votes = votes;
    }

    public static Health selectWorse(Health first, Health second) {
        return first.compareTo(second) >= 0 ? first : second;
    }

    @Override
    public int getCode() {
        return code;
    }

    /** Returns the name in the API, metrics and logs. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether the replica takes requests. Otherwise its site sends them to the next one. */
    public boolean canServe() {
        return serves;
    }

    /** Returns whether a follower can stay in this state for minutes, and needs no frequent timers in it. */
    boolean isSteady() {
        return this == HEALTHY || this == DEGRADED;
    }

    /** Returns whether the replica takes entries from a leader. */
    boolean canAppend() {
        return appends;
    }

    boolean canVote() {
        return votes;
    }

    boolean canLead() {
        return ownershipPolicy != OwnershipPolicy.RESIGN;
    }

    OwnershipPolicy getOwnershipPolicy() {
        return ownershipPolicy;
    }
}
