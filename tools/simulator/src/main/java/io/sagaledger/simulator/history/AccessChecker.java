package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that a participant sees exactly the transfers that have reached it, and decides only its own. */
final class AccessChecker {
    private final FinalLedger ledger;
    private final Observations observations;
    private final WriteIndex writes;

    AccessChecker(FinalLedger ledger, Observations observations, WriteIndex writes) {
        this.ledger = ledger;
        this.observations = observations;
        this.writes = writes;
    }

    void checkAccess(Operation operation) {
        for (Response.Transfer transfer : operation.listTransfers()) {
            Invariant.VISIBILITY.checkCondition(
                    isVisible(transfer, operation.getPrincipal()), "%s reveals %s", operation, transfer);
        }
        if (operation.getRequest() instanceof Request.ForTransfer request
                && !(request instanceof GetTransferGroup)
                && operation.hasResult()) {
            checkAnswer(operation, ledger.getTransfer(request.id()));
        } else if (operation.getRequest() instanceof ListHolds request
                && operation.getResponse() instanceof Response.HoldPage page) {
            checkHoldPage(operation, request, page);
        }
    }

    private void checkAnswer(Operation operation, Response.Transfer transfer) {
        Principal principal = operation.getPrincipal();
        boolean permitted = writes.isPermitted(operation, transfer);
        if (operation.hasError(ErrorCode.TRANSFER_NOT_FOUND)) {
            Invariant.VISIBILITY.checkCondition(
                    !(operation.isWrite() || operation.isConfirmedRead())
                            || findVisibleTime(transfer, principal) > operation.getStartTime(),
                    "%s hides %s",
                    operation,
                    transfer);
        } else if (!operation.hasError(ErrorCode.UNAUTHORIZED)) {
            Invariant.VISIBILITY.checkCondition(
                    isVisible(transfer, principal), "%s reveals that %s exists", operation, transfer);
            boolean valid = operation.hasError(ErrorCode.INVALID_STATE)
                    ? mayHaveBeenUndecidable(operation, transfer)
                    : permitted != operation.hasError(ErrorCode.FORBIDDEN);
            Invariant.AUTHORIZATION.checkCondition(
                    valid, "%s is no valid answer for permitted=%s and %s", operation, permitted, transfer);
        }
        if (operation.getRequest() instanceof AcceptHold accept && operation.isSuccessful()) {
            Invariant.VALID_RESPONSE.checkCondition(
                    transfer.state() != TransferState.COMPLETED || capturesAmountOf(accept, transfer),
                    "%s accepts another amount than the captured one",
                    operation);
        }
    }

    private boolean mayHaveBeenUndecidable(Operation decision, Response.Transfer transfer) {
        if (decision.getRequest() instanceof VoidHold) {
            return !transfer.attributes().voidable() && writes.isPermitted(decision, transfer);
        }
        if (transfer.kind() == TransferKind.RECALL) {
            // A refund or a restriction can refuse any accept.
            return decision.getRequest() instanceof AcceptHold && writes.isPermitted(decision, transfer);
        }
        boolean anotherAmount = decision.getRequest() instanceof AcceptHold accept
                && Observations.hasStep(transfer, Step.Name.ACCEPT)
                && !capturesAmountOf(accept, transfer);
        return transfer.kind() != TransferKind.HOLD
                || observations.findFirstTime(transfer.id(), AccessChecker::hasReachedPayee) > decision.getStartTime()
                || (anotherAmount && writes.isPermitted(decision, transfer));
    }

    private static boolean capturesAmountOf(AcceptHold accept, Response.Transfer hold) {
        return hold.capturedAmount() == (accept.amount() == 0 ? hold.amount() : accept.amount());
    }

    private void checkHoldPage(Operation operation, ListHolds request, Response.HoldPage page) {
        Set<TransferId> listedIds = new HashSet<>();
        for (Response.Transfer hold : page.holds()) {
            Invariant.VALID_RESPONSE.checkCondition(
                    listedIds.add(hold.id()) && !hold.state().isTerminal() && matchesQuery(hold, request),
                    "%s wrongly lists %s",
                    operation,
                    hold);
        }
        if (!request.confirmed() || request.firstSlot() > 1 || page.nextCursor() != 0) {
            return;
        }
        for (Response.Transfer hold : ledger.getTransfers()) {
            if (Observations.isDecided(hold) && matchesQuery(hold, request)) {
                boolean openThroughout = findVisibleTime(hold, operation.getPrincipal()) < operation.getStartTime()
                        && writes.findFirstDecisionTime(hold) > operation.getEndTime();
                Invariant.VISIBILITY.checkCondition(
                        !openThroughout || listedIds.contains(hold.id()), "%s omits %s", operation, hold);
            }
        }
    }

    private static boolean matchesQuery(Response.Transfer transfer, ListHolds request) {
        return transfer.kind() == TransferKind.HOLD
                && transfer.id().shard() == request.shard()
                && List.of(0L, transfer.payer(), transfer.payee()).contains(request.account());
    }

    /** Returns when a response first proved that {@code principal} may see {@code transfer}. A credit shows in the payee's entries first. */
    private long findVisibleTime(Response.Transfer transfer, Principal principal) {
        long time = observations.findFirstTime(transfer.id(), view -> isVisible(view, principal));
        for (FinalLedger.Posting posting : ledger.getPostings(transfer.id())) {
            if (observations.actsFor(principal, posting.account())) {
                time = Math.min(
                        time,
                        observations.findEntryTime(
                                posting.account(), posting.entry().sequence()));
            }
        }
        return time;
    }

    private boolean isVisible(Response.Transfer transfer, Principal principal) {
        return observations.actsFor(principal, transfer.payer())
                || (observations.actsFor(principal, transfer.payee()) && hasReachedPayee(transfer));
    }

    private static boolean hasReachedPayee(Response.Transfer transfer) {
        return transfer.payer() == 0
                || transfer.kind() == TransferKind.RECALL
                || transfer.creditApprovalRequested()
                || Observations.hasStep(transfer, Step.Name.CREDIT)
                || Observations.hasStep(transfer, Step.Name.RESOLVE_PAYEE);
    }
}
