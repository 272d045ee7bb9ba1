package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.util.List;

/** P5: every audit and multi-account read sums correctly, and no balance is negative. */
final class ConservationCheck implements Check {
    @Override
    public String getName() {
        return "P5 money is conserved";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (Call call : history.calls) {
            call.result()
                    .accounts()
                    .forEach(account -> violations.requireThat(
                            account.balance() >= 0 && account.held() >= 0,
                            "balance or held is negative",
                            call,
                            account));
            call.result()
                    .entries()
                    .forEach(entry -> violations.requireThat(
                            entry.balance() >= 0 && entry.held() >= 0, "balance or held is negative", call, entry));
        }
        AccountGroup closedGroup = history.setup.closedGroup();
        for (Call call : history.listSuccesses(Operation.GET_ACCOUNTS)) {
            if (GroupAtomicityCheck.readsOnlyMirroredAccounts(history.setup, call)) {
                continue;
            }
            long sum = sumAccounts(List.of(call), closedGroup);
            violations.requireThat(
                    sum == closedGroup.sumOpeningBalances(),
                    "the sum at a cut differs from the opening balances",
                    call,
                    sum,
                    closedGroup);
        }

        for (AccountGroup group : history.setup.listGroups()) {
            List<Transfer> completed = history.finalTransfers.values().stream()
                    .filter(transfer -> transfer.hasCompleted()
                            && group.containsAccount(transfer.toScopedKey().account()))
                    .toList();
            checkAudits(history, group, completed, violations);
            long expected = group.sumOpeningBalances()
                    + completed.stream()
                            .mapToLong(transfer -> transfer.isFeeSweep()
                                    ? transfer.capturedAmount()
                                    : getIssuedAmount(transfer) - transfer.fee())
                            .sum();
            for (String site : history.setup.sites()) {
                long sum = sumAccounts(history.listFinalReads(site, Operation.GET_ACCOUNT), group);
                violations.requireThat(
                        sum == expected,
                        "the final balances differ from the issued money less unswept fees",
                        site,
                        sum,
                        expected);
            }
        }
    }

    /** An audit must count each deposit or withdrawal that ended before it, and may count a concurrent one. */
    private static void checkAudits(
            History history, AccountGroup group, List<Transfer> completed, Violations violations) {

        List<Transfer> issuances = completed.stream()
                .filter(transfer -> !transfer.hasTwoAccounts())
                .toList();
        for (Call audit : history.listSuccesses(Operation.AUDIT)) {
            long minimum = group.sumOpeningBalances();
            long maximum = minimum;
            for (Transfer transfer : issuances) {
                long amount = getIssuedAmount(transfer);
                if (history.findAcknowledgedMicros(transfer.id()) < audit.startMicros()) {
                    minimum += amount;
                    maximum += amount;
                } else if (history.wasAttemptedBy(transfer, audit.endMicros())) {
                    minimum += Math.min(amount, 0);
                    maximum += Math.max(amount, 0);
                }
            }
            Result.Totals totals =
                    audit.result().currencies().getOrDefault(group.currency(), new Result.Totals(0, 0, 0));
            violations.requireThat(
                    totals.issued() == totals.balances() + totals.openHolds(),
                    "issued differs from balances plus open_holds",
                    audit,
                    totals);
            violations.requireThat(
                    audit.finalRead() ? totals.openHolds() == 0 : totals.openHolds() >= 0,
                    "open_holds is negative, or not 0 in the final state",
                    audit,
                    totals);
            violations.requireThat(
                    totals.issued() >= minimum && totals.issued() <= maximum,
                    "issued is outside its bounds",
                    audit,
                    totals,
                    minimum,
                    maximum);
        }
    }

    private static long getIssuedAmount(Transfer transfer) {
        return switch (transfer.kind()) {
            case "deposit" -> transfer.amount();
            case "withdrawal" -> -transfer.amount();
            default -> 0;
        };
    }

    private static long sumAccounts(List<Call> reads, AccountGroup group) {
        return reads.stream()
                .flatMap(call -> call.result().accounts().stream())
                .filter(account -> group.containsAccount(account.id()))
                .mapToLong(account -> account.balance() + account.held())
                .sum();
    }
}
