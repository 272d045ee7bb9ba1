package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A read's {@code refunded_amount} has only completed refunds, and if it is confirmed, all whose completion a response had shown. */
final class RefundedAmountCheck implements Check {
    @Override
    public String getName() {
        return "Reads show the refunded amount";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        Map<String, List<Transfer>> refundsByOriginal = history.finalTransfers.values().stream()
                .filter(transfer -> transfer.refundOf() != null && transfer.hasCompleted())
                .collect(Collectors.groupingBy(refund -> String.valueOf(refund.refundOf())));
        for (Call call : history.recordedCalls) {
            Operation operation = call.request().operation();
            if (operation != Operation.GET_TRANSFER
                    && operation != Operation.FIND_TRANSFER
                    && operation != Operation.GET_TRANSFER_GROUP) {
                continue;
            }
            for (Transfer transfer : call.result().transfers()) {
                long minAmount = 0;
                long maxAmount = 0;
                for (Transfer refund : refundsByOriginal.getOrDefault(transfer.id(), List.of())) {
                    boolean acknowledged = history.findTerminalMicros(refund.id()) < call.startMicros();
                    minAmount += acknowledged && !call.request().allowsStaleResult() ? refund.amount() : 0;
                    maxAmount += refund.amount();
                }
                // Only a local read may lack the amount, if the payee's shard did not answer.
                Long amount = transfer.refundedAmount();
                violations.requireThat(
                        amount == null
                                ? call.request().allowsStaleResult() && !call.finalRead() && transfer.hasCompleted()
                                : amount >= minAmount && amount <= maxAmount,
                        "refunded_amount differs from the completed refunds",
                        call,
                        transfer,
                        minAmount,
                        maxAmount);
            }
        }
    }
}
