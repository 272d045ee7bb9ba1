package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Net positions sum to zero, count each completed payment exactly once, and are shown only to their bank and the operator. */
final class PositionCheck implements Check {
    /** One total of one bank in one currency, and the amounts that it must sum. */
    private record Total(
            Caller bank, String currency, ToLongFunction<Result.Position> column, MovementTotals movements) {}

    @Override
    public String getName() {
        return "Positions count each payment once";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (AccountGroup group : List.of(history.setup.closedGroup(), history.setup.openGroup())) {
            List<Total> totals = Stream.of(Caller.PLAIN_BANK, Caller.APPROVING_BANK)
                    .flatMap(bank -> streamTotals(history, group, bank))
                    .toList();
            for (Call read : history.listSuccesses(Operation.GET_POSITIONS)) {
                totals.forEach(total -> checkTotal(read, total, violations));
                long netSum = streamPositions(read, group.currency())
                        .mapToLong(position -> position.received() - position.sent())
                        .sum();
                violations.requireThat(
                        netSum == 0 || read.request().caller() != Caller.OPERATOR,
                        "the net positions do not sum to zero",
                        read,
                        netSum);
            }
        }
    }

    private static Stream<Total> streamTotals(History history, AccountGroup group, Caller bank) {
        Set<Long> accounts = Set.copyOf(group.listAccounts());
        Predicate<Transfer> payments = transfer -> transfer.hasTwoAccounts()
                && (accounts.contains(transfer.payer()) || accounts.contains(transfer.payee()));
        Predicate<Transfer> sent = payments.and(transfer -> Caller.getOwner(transfer.payer()) == bank);
        Predicate<Transfer> received = payments.and(transfer -> Caller.getOwner(transfer.payee()) == bank);
        return Stream.of(
                new Total(
                        bank,
                        group.currency(),
                        Result.Position::sent,
                        new MovementTotals(history, sent, Transfer::capturedAmount)),
                new Total(
                        bank,
                        group.currency(),
                        Result.Position::received,
                        new MovementTotals(history, received, Transfer::capturedAmount)),
                new Total(
                        bank,
                        group.currency(),
                        Result.Position::fees,
                        new MovementTotals(history, sent, Transfer::fee)));
    }

    private static void checkTotal(Call read, Total total, Violations violations) {
        long amount = streamPositions(read, total.currency())
                .filter(position -> position.bank() == total.bank())
                .mapToLong(total.column())
                .sum();
        Caller caller = read.request().caller();
        if (caller != Caller.OPERATOR && caller != total.bank()) {
            violations.requireThat(amount == 0, "a bank sees another bank's position", read);
            return;
        }
        // Every transfer has ended before a final read, even one that no response has shown yet.
        long minimum = total.movements().sumEnded(read.finalRead() ? Long.MAX_VALUE : read.startMicros());
        long maximum = total.movements().sumStarted(read.endMicros());
        violations.requireThat(
                amount >= minimum && amount <= maximum,
                "a position is outside its bounds",
                read,
                total.bank(),
                amount,
                minimum,
                maximum);
    }

    private static Stream<Result.Position> streamPositions(Call read, String currency) {
        return read.result().positions().stream()
                .filter(position -> position.currency().equals(currency));
    }
}
