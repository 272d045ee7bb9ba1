package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Sweeps collect, and reads of the accrued fees count, each charged fee exactly once. Only the open group has fees. */
final class FeeCheck implements Check {
    /** An amount that took effect between two times. */
    record Movement(long amount, long startMicros, long endMicros) {}

    @Override
    public String getName() {
        return "Fees are accrued and swept once";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        List<Movement> charges = listMovements(history, transfer -> transfer.fee() > 0, Transfer::fee);
        List<Movement> sweeps = listMovements(history, Transfer::isFeeSweep, Transfer::capturedAmount);
        for (Movement sweep : sweeps) {
            long swept = sumStarted(sweeps, sweep.endMicros());
            long charged = sumEnded(charges, sweep.startMicros());
            violations.requireThat(
                    swept >= charged, "a sweep left fees that were charged before it", sweep, swept, charged);
        }
        for (Call read : history.listSuccesses(Operation.GET_ACCRUED_FEES)) {
            // Every transfer has ended before a final read, even one that no response has shown yet.
            long startMicros = read.finalRead() ? Long.MAX_VALUE : read.startMicros();
            long minimum = sumEnded(charges, startMicros);
            long maximum = sumStarted(charges, read.endMicros());
            Set<Long> sweptTotals = listSweptTotals(sweeps, startMicros, read.endMicros());
            long amount = read.result().accruedFees();
            violations.requireThat(
                    amount >= 0
                            && sweptTotals.stream()
                                    .anyMatch(swept -> amount + swept >= minimum && amount + swept <= maximum),
                    "the accrued fees are outside their bounds",
                    read,
                    amount,
                    minimum,
                    maximum,
                    sweptTotals);
        }
    }

    static List<Movement> listMovements(History history, Predicate<Transfer> filter, ToLongFunction<Transfer> amount) {
        return history.finalTransfers.values().stream()
                .filter(filter.and(Transfer::hasCompleted))
                .map(transfer -> new Movement(
                        amount.applyAsLong(transfer),
                        history.listAttempts(transfer.toScopedKey()).stream()
                                .mapToLong(Call::startMicros)
                                .min()
                                .orElse(0),
                        history.findTerminalMicros(transfer.id())))
                .toList();
    }

    /** A cut between the two times contains all of a concurrent sweep or none of it. */
    private static Set<Long> listSweptTotals(List<Movement> sweeps, long startMicros, long endMicros) {
        Set<Long> totals = new TreeSet<>(Set.of(sumEnded(sweeps, startMicros)));
        for (Movement sweep : sweeps) {
            if (sweep.startMicros() <= endMicros && sweep.endMicros() >= startMicros) {
                totals.addAll(
                        totals.stream().map(total -> total + sweep.amount()).toList());
            }
        }
        return totals;
    }

    static long sumStarted(List<Movement> movements, long timeMicros) {
        return movements.stream()
                .filter(movement -> movement.startMicros() <= timeMicros)
                .mapToLong(Movement::amount)
                .sum();
    }

    static long sumEnded(List<Movement> movements, long timeMicros) {
        return movements.stream()
                .filter(movement -> movement.endMicros() < timeMicros)
                .mapToLong(Movement::amount)
                .sum();
    }
}
