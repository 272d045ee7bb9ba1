package io.sagaledger.replica;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.engine.ApprovalTask;
import io.sagaledger.model.SagaStatistics;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether a replica owns its shard, and passes a forwarded write only to the {@link Owner} of the epoch that it names. */
final class Ownership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Ownership.class);

    private final HostContext context;
    private final Replica replica;
    private final ApprovalScheduler approvals;
    private @Nullable Owner owner;

    Ownership(HostContext context, Replica replica, ApprovalScheduler approvals) {
        this.context = context;
        this.replica = replica;
        this.approvals = approvals;
    }

    @Nullable
    Owner getOwner() {
        return owner;
    }

    void admitWrite(ForwardedWrite forwarded) {
        if (owner != null && owner.getEpoch() == forwarded.epoch() && owner.hasLease()) {
            owner.admitWrite(forwarded);
        } else {
            replica.refuseWrite(forwarded, Refusal.UNAVAILABLE);
        }
    }

    void addApprovalTask(ApprovalTask task) {
        approvals.addNewTask(replica, replica.getState().getPosition().term(), task);
    }

    void updateOwner() {
        GroupStatus status = replica.getGroupStatus();
        long epoch = replica.getState().getPosition().term();
        if (status.leaderNode() != context.getConfig().node() || status.term() != epoch) {
            removeOwner();
        } else if (owner == null) {
            owner = new Owner(context, replica, epoch);
            replica.getReceiver().resetProposals();
            approvals.resumeTasks(replica, epoch);
            SagaStatistics sagas = replica.getMachine().getStatistics();
            LOGGER.info(
                    "Took ownership of shard={} in epoch={}: resuming {} mid-step sagas, {} holds wait for a decision",
                    replica.getShard(),
                    epoch,
                    sagas.inherited(),
                    sagas.held());
        }
    }

    void removeOwner() {
        if (owner != null) {
            GroupStatus status = replica.getGroupStatus();
            LOGGER.info(
                    "Lost ownership of shard={} in epoch={}: term={} hasQuorum={}",
                    replica.getShard(),
                    owner.getEpoch(),
                    status.term(),
                    status.hasQuorum());
            owner = null;
        }
    }
}
