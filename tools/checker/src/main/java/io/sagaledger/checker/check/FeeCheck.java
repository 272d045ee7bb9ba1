package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Sweeps collect, and reads of the accrued fees count, each charged fee exactly once. Only the open group has fees. */
final class FeeCheck implements Check {

    @Override
    public String getName() {
        return "Fees are accrued and swept once";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        var charges = new MovementTotals(history, transfer -> transfer.fee() > 0, Transfer::fee);
        var sweeps = new MovementTotals(history, Transfer::isFeeSweep, Transfer::capturedAmount);
        for (MovementTotals.Movement sweep : sweeps.listMovements()) {
            long swept = sweeps.sumStarted(sweep.endMicros());
            long charged = charges.sumEnded(sweep.startMicros());
            violations.requireThat(
                    swept >= charged, "a sweep left fees that were charged before it", sweep, swept, charged);
        }
        for (Call read : history.listSuccesses(Operation.GET_ACCRUED_FEES)) {
            // Every transfer has ended before a final read, even one that no response has shown yet.
            long startMicros = read.finalRead() ? Long.MAX_VALUE : read.startMicros();
            long minimum = charges.sumEnded(startMicros);
            long maximum = charges.sumStarted(read.endMicros());
            long amount = read.result().accruedFees();
            long swept = sweeps.sumEnded(startMicros);
            // A cut contains all of a concurrent sweep or none of it.
            List<Long> concurrentAmounts = sweeps.listMovements().stream()
                    .filter(sweep -> sweep.startMicros() <= read.endMicros() && sweep.endMicros() >= startMicros)
                    .map(MovementTotals.Movement::amount)
                    .toList();
            violations.requireThat(
                    amount >= 0
                            && hasSubsetSumBetween(
                                    concurrentAmounts, minimum - amount - swept, maximum - amount - swept),
                    "the accrued fees are outside their bounds",
                    read,
                    amount,
                    minimum,
                    maximum,
                    swept,
                    concurrentAmounts);
        }
    }

    /** {@code amounts} are not negative, so sums above {@code maximum} need no extension, and the first sum within the bounds ends the search. */
    private static boolean hasSubsetSumBetween(List<Long> amounts, long minimum, long maximum) {
        NavigableSet<Long> sums = new TreeSet<>(Set.of(0L));
        for (int index = 0; index < amounts.size() && sums.last() < minimum; index++) {
            long amount = amounts.get(index);
            sums.addAll(sums.stream()
                    .map(sum -> sum + amount)
                    .filter(sum -> sum <= maximum)
                    .toList());
        }
        return sums.last() >= minimum && sums.last() <= maximum;
    }
}
