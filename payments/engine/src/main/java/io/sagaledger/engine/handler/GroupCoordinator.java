package io.sagaledger.engine.handler;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.group.LegStatuses;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.engine.reconciliation.DeferredAborts;
import io.sagaledger.engine.reconciliation.SurvivingLegs;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.replica.machine.Effect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the groups whose first payer is on this shard. It commits a group once every branch is open and every leg has voted, and ends
 * it once every leg has ended. The timer of the first leg is the group's.
 */
final class GroupCoordinator {
    private static final int NO_LEG = Response.GroupStatus.NO_LEG;

    private final MachineState state;
    private final MachineContext context;
    private final HistoryAppender history;

    GroupCoordinator(MachineState state, HistoryAppender history) {
        this.state = state;
        this.context = state.context;
        this.history = history;
    }

    OpenGroup createGroup(CreateTransferGroup request, PackedKey key, int participantId) {
        TransferId id = state.sagas.allocateId(request.account(), key);
        TransferAttributes attributes = TransferAttributes.of(request.metadata(), false)
                .withGroup(new GroupMembership(id, 0, request.hashLegs()));
        var group = new OpenGroup(
                id,
                participantId,
                context.getTimeMillis(),
                context.getTimeMillis() + request.timeoutMillis(),
                new SagaDetails(key, request.reference(), null, attributes).encode(),
                request.legs(),
                new LegStatuses(request.legs().size()),
                OpenGroup.listShards(request.legs(), context.getSharding()),
                null);
        group = SurvivingLegs.adoptLegs(group, state.losses, context.getRules());
        state.groups.putGroup(group);
        return group;
    }

    /** Follows the local branch, so that a group which has failed there holds nothing elsewhere. */
    void openRemoteBranches(TransferId id) {
        OpenGroup group = state.groups.findGroup(id);
        if (group != null) {
            BitSet shards = group.unopenedShards();
            IntObjectHashMap<List<GroupLeg>> legsByShard = listOpenLegsByShard(group);
            for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
                openBranch(group, shard, describeBranch(group, legsByShard.getOrDefault(shard, List.of())));
            }
        }
    }

    /** Returns the legs that have not ended, by the shards of their payers and payees. */
    private IntObjectHashMap<List<GroupLeg>> listOpenLegsByShard(OpenGroup group) {
        IntObjectHashMap<List<GroupLeg>> legsByShard = new IntObjectHashMap<>();
        for (GroupLeg leg : group.legs()) {
            if (!group.isLegTerminal(leg.index())) {
                int payerShard = context.getSharding().getShard(leg.payer());
                int payeeShard = context.getSharding().getShard(leg.payee());
                addLeg(leg, payerShard, legsByShard);
                if (payeeShard != payerShard) {
                    addLeg(leg, payeeShard, legsByShard);
                }
            }
        }
        return legsByShard;
    }

    private static void addLeg(GroupLeg leg, int shard, IntObjectHashMap<List<GroupLeg>> legsByShard) {
        List<GroupLeg> legs = legsByShard.get(shard);
        if (legs == null) {
            legs = new ArrayList<>();
            legsByShard.put(shard, legs);
        }
        legs.add(leg);
    }

    private void openBranch(OpenGroup group, int shard, GroupMessage.OpenBranch request) {
        boolean reportsCommit = group.isCommitted() && context.getRules().paysRestrictedCommittedLegs();
        state.groupOutbox.sendMessage(shard, reportsCommit ? new GroupMessage.OpenCommittedBranch(request) : request);
    }

    GroupMessage.OpenBranch describeBranch(OpenGroup group, int shard) {
        return describeBranch(group, listOpenLegsByShard(group).getOrDefault(shard, List.of()));
    }

    private GroupMessage.OpenBranch describeBranch(OpenGroup group, List<GroupLeg> legs) {
        // The branch of a committed group is opened again only if it was lost, and its legs then need a new timeout.
        long deadlineMillis =
                group.deadlineMillis() + (group.isCommitted() ? context.getTimeMillis() - group.startMillis() : 0);
        OpenGroup.Outcome outcome = group.outcome();
        return new GroupMessage.OpenBranch(
                group.id(),
                group.participantId(),
                deadlineMillis,
                group.details(),
                outcome == null ? null : outcome.getLegReason(),
                legs);
    }

    void applyReport(int sourceShard, GroupMessage.BranchReport report) {
        OpenGroup previous = state.groups.findGroup(report.groupId());
        if (previous == null) {
            state.groupOutbox.sendMessage(sourceShard, new GroupMessage.CloseBranch(report.groupId()));
            return;
        }
        OpenGroup group = previous.withStatuses(report.legs()).withOpenedShard(sourceShard);
        state.groups.putGroup(group);
        if (group.outcome() == null) {
            group = decideGroup(group, findOutcome(previous, group, report.legs()));
        }
        endGroupIfComplete(group);
        if (group.outcome() == null && group.hasAllLegIds() && !previous.hasAllLegIds()) {
            notifyWaiters(getUndecidedStatus(group));
        }
    }

    /** Decides the groups whose lost commit a peer has reported, or whose outcome has waited for that peer. */
    void resumeGroups() {
        state.groups.listGroups().forEach(this::resumeGroup);
    }

    private void resumeGroup(OpenGroup group) {
        if (group.outcome() == null) {
            endGroupIfComplete(decideGroup(group, findOutcome(group, group, List.of())));
        }
    }

    private void endGroupIfComplete(OpenGroup group) {
        if (group.outcome() != null && !group.legStatuses().hasOpenLeg()) {
            endGroup(group, group.outcome());
        }
    }

    static Response.GroupStatus getUndecidedStatus(OpenGroup group) {
        return group.toStatus(TransferState.APPROVING, OpenGroup.Outcome.COMMIT);
    }

    private OpenGroup.@Nullable Outcome findOutcome(OpenGroup previous, OpenGroup group, List<LegStatus> reportedLegs) {
        for (LegStatus leg : reportedLegs) {
            if (leg.reason() == Reason.EXPIRED && context.getRules().namesFirstUnreadyLeg()) {
                return new OpenGroup.Outcome(Reason.EXPIRED, findFirstUnreadyLeg(previous, group, leg.index()));
            }
            if (leg.reason() != null) {
                int approvingIndex = group.findLegIndex(legState -> legState == TransferState.APPROVING);
                // The first leg also expires while it waits for a slower one.
                boolean waited = leg.reason() == Reason.EXPIRED && leg.index() == 0 && approvingIndex != NO_LEG;
                return new OpenGroup.Outcome(leg.reason(), waited ? approvingIndex : leg.index());
            }
        }
        if (group.legStatuses().hasApprovingLeg() || !group.unopenedShards().isEmpty()) {
            return null;
        }
        return context.getTimeMillis() < group.deadlineMillis()
                        || group.findLegIndex(legState -> legState != TransferState.HELD) != NO_LEG
                ? OpenGroup.Outcome.COMMIT
                : new OpenGroup.Outcome(
                        Reason.EXPIRED,
                        reportedLegs.isEmpty() ? 0 : reportedLegs.getFirst().index());
    }

    /** The legs' timers fire in any order, and that of the first leg also fires while it is ready and waits for a slower one. */
    private static int findFirstUnreadyLeg(OpenGroup previous, OpenGroup group, int expiredIndex) {
        return IntStream.range(0, group.legs().size())
                .filter(index -> previous.getLegState(index) != TransferState.HELD
                        && group.getLegState(index) != TransferState.HELD)
                .findFirst()
                .orElse(expiredIndex);
    }

    void applyAbortRequest(GroupMessage.AbortRequest request) {
        OpenGroup group = state.groups.findGroup(request.groupId());
        if (group != null && group.outcome() == null) {
            int legIndex = request.reason() == Reason.EXPIRED
                    ? findFirstUnreadyLeg(group, group, request.legIndex())
                    : request.legIndex();
            decideGroup(group, new OpenGroup.Outcome(request.reason(), legIndex));
        }
    }

    void applyReconciliationReply(int sourceShard, GroupMessage.ReconciliationReply reply) {
        OpenGroup group = state.groups.findGroup(reply.groupId());
        if (group != null && reply.generation() == state.awaitedPeers.getGeneration()) {
            state.awaitedPeers.removeQuery(group.id(), sourceShard);
            resumeGroup(group);
        }
    }

    /** Returns {@code undecided} if it gets no outcome yet. */
    private OpenGroup decideGroup(OpenGroup undecided, OpenGroup.@Nullable Outcome proposed) {
        OpenGroup.Outcome outcome = new DeferredAborts(state).selectOutcome(undecided, proposed);
        if (outcome == null) {
            return undecided;
        }
        state.awaitedPeers.removeGroup(undecided.id());
        OpenGroup group = undecided.withOutcome(outcome);
        state.groups.putGroup(group);
        var decision = new GroupMessage.Decision(group.id(), outcome.getLegReason());
        BitSet notifiedShards = new BitSet();
        for (GroupLeg leg : group.legs()) {
            int shard = context.getSharding().getShard(leg.payer());
            if (!notifiedShards.get(shard) && !group.isLegTerminal(leg.index())) {
                notifiedShards.set(shard);
                state.groupOutbox.sendMessage(shard, decision);
            }
        }
        return group;
    }

    private void endGroup(OpenGroup group, OpenGroup.Outcome outcome) {
        int compensatedIndex = group.findLegIndex(legState -> legState == TransferState.COMPENSATED);
        Response.GroupStatus status;
        if (compensatedIndex == NO_LEG) {
            status = group.toStatus(TransferState.COMPLETED, OpenGroup.Outcome.COMMIT);
        } else if (group.isCommitted()
                || group.findLegIndex(legState -> legState == TransferState.COMPLETED) != NO_LEG) {
            status = group.toStatus(
                    TransferState.COMPENSATED, new OpenGroup.Outcome(Reason.LOST_IN_RECOVERY, compensatedIndex));
        } else {
            status = group.toStatus(TransferState.COMPENSATED, outcome);
        }
        history.appendGroup(new GroupRecord(status, group.isCommitted(), context.getTimeMillis()));
        state.groups.removeGroup(group);
        state.groups.recordDuration(group, state.getKeyCutoffMillis());
        var close = new GroupMessage.CloseBranch(group.id());
        BitSet shards = OpenGroup.listShards(group.legs(), context.getSharding());
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            state.groupOutbox.sendMessage(shard, close);
        }
        notifyWaiters(status);
    }

    private void notifyWaiters(Response.GroupStatus status) {
        context.emitEffect(new Effect.NotifyWaiter(status.id().sequence(), () -> status));
    }

    /** Sends again what the open groups have sent to {@code peerShard}, after its channels were reset. */
    void repeatMessages(int peerShard) {
        for (OpenGroup stored : state.groups.listGroups()) {
            if (OpenGroup.listShards(stored.legs(), context.getSharding()).get(peerShard)) {
                OpenGroup group = SurvivingLegs.adoptLegs(stored, state.losses, context.getRules());
                if (group.outcome() == null && context.getRules().defersAborts()) {
                    // A lost entry can have aborted the legs whose votes the group has.
                    group = group.withUnopenedShard(peerShard);
                }
                state.groups.putGroup(group);
                openBranch(group, peerShard, describeBranch(group, peerShard));
                if (state.awaitedPeers.containsQuery(group.id(), peerShard)) {
                    new DeferredAborts(state).sendQuery(group, peerShard);
                }
                if (group.outcome() != null) {
                    state.groupOutbox.sendMessage(
                            peerShard,
                            new GroupMessage.Decision(
                                    group.id(), group.outcome().getLegReason()));
                }
            }
        }
    }
}
