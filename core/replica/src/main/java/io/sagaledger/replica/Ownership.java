package io.sagaledger.replica;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.replica.machine.EndpointCall;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether a replica owns its shard, and passes a forwarded write only to the {@link Owner} of the epoch that it names. */
final class Ownership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Ownership.class);

    private final HostContext context;
    private final Replica replica;
    private final EndpointScheduler endpoints;
    private @Nullable Owner owner;

    Ownership(HostContext context, Replica replica, EndpointScheduler endpoints) {
        this.context = context;
        this.replica = replica;
        this.endpoints = endpoints;
    }

    @Nullable
    Owner getOwner() {
        return owner;
    }

    void admitWrite(ForwardedWrite forwarded) {
        if (owner != null && owner.getEpoch() == forwarded.epoch() && owner.hasLease()) {
            owner.admitWrite(forwarded);
        } else {
            replica.refuseWrite(forwarded, ForwardRefusal.UNAVAILABLE);
        }
    }

    void addEndpointCall(EndpointCall call) {
        if (owner != null) {
            endpoints.addNewCall(replica, owner.getEpoch(), call);
        }
    }

    void updateOwner() {
        GroupStatus status = replica.getGroupStatus();
        long epoch = replica.getState().getPosition().term();
        if (status.leaderNode() != context.getConfig().node() || status.term() != epoch) {
            removeOwner();
        } else if (owner == null) {
            owner = new Owner(context, replica, epoch);
            replica.getReceiver().resetProposals();
            endpoints.resumeCalls(replica, epoch);
            LOGGER.info(
                    "Took ownership of shard={} in epoch={}: {}",
                    replica.getShard(),
                    epoch,
                    replica.getMachine().getStatistics().describeInheritedWork());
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
