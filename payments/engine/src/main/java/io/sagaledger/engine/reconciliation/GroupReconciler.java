package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.GroupWindow;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/** Tells a coordinator or a branch of the commits that it has lost and that its peer remembers, before their messages are repeated. */
public record GroupReconciler(MachineState state, IntConsumer messageRepeater, Runnable groupResumer) {
    /** Reported for a leg that has adopted the credit of a lost one. It is completed, but is no proof of a commit. */
    private static final TransferState ADOPTED_LEG_STATE = TransferState.HELD;

    /** Returns the start of the oldest open group, any of whose legs can have ended without a report. */
    long selectStartMillis() {
        return state.groups.listGroups().stream()
                .mapToLong(OpenGroup::startMillis)
                .min()
                .orElse(ChannelReconciler.END_OF_TIME);
    }

    /** Captures the commits in memory. The result adds those of a window of the history, on any thread. */
    Function<GroupWindow, GroupCommits> describeCommits(int peerShard) {
        List<GroupWindow.CommittedLeg> legs = new ArrayList<>();
        Set<TransferId> adoptedIds = state.groups.listBranches().stream()
                .flatMap(branch -> branch.listStatuses().stream())
                .filter(GroupMessage.LegStatus::isAdopted)
                .map(GroupMessage.LegStatus::id)
                .collect(Collectors.toSet());
        for (Branch branch : state.groups.listBranches()) {
            branch.listStatuses().stream()
                    .filter(status -> branch.getGroupId().shard() == peerShard
                            && (status.state() == TransferState.CREDITING || status.state() == TransferState.COMPLETED))
                    .forEach(status -> legs.add(new GroupWindow.CommittedLeg(
                            branch.group().withLegIndex(status.index()), status.id(), status.state())));
        }
        List<TransferId> groupIds = new ArrayList<>(state.groups.listGroups().stream()
                .filter(OpenGroup::isCommitted)
                .map(OpenGroup::id)
                .toList());
        boolean marksAdoptedLegs = state.context.getRules().defersAborts();
        return window -> {
            legs.addAll(window.getCompletedLegs());
            legs.replaceAll(leg -> adoptedIds.contains(leg.id())
                            || (marksAdoptedLegs && window.getAdoptedLegIds().contains(leg.id()))
                    ? new GroupWindow.CommittedLeg(leg.group(), leg.id(), ADOPTED_LEG_STATE)
                    : leg);
            groupIds.addAll(window.getCommittedGroupIds());
            return new GroupCommits(legs, groupIds);
        };
    }

    /** Captures the open groups and branches. The result drops the peer's commits of the groups that have ended here, on any thread. */
    BiFunction<GroupCommits, HistoryReader, GroupCommits> createFilter(long minEndMillis) {
        Set<TransferId> branchIds =
                state.groups.listBranches().stream().map(Branch::getGroupId).collect(Collectors.toSet());
        Map<TransferId, OpenGroup> groupsById =
                state.groups.listGroups().stream().collect(Collectors.toMap(OpenGroup::id, group -> group));
        return (commits, history) -> new GroupCommits(
                commits.legs().stream()
                        .filter(leg -> {
                            // A group cannot end before it has the report of this leg, so it is still open when the
                            // finding is applied.
                            OpenGroup group = groupsById.get(leg.group().groupId());
                            return group == null
                                    ? GroupRecord.findById(history, leg.group().groupId(), minEndMillis) == null
                                    : !group.isLegTerminal(leg.group().legIndex());
                        })
                        .toList(),
                commits.groupIds().stream().filter(branchIds::contains).toList());
    }

    void applyFindings(GroupCommits findings) {
        for (GroupWindow.CommittedLeg leg : findings.legs()) {
            OpenGroup group = state.groups.findGroup(leg.group().groupId());
            if (group == null) {
                SurvivingLegs.recordLeg(leg, state.losses, state.context.getTimeMillis());
            } else {
                // The group continues when the peer answers the repeated opening of its branch.
                state.groups.putGroup(group.withStatuses(List.of(toStatus(leg))));
            }
        }
        findings.groupIds().stream()
                .map(state.groups::findBranch)
                .filter(Objects::nonNull)
                .forEach(branch -> {
                    state.groups.putBranch(branch.withCommit());
                    new UnconfirmedLegs(state).confirmBranch(branch);
                });
    }

    private GroupMessage.LegStatus toStatus(GroupWindow.CommittedLeg leg) {
        boolean adopted = leg.state() == ADOPTED_LEG_STATE;
        var status = GroupMessage.LegStatus.ofSurvivor(
                leg.group().legIndex(), leg.id(), adopted ? TransferState.COMPLETED : leg.state());
        return adopted && state.context.getRules().defersAborts() ? status.toAdopted() : status;
    }

    void applyChannelReset(int peerShard) {
        messageRepeater.accept(peerShard);
    }
}
