package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Amounts that each took effect between two times, with their running totals. */
final class MovementTotals {
    record Movement(long amount, long startMicros, long endMicros) {}

    private final List<Movement> movements;
    private final NavigableMap<Long, Long> totalsByStart;
    private final NavigableMap<Long, Long> totalsByEnd;

    /** Takes the {@code amount} of each completed transfer that satisfies {@code filter}. */
    MovementTotals(History history, Predicate<Transfer> filter, ToLongFunction<Transfer> amount) {
        movements = history.finalTransfers.values().stream()
                .filter(filter.and(Transfer::hasCompleted))
                .map(transfer -> new Movement(
                        amount.applyAsLong(transfer),
                        history.findFirstAttemptMicros(transfer).orElse(0),
                        history.findTerminalMicros(transfer.id())))
                .toList();
        totalsByStart = accumulateAmounts(Movement::startMicros);
        totalsByEnd = accumulateAmounts(Movement::endMicros);
    }

    private NavigableMap<Long, Long> accumulateAmounts(ToLongFunction<Movement> time) {
        NavigableMap<Long, Long> totals = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
        movements.forEach(movement -> totals.merge(time.applyAsLong(movement), movement.amount(), Long::sum));
        long total = 0;
        for (Map.Entry<Long, Long> entry : totals.entrySet()) {
            total += entry.getValue();
            entry.setValue(total);
        }
        return totals;
    }

    List<Movement> listMovements() {
        return movements;
    }

    /** Sums the amounts that started at or before {@code timeMicros}. */
    long sumStarted(long timeMicros) {
        return totalsByStart.floorEntry(timeMicros).getValue();
    }

    /** Sums the amounts that ended before {@code timeMicros}. */
    long sumEnded(long timeMicros) {
        return totalsByEnd.lowerEntry(timeMicros).getValue();
    }
}
