package io.sagaledger.engine.handler;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.LegTracker;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.state.MachineState;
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
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
        List<BranchCapture> branches;
        if (query instanceof GetAccounts(long[] accounts)) {
            branches = state.groups.listBranchesOf(accounts).stream()
                    .map(this::captureBranch)
                    .toList();
        } else {
            // Any other cut includes every coordinator, so it need not copy the groups that wait for a decision.
            branches = Stream.concat(
                            state.groups.listCommittedBranches().stream().map(this::captureBranch),
                            state.groups.listCommittedGroups().stream().flatMap(this::presumeBranches))
                    .toList();
        }
        return branches.isEmpty() ? part : wrapPart(part, branches);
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
        List<BranchCapture.Movement> movements = branch.sides().values().stream()
                .flatMap(GroupQueries::streamUnappliedMovements)
                .toList();
        return new BranchCapture(state.context.getShard(), branch.getGroupId(), branch.committed(), false, movements);
    }

    private Stream<BranchCapture> presumeBranches(OpenGroup group) {
        return group.legs().stream()
                .filter(leg -> !group.isLegTerminal(leg.index()))
                .flatMap(leg -> streamUnappliedMovements(
                        new Branch.Side(leg, group.legStatuses().get(leg.index()), true)))
                .collect(Collectors.groupingBy(
                        movement -> state.context.getSharding().getShard(movement.account())))
                .entrySet()
                .stream()
                .map(shard -> new BranchCapture(shard.getKey(), group.id(), true, true, shard.getValue()));
    }

    private static Stream<BranchCapture.Movement> streamUnappliedMovements(Branch.Side side) {
        GroupLeg leg = side.leg();
        GroupMessage.LegStatus status = side.status();
        Stream.Builder<BranchCapture.Movement> movements = Stream.builder();
        if (status != null && side.isDebitPending()) {
            movements.add(new BranchCapture.Movement(
                    leg.payer(),
                    leg.currency(),
                    false,
                    leg.amount(),
                    status.fee(),
                    leg.payerParticipantId(),
                    status.payeeParticipantId()));
        }
        if (side.creditPending()) {
            movements.add(new BranchCapture.Movement(
                    leg.payee(),
                    leg.currency(),
                    true,
                    leg.amount(),
                    0,
                    leg.payerParticipantId(),
                    Response.Transfer.UNKNOWN_PARTICIPANT));
        }
        return movements.build();
    }
}
