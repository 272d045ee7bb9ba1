package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Decides whether the history justifies a transfer's outcome, so that cancelling a saga that could complete is a violation. */
final class OutcomeCauses {
    private final History history;
    private final List<Request> possibleFreezes;
    /** By original transfer, the sum of the refunds that ever reserved a part of it. */
    private final Map<String, Long> reservedRefundAmounts = new HashMap<>();

    private final Map<Long, NavigableMap<Long, List<Entry>>> entriesByAccountAndTime = new HashMap<>();

    OutcomeCauses(History history) {
        this.history = history;
        possibleFreezes = history.calls.stream()
                .filter(Call::mayHaveEffect)
                .map(Call::request)
                .filter(Request::isFreeze)
                .toList();
        for (Transfer transfer : history.finalTransfers.values()) {
            if (transfer.refundOf() != null && transfer.findStep("hold").isPresent()) {
                reservedRefundAmounts.merge(transfer.refundOf(), transfer.amount(), Long::sum);
            }
        }
    }

    boolean hasCause(Transfer transfer) {
        if (transfer.hasCompleted()) {
            return transfer.kind().equals("hold")
                    ? wasAcceptedInTime(transfer)
                    : transfer.capturedAmount() == transfer.amount();
        }
        return switch (String.valueOf(transfer.reason())) {
            case "rejected" ->
                history.streamDecisions(transfer, Operation.REJECT)
                        .anyMatch(reject ->
                                Objects.equals(reject.body().path("reason_code").textValue(), transfer.reasonCode()));
            case "voided" ->
                transfer.voidable()
                        && history.streamDecisions(transfer, Operation.VOID)
                                .findAny()
                                .isPresent();
            case "expired" -> transfer.steps().getLast().parseTimeMicros() >= transfer.parseDeadlineMicros();
            case "payee_not_found" -> transfer.payee() == history.setup.selectMissingPayee();
            case "payee_closed" -> transfer.payee() == history.setup.selectClosedPayee();
            case "currency_mismatch" ->
                transfer.payee() != history.setup.selectMissingPayee()
                        && !history.setup.getGroup(transfer.payer()).equals(history.setup.getGroup(transfer.payee()));
            // FencingCheck compares this step with the verdicts of its epoch.
            case "declined" -> transfer.findStep("approve").isPresent();
            case "payee_declined" -> transfer.findStep("payee_approve").isPresent();
            // GroupAtomicityCheck requires a cause among the other legs.
            case "group_failed" -> transfer.groupId() != null;
            case "payer_frozen" -> mayHaveBeenFrozen(transfer);
            case "limit_exceeded" ->
                transfer.isMetered()
                        && transfer.payer() == history.setup.selectLimitedAccount()
                        && transfer.amount() > Setup.PARTICIPANT_LIMIT;
            case "insufficient_funds" -> mayHaveExceededBalance(transfer);
            case "refund_exceeds_captured" -> mayHaveExceededCapturedAmount(transfer);
            // The workload closes no payer, and issues little money.
            default -> false;
        };
    }

    /** Any freeze refuses a new debit. Only the operator's ends a saga that holds money, and only while it is approving. */
    private boolean mayHaveBeenFrozen(Transfer transfer) {
        boolean debited = transfer.findStep("hold").isPresent();
        return !transfer.hasReachedPayee()
                && possibleFreezes.stream()
                        .anyMatch(freeze -> freeze.account() == transfer.payer()
                                && (!debited || freeze.caller() == Caller.OPERATOR));
    }

    private boolean wasAcceptedInTime(Transfer hold) {
        return hold.findStep("accept")
                        .filter(step -> step.parseTimeMicros() <= hold.parseDeadlineMicros())
                        .isPresent()
                && history.streamDecisions(hold, Operation.ACCEPT)
                        .anyMatch(request -> request.getAcceptedAmount(hold) == hold.capturedAmount());
    }

    /** A decline writes no entry, so it may precede or follow each entry that has its log time. */
    private boolean mayHaveExceededBalance(Transfer transfer) {
        long fee = history.setup.getGroup(transfer.payer()).computeFee(transfer, transfer.amount());
        long requiredBalance = transfer.amount() + fee;
        long timeMicros = transfer.steps().getLast().parseTimeMicros();
        NavigableMap<Long, List<Entry>> entries =
                entriesByAccountAndTime.computeIfAbsent(transfer.payer(), this::groupEntriesByTime);
        Map.Entry<Long, List<Entry>> earlier = entries.lowerEntry(timeMicros);
        return (earlier != null && earlier.getValue().getLast().balance() < requiredBalance)
                || entries.getOrDefault(timeMicros, List.of()).stream()
                        .anyMatch(entry -> entry.balance() < requiredBalance);
    }

    private NavigableMap<Long, List<Entry>> groupEntriesByTime(long account) {
        return history.getFinalEntries(account).values().stream()
                .collect(Collectors.groupingBy(entry -> Micros.parse(entry.time()), TreeMap::new, Collectors.toList()));
    }

    private boolean mayHaveExceededCapturedAmount(Transfer refund) {
        Transfer original = history.finalTransfers.get(refund.refundOf());
        return original != null
                && reservedRefundAmounts.getOrDefault(original.id(), 0L) + refund.amount() > original.capturedAmount();
    }
}
