package io.sagaledger.simulator.history;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.simulator.runtime.Invariant;

/** Checks that each transfer and its outcome follow from requests that were not refused, and from its deadline. */
final class OutcomeChecker {
    private final WriteIndex writes;

    OutcomeChecker(WriteIndex writes) {
        this.writes = writes;
    }

    void checkOutcome(Response.Transfer transfer) {
        Invariant.REFUSAL_HAS_NO_EFFECT.checkCondition(
                !writes.listCreations(transfer).isEmpty(), "every request for %s was refused", transfer);
        boolean consistent = transfer.state() == TransferState.COMPLETED
                ? transfer.reason() == null
                        && (awaitsAccept(transfer) || transfer.capturedAmount() == transfer.amount())
                : transfer.reason() != null && transfer.capturedAmount() == 0 && transfer.fee() == 0;
        Invariant.P2_ONE_OUTCOME.checkCondition(
                consistent, "%s is neither fully completed nor fully compensated", transfer);
        Invariant.REFUSAL_HAS_NO_EFFECT.checkCondition(
                hasRequiredDecision(transfer), "every request for the decision of %s was refused", transfer);
        transfer.steps().forEach(step -> checkDeadline(transfer, step));
    }

    private static boolean awaitsAccept(Response.Transfer transfer) {
        return transfer.kind() == TransferKind.HOLD || transfer.kind() == TransferKind.RECALL;
    }

    private boolean hasRequiredDecision(Response.Transfer transfer) {
        if (awaitsAccept(transfer) && transfer.state() == TransferState.COMPLETED) {
            return writes.containsDecision(transfer, new AcceptHold(transfer.id(), transfer.capturedAmount()))
                    || (transfer.capturedAmount() == transfer.amount()
                            && writes.containsDecision(transfer, new AcceptHold(transfer.id(), 0)));
        }
        if (transfer.reason() == Reason.VOIDED) {
            return transfer.attributes().voidable() && writes.containsDecision(transfer, new VoidHold(transfer.id()));
        }
        return transfer.reason() != Reason.REJECTED
                || writes.containsDecision(
                        transfer,
                        new RejectHold(transfer.id(), transfer.attributes().decisionReasonCode()));
    }

    private static void checkDeadline(Response.Transfer transfer, Step step) {
        boolean overdue = step.timeMillis() >= transfer.deadlineMillis();
        boolean valid = switch (step.name()) {
            case RESERVE_CAP, CLAIM, APPROVE, RESOLVE_PAYEE, PAYEE_APPROVE, ACCEPT -> !overdue;
            case RELEASE -> overdue || transfer.reason() != Reason.EXPIRED;
            case COMMIT -> !overdue || GroupChecker.getMembership(transfer).legIndex() > 0;
            case RECALL, HOLD, CHECK, COLLECT_FEES, CREDIT, SETTLE -> true;
        };
        Invariant.P4_HOLD_DEADLINE.checkCondition(
                valid, "%s is on the wrong side of the deadline of %s", step, transfer);
    }
}
