package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayList;
import java.util.List;

/**
 * After a forced recovery, defers a coordinator's messages about the legs whose payees' shards have not reported, or are reconciling. The credit of such a leg can have
 * survived, so the leg must not be refused, and its coordinator must not abort.
 */
public record DeferredMessages(MachineState state) {
    /** Stores {@code message} if it must wait for a peer, and returns whether it did. */
    public boolean tryDeferMessage(GroupMessage message) {
        if (!needsFindings(message)) {
            return false;
        }
        state.awaitedPeers.deferMessage(message);
        return true;
    }

    private boolean needsFindings(GroupMessage message) {
        if (message instanceof GroupMessage.OpenCommittedBranch(GroupMessage.OpenBranch request)) {
            return needsFindings(request);
        }
        Branch branch = state.groups.findBranch(message.groupId());
        if (branch != null) {
            return message instanceof GroupMessage.ReconciliationQuery
                    && branch.sides().stream().anyMatch(side -> side.isDebitPending() && awaitsPayeeShard(side.leg()));
        }
        return state.awaitedPeers.containsMessages(message.groupId())
                || (message instanceof GroupMessage.OpenBranch request
                        && request.legs().stream().anyMatch(this::awaitsPayeeShard));
    }

    private boolean awaitsPayeeShard(GroupLeg leg) {
        Sharding sharding = state.context.getSharding();
        return (sharding.getShard(leg.payer()) == state.context.getShard()
                        && state.awaitedPeers.containsPeer(sharding.getShard(leg.payee())))
                || LostDebits.mayRetryReconcilingLoss(leg, state);
    }

    /** Removes and returns all deferred messages. No leg of a committed group is overdue before the commit that follows its opening. */
    public List<GroupMessage> removeMessages() {
        List<GroupMessage> removed = new ArrayList<>();
        for (List<GroupMessage> messages : state.awaitedPeers.removeMessages()) {
            boolean committed = messages.contains(
                    new GroupMessage.Decision(messages.getFirst().groupId(), null));
            for (GroupMessage message : messages) {
                removed.add(
                        switch (message) {
                            case GroupMessage.OpenBranch request when committed -> extendDeadline(request);
                            case GroupMessage.OpenCommittedBranch(GroupMessage.OpenBranch request) ->
                                new GroupMessage.OpenCommittedBranch(extendDeadline(request));
                            default -> message;
                        });
            }
        }
        return removed;
    }

    private GroupMessage.OpenBranch extendDeadline(GroupMessage.OpenBranch request) {
        return new GroupMessage.OpenBranch(
                request.groupId(),
                request.participantId(),
                Math.max(request.deadlineMillis(), state.context.getTimeMillis() + 1),
                request.details(),
                request.abortReason(),
                request.legs());
    }
}
