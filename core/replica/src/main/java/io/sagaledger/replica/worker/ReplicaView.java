package io.sagaledger.replica.worker;

import io.sagaledger.consensus.GroupStatus;
import org.jspecify.annotations.Nullable;

/** What the parts of a replica may read of its role in the replication group. */
public interface ReplicaView {
    int getShard();

    GroupStatus getGroupStatus();

    boolean isOwner();

    boolean isServing();

    boolean isInstallingSnapshot();

    /** Returns whether a checkpoint is due or being written, which will shorten the log in memory. */
    boolean isAwaitingCheckpoint();

    /** Returns null if the leader is unknown or is this replica. */
    @Nullable
    PeerLink findLinkToLeader();
}
