package io.sagaledger.engine.group;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Effect;
import java.util.List;
import java.util.Objects;

/** Records in the branches what the sagas of legs do, and reports it to their coordinators. */
public record LegTracker(MachineContext context, GroupTable table, GroupOutbox outbox, AwaitedPeers awaitedPeers) {
    /** The key on which reads wait for branches to apply their movements. Sagas and settings use keys far from it. */
    public static final long MOVEMENTS_WAIT_KEY = Long.MAX_VALUE;

    /** Returns the key on which a freeze of {@code payer} waits for the decisions of its legs. */
    public static long getDecisionsWaitKey(long payer) {
        return MOVEMENTS_WAIT_KEY - payer;
    }

    private static GroupMembership getMembership(TransferRecord leg) {
        return Objects.requireNonNull(leg.getDetails().attributes().group());
    }

    public long getGroupNumber(TransferRecord leg) {
        return table.getGroupNumber(getMembership(leg).groupId());
    }

    public boolean isCommitted(TransferRecord leg) {
        Branch branch = table.findBranch(getMembership(leg).groupId());
        return branch != null && branch.committed();
    }

    /** Returns whether {@code saga} is a leg that can have voted in entries which a forced recovery has lost. Only its coordinator may then expire it. */
    public boolean mayHaveVoted(TransferRecord saga) {
        long generation = awaitedPeers.getGeneration();
        GroupMembership group =
                generation == 0 ? null : saga.getDetails().attributes().group();
        if (group == null) {
            return false;
        }
        // A lost branch starts its legs again with new ids, so only the deadline shows that its group is older.
        return saga.getSequence() <= generation * MachineContext.SEQUENCES_PER_MILLISECOND
                || (group.groupId().shard() != context.getShard()
                        && saga.getDeadlineMillis()
                                <= generation + CreateTransfer.MAX_TIMEOUT_MILLIS + CreditWindow.TIME_MARGIN_MILLIS);
    }

    /** Asks the coordinator of the overdue {@code leg} to abort its group. */
    public void requestExpiry(TransferRecord leg) {
        requestAbort(leg, Reason.EXPIRED);
    }

    /** Like {@link #requestAbort}, and makes {@code refusal} the reason of {@code leg} if its group is aborted. */
    public void deferRefusal(TransferRecord leg, Reason refusal) {
        awaitedPeers.deferLegRefusal(leg.getId(), refusal);
        requestAbort(leg, refusal);
    }

    /** Asks the coordinator of {@code leg} to abort its group with {@code reason}. A committed group ignores the request. */
    public void requestAbort(TransferRecord leg, Reason reason) {
        GroupMembership group = getMembership(leg);
        outbox.sendToCoordinator(new GroupMessage.AbortRequest(group.groupId(), group.legIndex(), reason));
    }

    /** Does nothing in a leg's first commit, after which its branch is stored and reported whole. */
    public void recordState(TransferRecord leg) {
        if (leg.getState().isTerminal()) {
            awaitedPeers.removeLegRefusal(leg.getSequence());
        }
        GroupMembership group = getMembership(leg);
        Branch branch = table.findBranch(group.groupId());
        Branch.Side side = branch == null ? null : branch.findSide(group.legIndex());
        if (branch == null || side == null) {
            return;
        }
        Branch.Side changed = Branch.Side.ofPayer(side.leg(), leg, side.creditPending());
        storeBranch(branch.withSide(changed));
        if (branch.committed() || leg.getState().isTerminal()) {
            notifyWaiters(getDecisionsWaitKey(side.leg().payer()));
        }
        if (leg.getState() == TransferState.HELD || leg.getState().isTerminal()) {
            outbox.sendToCoordinator(
                    new GroupMessage.BranchReport(group.groupId(), List.of(Objects.requireNonNull(changed.status()))));
        }
    }

    /**
     * Returns whether a credit from {@code payerShard} to this shard stores its {@code groupNumber}. It can be the only proof of the commit
     * of a group that its coordinator still has, unless two of the three shards are the same and so lose their entries together.
     */
    public boolean storesGroupNumber(long groupNumber, int payerShard) {
        int coordinatorShard = table.getCoordinatorShard(groupNumber);
        return context.getRules().storesGroupNumbers()
                && payerShard != context.getShard()
                && payerShard != coordinatorShard
                && coordinatorShard != context.getShard();
    }

    /** Runs on the payee's shard. Only a forced recovery can have removed the branch. */
    public void recordCredit(long groupNumber, long legKeyHash) {
        Branch branch = table.findBranch(groupNumber);
        if (branch == null) {
            return;
        }
        for (Branch.Side side : branch.sides()) {
            if (branch.group().withLegIndex(side.leg().index()).getLegKeyHash() == legKeyHash) {
                storeBranch(branch.withCommit().withSide(side.withCredit()));
                return;
            }
        }
    }

    private void storeBranch(Branch branch) {
        table.putBranch(branch);
        if (branch.committed() && !branch.hasUnappliedMovements()) {
            notifyWaiters(MOVEMENTS_WAIT_KEY);
        }
    }

    public void removeBranch(Branch branch) {
        table.removeBranch(branch);
        if (branch.hasUnappliedMovements()) {
            notifyWaiters(MOVEMENTS_WAIT_KEY);
        }
    }

    private void notifyWaiters(long waitKey) {
        context.emitEffect(new Effect.NotifyWaiter(waitKey, Response.MovementsApplied::new));
    }
}
