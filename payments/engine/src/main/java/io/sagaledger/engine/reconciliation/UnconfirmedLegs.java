package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.history.GroupWindow;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The legs that this shard pays for a coordinator that may have lost their group. Such a leg can pass its commit after the coordinator has collected
 * the {@link SurvivingLegs}, so the retry's branch adopts it here. A record ends once its leg cannot be paid, or its coordinator shows that it has the group.
 *
 * <p>A record has the id of its leg with the shard of the coordinator, which keeps it apart from the losses of the leg itself.
 */
public record UnconfirmedLegs(MachineState state) {
    /** Runs before the first findings from {@code coordinatorShard}, and so before anything that confirms a group. */
    void recordLegs(int coordinatorShard) {
        for (Branch branch : state.groups.listBranches()) {
            if (branch.getGroupId().shard() == coordinatorShard) {
                branch.listStatuses()
                        .forEach(leg -> SurvivingLegs.recordLeg(
                                new GroupWindow.CommittedLeg(branch.group(), toRecordId(branch, leg), leg.state()),
                                state.losses,
                                state.context.getTimeMillis()));
            }
        }
    }

    /** Forgets the legs of {@code branch}, whose coordinator has its group. */
    public void confirmBranch(Branch branch) {
        removeRecords(branch, _ -> true);
    }

    /** Forgets the legs of {@code branch} that have not passed the commit when it closes. */
    public void removeUnpaidLegs(Branch branch) {
        removeRecords(branch, leg -> leg.state() != TransferState.CREDITING && leg.state() != TransferState.COMPLETED);
    }

    private void removeRecords(Branch branch, Predicate<LegStatus> filter) {
        if (mayHaveRecords(branch.group())) {
            branch.listStatuses().stream()
                    .filter(filter)
                    .map(leg -> state.losses.findLoss(toRecordId(branch, leg), false))
                    .filter(Objects::nonNull)
                    .forEach(state.losses::removeLoss);
        }
    }

    /** Returns whether {@code group} repeats a lost one. */
    public boolean isRetry(GroupMembership group) {
        return mayHaveRecords(group) && !listRecords(group).isEmpty();
    }

    /** Returns the status of the leg of a lost group that replaces {@code leg} of its retry, or null. The lost group's branch must be closed. */
    public @Nullable LegStatus findPaidLeg(GroupMembership leg) {
        return streamRecords(leg)
                .map(record -> record.transfer().id())
                .min(Comparator.comparingLong(TransferId::sequence))
                .map(id -> LegStatus.ofSurvivor(
                        leg.legIndex(),
                        new TransferId(state.context.getShard(), id.sequence(), id.keyHash()),
                        TransferState.COMPLETED))
                .orElse(null);
    }

    /** Also forgets the legs that the coordinator has adopted itself, because the key can start a new group once it has expired. */
    public void removeRetriedLegs(GroupMembership group) {
        listRecords(group).forEach(state.losses::removeLoss);
    }

    private boolean mayHaveRecords(GroupMembership group) {
        return !state.losses.isEmpty()
                && state.context.getRules().recordsUnconfirmedLegs()
                && group.groupId().shard() != state.context.getShard();
    }

    private List<Loss> listRecords(GroupMembership group) {
        return IntStream.range(0, CreateTransferGroup.MAX_LEG_COUNT)
                .mapToObj(group::withLegIndex)
                .flatMap(this::streamRecords)
                .toList();
    }

    private Stream<Loss> streamRecords(GroupMembership leg) {
        return state.losses.listByKeyHash(leg.getLegKeyHash()).stream()
                .filter(loss -> loss.state() == Loss.State.SURVIVING_LEG && loss.stateValue() == leg.legsHash());
    }

    private static TransferId toRecordId(Branch branch, LegStatus leg) {
        return new TransferId(
                branch.getGroupId().shard(), leg.id().sequence(), leg.id().keyHash());
    }
}
