package io.sagaledger.simulator.history;

import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Checks that sweeps collect, and reads of the accrued fees count, each charged fee exactly once. */
final class FeeChecker {
    /** An amount that took effect between two logical times. */
    private record Movement(String currency, long amount, long startTime, long endTime) {}

    private final List<Movement> charges = new ArrayList<>();
    private final List<Movement> sweeps = new ArrayList<>();

    FeeChecker(FinalLedger ledger, Observations observations, WriteIndex writes) {
        for (Response.Transfer transfer : ledger.getTransfers()) {
            boolean sweep = transfer.kind() == TransferKind.FEE_SWEEP;
            if (transfer.state() == TransferState.COMPLETED) {
                (sweep ? sweeps : charges)
                        .add(new Movement(
                                transfer.currency(),
                                sweep ? transfer.capturedAmount() : transfer.fee(),
                                writes.getStartTime(transfer),
                                observations.findTerminalTime(transfer.id())));
            }
        }
    }

    void checkFees(List<Operation> operations) {
        for (Movement sweep : sweeps) {
            long swept = sumStarted(sweeps, sweep.currency(), sweep.endTime());
            long charged = sumEnded(charges, sweep.currency(), sweep.startTime());
            Invariant.P5_CONSERVATION.checkCondition(
                    swept >= charged, "after %s, sweeps total %s of the %s charged before it", sweep, swept, charged);
        }
        for (Operation read : operations) {
            if (read.getResponse() instanceof Response.AccruedFees(String currency, long amount)) {
                long minimum = sumEnded(charges, currency, read.getStartTime());
                long maximum = sumStarted(charges, currency, read.getEndTime());
                Set<Long> sweptTotals = listSweptTotals(currency, read);
                Invariant.P5_CONSERVATION.checkCondition(
                        amount >= 0
                                && sweptTotals.stream()
                                        .anyMatch(swept -> amount + swept >= minimum && amount + swept <= maximum),
                        "%s, expected from %s to %s less one of %s",
                        read,
                        minimum,
                        maximum,
                        sweptTotals);
            }
        }
    }

    /** A cut contains all of a concurrent sweep or none of it. */
    private Set<Long> listSweptTotals(String currency, Operation read) {
        Set<Long> totals = new TreeSet<>(Set.of(sumEnded(sweeps, currency, read.getStartTime())));
        for (Movement sweep : sweeps) {
            if (sweep.currency().equals(currency)
                    && sweep.startTime() < read.getEndTime()
                    && sweep.endTime() > read.getStartTime()) {
                totals.addAll(
                        totals.stream().map(total -> total + sweep.amount()).toList());
            }
        }
        return totals;
    }

    private static long sumStarted(List<Movement> movements, String currency, long time) {
        return sumAmounts(movements, movement -> movement.currency().equals(currency) && movement.startTime() < time);
    }

    private static long sumEnded(List<Movement> movements, String currency, long time) {
        return sumAmounts(movements, movement -> movement.currency().equals(currency) && movement.endTime() < time);
    }

    private static long sumAmounts(List<Movement> movements, Predicate<Movement> filter) {
        return movements.stream().filter(filter).mapToLong(Movement::amount).sum();
    }
}
