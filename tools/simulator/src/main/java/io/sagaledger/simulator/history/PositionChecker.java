package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.simulator.runtime.Invariant;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Checks that positions sum to zero, and that they count the payments that had completed and none whose credit a later read lacks. */
record PositionChecker(FinalLedger ledger, Observations observations, WriteIndex writes, Versions versions) {
    private record TotalKey(int participantId, String currency, String column) {}

    /** This also holds after a recovery that lost entries. */
    static void checkZeroSum(Operation read) {
        if (read.getResponse() instanceof Response.Positions positions
                && read.getPrincipal().isOperator()) {
            Map<String, BigInteger> sums = new TreeMap<>();
            positions
                    .listPositions()
                    .forEach(position -> sums.merge(
                            position.currency(), position.received().subtract(position.sent()), BigInteger::add));
            Invariant.P5_CONSERVATION.checkCondition(
                    sums.values().stream().allMatch(sum -> sum.signum() == 0),
                    "the net positions of %s sum to %s",
                    read,
                    sums);
        }
    }

    void checkPositions(Operation read) {
        if (!(read.getResponse() instanceof Response.Positions positions)) {
            return;
        }
        checkZeroSum(read);
        Map<TotalKey, Long> actual = indexTotals(positions);
        Map<TotalKey, Long> minimums =
                sumPayments(transfer -> observations.findTerminalTime(transfer.id()) < read.getStartTime());
        Map<TotalKey, Long> maximums = sumPayments(transfer -> mayHaveBeenCredited(transfer, read.getEndTime()));
        maximums.keySet().removeIf(key -> !read.getPrincipal().canAccess(key.participantId()));
        Invariant.VISIBILITY.checkCondition(
                maximums.keySet().containsAll(actual.keySet()),
                "%s has %s, expected at most %s",
                read,
                actual,
                maximums);
        maximums.forEach((key, maximum) -> {
            long total = actual.getOrDefault(key, 0L);
            long minimum = minimums.getOrDefault(key, 0L);
            Invariant.P5_CONSERVATION.checkCondition(
                    total >= minimum && total <= maximum,
                    "%s has %s=%s, expected from %s to %s",
                    read,
                    key,
                    total,
                    minimum,
                    maximum);
        });
    }

    private boolean mayHaveBeenCredited(Response.Transfer transfer, long time) {
        return writes.getStartTime(transfer) < time
                && ledger.getPostings(transfer.id()).stream()
                        .filter(posting -> posting.entry().type() == AccountEntry.Type.CREDIT)
                        .allMatch(credit -> versions.findLastAbsenceTime(credit) < time);
    }

    /** Checks the operator's read after every saga has ended. */
    void checkFinalPositions(Response.Positions positions) {
        Map<TotalKey, Long> actual = indexTotals(positions);
        Map<TotalKey, Long> expected = sumPayments(_ -> true);
        Invariant.P5_CONSERVATION.checkCondition(
                actual.equals(expected), "the final positions are %s, expected %s", actual, expected);
    }

    private static Map<TotalKey, Long> indexTotals(Response.Positions positions) {
        Map<String, Integer> idsByName = new HashMap<>();
        positions.rows().namesById().forEach((id, name) -> idsByName.put(name, id));
        Map<TotalKey, Long> totals = new LinkedHashMap<>();
        for (PositionTable.Position position : positions.listPositions()) {
            addTotals(
                    totals,
                    idsByName.getOrDefault(position.participant(), 0),
                    position.currency(),
                    position.sent().longValueExact(),
                    position.received().longValueExact(),
                    position.fees().longValueExact());
        }
        return totals;
    }

    private Map<TotalKey, Long> sumPayments(Predicate<Response.Transfer> filter) {
        Map<TotalKey, Long> totals = new LinkedHashMap<>();
        for (Response.Transfer transfer : ledger.getTransfers()) {
            if (transfer.state() == TransferState.COMPLETED
                    && transfer.payer() != 0
                    && transfer.payee() != 0
                    && filter.test(transfer)) {
                addTotals(
                        totals,
                        getOwnerId(transfer.payer()),
                        transfer.currency(),
                        transfer.capturedAmount(),
                        0,
                        transfer.fee());
                addTotals(totals, getOwnerId(transfer.payee()), transfer.currency(), 0, transfer.capturedAmount(), 0);
            }
        }
        return totals;
    }

    private int getOwnerId(long account) {
        return Objects.requireNonNull(observations.findAccount(account)).participantId();
    }

    private static void addTotals(
            Map<TotalKey, Long> totals, int participantId, String currency, long sent, long received, long fees) {
        totals.merge(new TotalKey(participantId, currency, "sent"), sent, Long::sum);
        totals.merge(new TotalKey(participantId, currency, "received"), received, Long::sum);
        totals.merge(new TotalKey(participantId, currency, "fees"), fees, Long::sum);
    }
}
