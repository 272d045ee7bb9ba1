package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Decides whether the history justifies a transfer's outcome, so that cancelling a saga that could complete is a violation. */
final class OutcomeCauses {
    private final History history;
    private final Set<Long> possiblyFrozenAccounts;
    /** By original transfer, the sum of the refunds that ever reserved a part of it. */
    private final Map<String, Long> reservedRefundAmounts = new HashMap<>();

    private final Map<Long, NavigableMap<Long, List<Entry>>> entriesByAccountAndTime = new HashMap<>();

    OutcomeCauses(History history) {
        this.history = history;
        possiblyFrozenAccounts = history.calls.stream()
                .filter(Call::mayHaveEffect)
                .map(Call::request)
                .filter(request -> request.body().path("status").asText().equals("frozen"))
                .map(Request::account)
                .collect(Collectors.toSet());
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
                history.streamDecisions(transfer, Operation.REJECT).findAny().isPresent();
            case "expired" -> transfer.steps().getLast().parseTimeMicros() >= transfer.parseDeadlineMicros();
            case "payee_not_found" -> !history.setup.listAccounts().contains(transfer.payee());
            case "currency_mismatch" ->
                !history.setup.getGroup(transfer.payer()).containsAccount(transfer.payee());
            // FencingCheck compares this step with the verdicts of its epoch.
            case "declined" -> transfer.findStep("approve").isPresent();
            case "payer_frozen" -> possiblyFrozenAccounts.contains(transfer.payer());
            case "insufficient_funds" -> mayHaveExceededBalance(transfer);
            case "refund_exceeds_captured" -> mayHaveExceededCapturedAmount(transfer);
            // The workload sets no limit and closes no account.
            default -> false;
        };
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
