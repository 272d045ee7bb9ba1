package io.sagaledger.engine.handler;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.LegTracker;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayDeque;

/**
 * Delays the response to the operator's freeze or closure until the groups that the account pays in are decided. Their coordinators can
 * commit until the abort request reaches them. It changes no replicated state.
 */
record FreezeBarrier(MachineState state) {
    /** Returns {@code response} to the applied {@code update}, at once or after the decisions. */
    ApplyResult awaitDecisions(Principal principal, UpdateAccount update, Response response) {
        ArrayDeque<TransferId> groupIds = listUndecidedGroups(principal, update);
        return groupIds.isEmpty()
                ? new ApplyResult.Ready(response)
                : new ApplyResult.Pending(
                        LegTracker.getDecisionsWaitKey(update.account()),
                        _ -> removeDecidedGroups(groupIds, update.account()) ? response : null);
    }

    /** Returns whether the response to a retry of {@code write} must wait. */
    boolean isBlocked(Principal principal, Request write) {
        return write instanceof UpdateAccount update
                && !listUndecidedGroups(principal, update).isEmpty();
    }

    private ArrayDeque<TransferId> listUndecidedGroups(Principal principal, UpdateAccount update) {
        ArrayDeque<TransferId> groupIds = new ArrayDeque<>(0);
        if (principal.isOperator()
                && update.status() != null
                && update.status() != AccountStatus.OPEN
                && state.ledger.getAccount(update.account()).isLockedByOperator()) {
            for (Branch branch : state.groups.listUndecidedBranchesOf(update.account())) {
                // This shard decides its own groups in the command that applies the update.
                if (branch.getGroupId().shard() != state.context.getShard()
                        && branch.hasUndecidedDebit(update.account())) {
                    groupIds.add(branch.getGroupId());
                }
            }
        }
        return groupIds;
    }

    /** Removes the leading groups that are decided, and returns whether none remains. */
    private boolean removeDecidedGroups(ArrayDeque<TransferId> groupIds, long payer) {
        for (; !groupIds.isEmpty(); groupIds.remove()) {
            Branch branch = state.groups.findBranch(groupIds.element());
            if (branch != null && branch.hasUndecidedDebit(payer)) {
                return false;
            }
        }
        return true;
    }
}
