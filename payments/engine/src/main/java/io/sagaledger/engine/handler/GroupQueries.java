package io.sagaledger.engine.handler;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.LegTracker;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.group.AwaitGroupMovements;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads groups, and waits for their movements. It changes no replicated state. */
record GroupQueries(MachineState state, HistoryAppender history) {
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
}
