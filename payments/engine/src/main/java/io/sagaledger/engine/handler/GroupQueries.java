package io.sagaledger.engine.handler;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.LegTracker;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.BranchCapture;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.group.AwaitGroupMovements;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads groups, and captures the branches for a consistent cut. It changes no replicated state. */
public record GroupQueries(MachineState state, HistoryAppender history) {
    private static final Response.Problem GROUP_NOT_FOUND = new Response.Problem(
            ErrorCode.TRANSFER_NOT_FOUND, "no transfer group with this id is visible to the caller");

    ApplyResult getGroup(Caller caller, GetTransferGroup request) {
        Principal principal = caller.principal();
        OpenGroup group = state.groups.findGroup(request.id());
        if (group == null) {
            GroupRecord recent = history.findRecentGroup(request.id());
            return recent != null
                    ? showIfVisible(recent, principal)
                    : new ApplyResult.Deferred(
                            reader -> showIfVisible(GroupRecord.findById(reader, request.id()), principal));
        }
        if (!principal.canAccess(group.participantId())) {
            return new ApplyResult.Ready(GROUP_NOT_FOUND);
        }
        if (!request.waitForOutcome() && group.outcome() == null && group.hasAllLegIds()) {
            return new ApplyResult.Ready(GroupCoordinator.getUndecidedStatus(group));
        }
        return new ApplyResult.Pending(
                request.id().sequence(),
                changed -> !request.waitForOutcome()
                                || ((Response.GroupStatus) changed).state().isTerminal()
                        ? changed
                        : null);
    }

    private static ApplyResult showIfVisible(@Nullable GroupRecord group, Principal principal) {
        return new ApplyResult.Ready(
                group != null && principal.canAccess(group.status().participantId())
                        ? group.status()
                        : GROUP_NOT_FOUND);
    }

    ApplyResult awaitMovements(Caller caller, AwaitGroupMovements request) {
        ArrayDeque<TransferId> remainingIds = new ArrayDeque<>(request.groupIds());
        return removeAppliedGroups(remainingIds)
                ? new ApplyResult.Ready(new Response.MovementsApplied())
                : new ApplyResult.Pending(
                        LegTracker.MOVEMENTS_WAIT_KEY, applied -> removeAppliedGroups(remainingIds) ? applied : null);
    }

    /** Removes the leading groups that have no unapplied movement, and returns whether none remains. */
    private boolean removeAppliedGroups(ArrayDeque<TransferId> groupIds) {
        for (; !groupIds.isEmpty(); groupIds.remove()) {
            Branch branch = state.groups.findBranch(groupIds.element());
            if (branch != null && branch.hasUnappliedMovements()) {
                return false;
            }
        }
        return true;
    }

    /** Adds the branches that can affect {@code query} to {@code part}, which this shard has captured for it. */
    public ApplyResult addBranches(CutRequest query, ApplyResult part) {
        List<Branch> branches = query instanceof GetAccounts(long[] accounts)
                ? state.groups.listBranchesOf(accounts)
                : state.groups.listBranches();
        return branches.isEmpty()
                ? part
                : wrapPart(part, branches.stream().map(this::captureBranch).toList());
    }

    private static ApplyResult wrapPart(ApplyResult part, List<BranchCapture> branches) {
        return switch (part) {
            case ApplyResult.Deferred deferred ->
                new ApplyResult.Deferred(reader -> wrapPart(deferred.task().apply(reader), branches));
            case ApplyResult.Ready(Response response)
            when !response.isProblem() -> new ApplyResult.Ready(new Response.WithBranches(response, branches));
            default -> part;
        };
    }

    private BranchCapture captureBranch(Branch branch) {
        List<BranchCapture.Movement> movements = new ArrayList<>();
        for (Branch.Side side : branch.sides().values()) {
            GroupLeg leg = side.leg();
            if (side.isDebitPending()) {
                movements.add(new BranchCapture.Movement(
                        leg.payer(),
                        leg.currency(),
                        false,
                        leg.amount(),
                        side.fee(),
                        leg.payerParticipantId(),
                        side.payeeParticipantId()));
            }
            // A cut that lacks the payee cannot contain the commit.
            Account payee = side.creditPending() ? state.ledger.findAccount(leg.payee()) : null;
            if (payee != null) {
                movements.add(new BranchCapture.Movement(
                        leg.payee(),
                        leg.currency(),
                        true,
                        leg.amount(),
                        0,
                        leg.payerParticipantId(),
                        payee.getParticipantId()));
            }
        }
        return new BranchCapture(state.context.getShard(), branch.getGroupId(), branch.committed(), movements);
    }
}
