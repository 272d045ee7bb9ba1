package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks authorization, responses, signatures, refund totals, and that a refused request has no effect. */
final class ApiContractCheck implements Check {
    @Override
    public String getName() {
        return "API rules hold";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (Call call : history.calls) {
            violations.requireThat(
                    call.needsRetry() || isStatusAllowed(history, call),
                    "unexpected status",
                    call,
                    call.request(),
                    call.result().error());
        }
        history.forEachObservation((call, transfer) -> {
            violations.requireThat(
                    isRequestedTransfer(call.request(), transfer),
                    "a response has another transfer than the requested one",
                    call,
                    call.request(),
                    transfer);
            violations.requireThat(
                    transfer.hasTerminated() || mayBeInFlight(call.request(), transfer),
                    "a response precedes the state for which its request waits",
                    call,
                    call.request(),
                    transfer);
        });
        for (Call call : history.listSuccesses(Operation.ACCEPT)) {
            for (Transfer hold : call.result().transfers()) {
                violations.requireThat(
                        !isAcceptOfAnotherAmount(call.request(), hold),
                        "an accept of another amount than the captured one succeeded",
                        call,
                        call.request(),
                        hold);
            }
        }
        checkApprovalCalls(history, violations);
        checkFinalTransfers(history, violations);
    }

    private static void checkApprovalCalls(History history, Violations violations) {
        Set<String> notifiedIds = history.approvalCalls.stream()
                .filter(call -> call.verdict().isEmpty())
                .map(ApprovalCall::transferId)
                .collect(Collectors.toSet());
        for (ApprovalCall call : history.approvalCalls) {
            Transfer transfer = history.finalTransfers.get(call.transferId());
            violations.requireThat(call.signatureValid(), "invalid signature", call);
            violations.requireThat(
                    transfer != null && !(call.type().equals("cancel") && transfer.hasCompleted()),
                    "an approval call names an unknown transfer or cancels a completed one",
                    call,
                    transfer);
            violations.requireThat(
                    !call.type().equals("credited") || (transfer != null && transfer.hasCompleted()),
                    "a credited notice names a transfer that did not complete",
                    call,
                    transfer);
            violations.requireThat(
                    !call.type().equals("approve_credit") || notifiedIds.contains(call.transferId()),
                    "the payee's participant was asked but not told the outcome",
                    call,
                    transfer);
        }
    }

    private static void checkFinalTransfers(History history, Violations violations) {
        // WorkloadCoverageCheck fails a run without such a call.
        boolean approvesCredits =
                history.approvalCalls.stream().anyMatch(call -> call.type().equals("approve_credit"));
        Map<String, Long> refundedAmounts = new HashMap<>();
        for (Transfer transfer : history.finalTransfers.values()) {
            violations.requireThat(
                    history.listAttempts(transfer.toScopedKey()).stream()
                            .anyMatch(call -> call.mayHaveEffect() && transfer.matchesRequest(call.request())),
                    "a transfer exists although every attempt was refused",
                    transfer);
            if (transfer.hasCompleted() && transfer.hasTwoAccounts()) {
                AccountGroup group = history.setup.getGroup(transfer.payer());
                violations.requireThat(
                        group.containsAccount(transfer.payee())
                                && transfer.fee() == group.computeFee(transfer, transfer.capturedAmount()),
                        "a transfer completed with an invalid payee or fee",
                        transfer);
                violations.requireThat(
                        Caller.getOwner(transfer.payer()) != Caller.APPROVING_BANK
                                || transfer.findStep("approve").isPresent(),
                        "a transfer completed without approval",
                        transfer);
                violations.requireThat(
                        (approvesCredits && transfer.needsPayeeApproval())
                                == transfer.findStep("payee_approve").isPresent(),
                        "a completed transfer lacks the payee's approval, or has one that nobody gives",
                        transfer);
                if (transfer.refundOf() != null) {
                    long refunded = refundedAmounts.merge(transfer.refundOf(), transfer.amount(), Long::sum);
                    Transfer original = history.finalTransfers.get(transfer.refundOf());
                    violations.requireThat(
                            original != null && refunded <= original.capturedAmount(),
                            "refunds exceed captured_amount",
                            refunded,
                            original);
                }
            }
        }
    }

    /** {@link IdempotencyCheck} compares the response to a creation with its request. */
    private static boolean isRequestedTransfer(Request request, Transfer transfer) {
        return switch (request.operation()) {
            case GET_TRANSFER, ACCEPT, REJECT, VOID, VERDICT -> transfer.id().equals(request.transferId());
            case FIND_TRANSFER -> transfer.toScopedKey().equals(request.toScopedKey());
            default -> true;
        };
    }

    private static boolean mayBeInFlight(Request request, Transfer transfer) {
        return switch (request.operation()) {
            case TRANSFER, TRANSFER_GROUP -> "accepted".equals(request.query().get("wait"));
            case LIST_EVENTS ->
                request.query().containsKey("include") && transfer.state().equals("held");
            case HOLD ->
                "accepted".equals(request.query().get("wait"))
                        || !transfer.state().equals("approving");
            case VERDICT, GET_TRANSFER, GET_TRANSFER_GROUP, FIND_TRANSFER, LIST_HOLDS -> true;
            default -> false;
        };
    }

    private static boolean isAcceptOfAnotherAmount(Request request, Transfer hold) {
        return request.operation() == Operation.ACCEPT
                && hold.hasCompleted()
                && request.getAcceptedAmount(hold) != hold.capturedAmount();
    }

    private static boolean isStatusAllowed(History history, Call call) {
        Request request = call.request();
        Transfer transfer = history.finalTransfers.get(request.transferId());
        if (request.operation().isCreation() && !request.hasPortableKey()) {
            return call.status() == 400;
        }
        if (!request.authorized()) {
            return switch (call.status()) {
                case 401, 403, 404 -> true;
                // Until its payee is confirmed, a transfer has no payee's participant to tell from the payer's.
                case 409 -> transfer != null && transfer.isVisibleTo(request.caller()) && !transfer.hasReachedPayee();
                default -> false;
            };
        }
        if (request.operation() == Operation.REFUND && transfer != null && transfer.refundOf() != null) {
            return call.status() == 409;
        }
        return switch (call.status()) {
            case 200 -> true;
            case 404 ->
                request.operation() == Operation.FIND_TRANSFER
                        || request.operation() == Operation.GET_TRANSFER
                        || request.allowsStaleResult();
            case 409 ->
                request.operation() == Operation.VERDICT
                        || (request.operation() == Operation.VOID && transfer != null && !transfer.voidable())
                        || (transfer != null && isAcceptOfAnotherAmount(request, transfer));
            case 422 -> request.operation().isCreation();
            default -> false;
        };
    }
}
