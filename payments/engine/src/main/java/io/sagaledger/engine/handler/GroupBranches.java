package io.sagaledger.engine.handler;

import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.engine.reconciliation.DeferredAborts;
import io.sagaledger.engine.reconciliation.LostDebits;
import io.sagaledger.engine.reconciliation.UnconfirmedLegs;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs this shard's branches: starts a saga for each leg that it pays, and passes the coordinator's decision to those sagas. */
final class GroupBranches {
    private final MachineState state;
    private final SagaEngine engine;
    private final SagaStarter starter;
    private final UnconfirmedLegs unconfirmedLegs;

    GroupBranches(MachineState state, SagaEngine engine, SagaStarter starter) {
        this.state = state;
        this.engine = engine;
        this.starter = starter;
        unconfirmedLegs = new UnconfirmedLegs(state);
    }

    /** Returns the group's first leg after its first steps, or null if the branch does not start that. */
    Response.@Nullable Transfer openBranch(GroupMessage.OpenBranch request, boolean committed) {
        Branch existing = state.groups.findBranch(request.groupId());
        if (existing != null) {
            unconfirmedLegs.confirmBranch(existing);
            reportBranch(existing);
            return null;
        }
        SagaDetails details = SagaDetails.decode(request.details());
        GroupMembership group = Objects.requireNonNull(details.attributes().group());
        boolean retriesLostGroup = unconfirmedLegs.isRetry(group);
        if (retriesLostGroup) {
            closeEarlierBranches(group);
        }
        // A committed group ignores an abort request, and its coordinator's checkGroup has bounded its demand here.
        Reason refusal =
                committed || request.abortReason() != null ? request.abortReason() : abortWithoutCapacity(request);
        List<Branch.Side> sides = new ArrayList<>();
        BitSet committedLegIndexes = new BitSet();
        Response.Transfer firstLeg = null;
        for (GroupLeg leg : request.legs()) {
            if (!isOwnAccount(leg.payer())) {
                sides.add(Branch.Side.ofPayee(leg));
                continue;
            }
            LegStatus paidLeg = retriesLostGroup ? unconfirmedLegs.findPaidLeg(group.withLegIndex(leg.index())) : null;
            if (paidLeg != null) {
                sides.add(new Branch.Side(leg, paidLeg, false));
                continue;
            }
            Saga saga = starter.createLeg(leg, details, request.deadlineMillis());
            committedLegIndexes.set(leg.index(), LostDebits.hasCreditOfOwnGroup(saga, state));
            TransferId creditId = starter.runLeg(saga, refusal, committed);
            if (creditId != null) {
                // The group lists the leg as missing, until a later retry debits it under this id.
                sides.add(new Branch.Side(
                        leg, LegStatus.ofSurvivor(leg.index(), creditId, TransferState.COMPLETED), false));
                continue;
            }
            sides.add(Branch.Side.ofPayer(leg, saga, isOwnAccount(leg.payee())));
            firstLeg = leg.index() == 0 ? saga.toResponse() : firstLeg;
            if (saga.getReason() != null) {
                refusal = Reason.GROUP_FAILED;
            }
        }
        if (retriesLostGroup) {
            unconfirmedLegs.removeRetriedLegs(group);
        }
        if (state.context.getRules().defersAborts()) {
            sides.replaceAll(side -> committedLegIndexes.get(side.leg().index()) ? side : markAdoptedLeg(side));
        }
        Branch branch = Branch.create(group, request.participantId(), false, sides);
        // A branch that was refused as a whole takes no memory, because the refusal may be for lack of it.
        if (refusal == null || sides.stream().anyMatch(Branch.Side::isDebitPending)) {
            state.groups.putBranch(branch);
        }
        if (refusal == null) {
            new SuspensionBarrier(state).onBranchOpened(branch);
        }
        reportBranch(branch);
        return firstLeg;
    }

    /** A leg that is completed when its branch opens was credited in lost entries. */
    private static Branch.Side markAdoptedLeg(Branch.Side side) {
        LegStatus status = side.status();
        return status != null && status.state() == TransferState.COMPLETED
                ? new Branch.Side(side.leg(), status.toAdopted(), side.creditPending())
                : side;
    }

    /** The coordinator has started {@code retry} with an unused key, so it has lost every other group with that key. */
    private void closeEarlierBranches(GroupMembership retry) {
        state.groups.listBranches().stream()
                .map(Branch::getGroupId)
                .filter(id -> id.keyHash() == retry.groupId().keyHash())
                .toList()
                .forEach(this::closeBranch);
    }

    /** The coordinator has checked its own capacity before it accepted the request. */
    private @Nullable Reason abortWithoutCapacity(GroupMessage.OpenBranch request) {
        if (request.groupId().shard() == state.context.getShard()
                || request.legs().isEmpty()) {
            return null;
        }
        var principal = new Principal(request.participantId(), 0);
        if (checkCapacity(principal, request.participantId(), request.legs()) == null) {
            return null;
        }
        state.groupOutbox.sendToCoordinator(new GroupMessage.AbortRequest(
                request.groupId(), request.legs().getFirst().index(), Reason.CAPACITY_EXCEEDED));
        return Reason.CAPACITY_EXCEEDED;
    }

    Response.@Nullable Problem checkFirstLeg(CreateTransferGroup request) {
        return starter.checkFirstLeg(request);
    }

    /** Returns why this shard cannot store {@code legs} and start those that it pays, or null. */
    Response.@Nullable Problem checkCapacity(Principal principal, int participantId, List<GroupLeg> legs) {
        int paidLegCount = 0;
        IntArrayList payerParticipantIds = new IntArrayList();
        for (GroupLeg leg : legs) {
            if (isOwnAccount(leg.payer())) {
                paidLegCount++;
                if (!payerParticipantIds.contains(leg.payerParticipantId())) {
                    payerParticipantIds.add(leg.payerParticipantId());
                }
            }
        }
        Response.Problem problem = state.capacity.checkLegs(principal, participantId, paidLegCount);
        for (int index = 0; problem == null && index < payerParticipantIds.size(); index++) {
            problem = starter.checkCapacity(principal, payerParticipantIds.get(index));
        }
        return problem;
    }

    private boolean isOwnAccount(long account) {
        return state.context.getSharding().getShard(account) == state.context.getShard();
    }

    private void reportBranch(Branch branch) {
        state.groupOutbox.sendToCoordinator(new GroupMessage.BranchReport(branch.getGroupId(), branch.listStatuses()));
    }

    void applyDecision(GroupMessage.Decision decision) {
        Branch branch = state.groups.findBranch(decision.groupId());
        if (branch == null) {
            return;
        }
        // An abort can follow a commit only if the coordinator has lost that.
        Reason abortReason = branch.committed() ? null : decision.abortReason();
        if (abortReason == null) {
            state.groups.putBranch(branch.withCommit());
        }
        for (LegStatus status : branch.listStatuses()) {
            Saga saga = state.sagas.findById(status.id());
            if (saga == null) {
                continue;
            }
            boolean voted = saga.isWaitingFor(StepKind.AWAIT_DECISION);
            if (abortReason != null && (voted || saga.isBeforePivot())) {
                if (abortReason == Reason.GROUP_FAILED) {
                    new DeferredAborts(state).abortSaga(engine, saga, selectAbortReason(saga));
                } else {
                    // The branch closes, and the retry of its lost group starts the leg again.
                    engine.compensateSaga(saga, abortReason);
                }
            } else if (voted) {
                saga.setWindow(state.context
                        .getWindows()
                        .getSourceWindow(decision.groupId().shard()));
                engine.continueSaga(saga, StepResult.Progress.DONE);
            } else if (saga.isBeforePivot() && state.context.getRules().defersAborts()) {
                // The commit proves a lost vote, and so both approvals. A payee's endpoint expects its notice.
                saga.markApprovalRequested(ApprovalRole.PAYEE);
                engine.skipToStep(saga, Step.Name.CREDIT);
            }
        }
    }

    /** Returns the reason of {@code leg}, whose group has failed. */
    private Reason selectAbortReason(Saga leg) {
        Reason refusal = state.awaitedPeers.findLegRefusal(leg.getId());
        if (refusal != null) {
            return refusal;
        }
        return state.context.getTimeMillis() >= leg.getDeadlineMillis() ? Reason.EXPIRED : Reason.GROUP_FAILED;
    }

    /** Presumes the abort of legs that are still open, whose coordinator has lost their group. */
    void closeBranch(TransferId groupId) {
        applyDecision(new GroupMessage.Decision(groupId, Reason.LOST_IN_RECOVERY));
        Branch branch = state.groups.findBranch(groupId);
        if (branch != null) {
            unconfirmedLegs.removeUnpaidLegs(branch);
            state.legs.removeBranch(branch);
        }
    }

    /** A leg that has voted cannot end by itself, so this asks its coordinator, which may have committed already. */
    void abortVotedLegs(long payer, Reason reason) {
        for (Branch branch : state.groups.listUndecidedBranchesOf(payer)) {
            branch.sides().stream()
                    .filter(side -> side.leg().payer() == payer && side.isDebitPending())
                    .limit(1)
                    .forEach(side -> state.groupOutbox.sendToCoordinator(new GroupMessage.AbortRequest(
                            branch.getGroupId(), side.leg().index(), reason)));
        }
    }

    /** Precedes the report of {@code branch}, whose votes could commit its group. */
    private void repeatAbortRequests(Branch branch) {
        for (Branch.Side side : branch.sides()) {
            Account payer =
                    side.isDebitPending() ? state.ledger.getAccount(side.leg().payer()) : null;
            if (payer != null && payer.isLockedByOperator()) {
                state.groupOutbox.sendToCoordinator(new GroupMessage.AbortRequest(
                        branch.getGroupId(),
                        side.leg().index(),
                        payer.getStatus() == AccountStatus.CLOSED ? Reason.PAYER_CLOSED : Reason.PAYER_FROZEN));
            }
            Saga saga = side.status() == null
                    ? null
                    : state.sagas.findById(side.status().id());
            Reason refusal = saga == null ? null : state.awaitedPeers.findLegRefusal(saga.getId());
            if (saga != null && refusal != null) {
                state.legs.requestAbort(saga, refusal);
            } else if (saga != null
                    && saga.isBeforePivot()
                    && state.context.getTimeMillis() >= saga.getDeadlineMillis()) {
                state.legs.requestExpiry(saga);
            }
        }
        new SuspensionBarrier(state).onBranchOpened(branch);
    }

    /** Continues and reports again the branches that {@code peerShard} coordinates, after its channels were reset. */
    void resumeBranches(int peerShard) {
        state.groups.listBranches().stream()
                .filter(branch -> branch.getGroupId().shard() == peerShard)
                .forEach(branch -> {
                    if (!branch.committed() && state.context.getRules().defersAborts()) {
                        repeatAbortRequests(branch);
                    }
                    reportBranch(branch);
                    if (branch.committed()) {
                        applyDecision(new GroupMessage.Decision(branch.getGroupId(), null));
                    }
                });
    }
}
