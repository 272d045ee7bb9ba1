package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that no exposure exceeds the greatest amount of its cap, that it counts each payment and settlement once, and that each decline was needed. */
record CapChecker(FinalLedger ledger, ChangeLog changes, Observations observations, WriteIndex writes) {
    /** A change of an exposure, which happened between two logical times. */
    private record Movement(long amount, long startTime, long endTime) {}

    /** {@code capProbe} has read the final state. */
    void checkCaps(List<Operation> operations, CapProbe capProbe) {
        Map<String, Long> maxAmountsByName = new TreeMap<>();
        for (Operation operation : operations) {
            if (operation.getRequest() instanceof PutCap put) {
                maxAmountsByName.merge(put.name(), Objects.requireNonNull(put.amount()), Math::max);
            }
        }
        ledger.getTransfers().forEach(transfer -> checkStep(transfer, maxAmountsByName.keySet()));
        maxAmountsByName.forEach((name, maxAmount) -> {
            List<Movement> movements = Stream.concat(
                            streamPayments(name), streamSettlements(operations, name, capProbe))
                    .toList();
            checkDeclines(operations, name, movements);
            checkLowerBounds(name, maxAmount, movements);
            operations.forEach(read -> checkRead(read, name, maxAmount));
            long expected = movements.stream().mapToLong(Movement::amount).sum();
            long actual = capProbe.getExposure(name).getAmount().longValueExact();
            Invariant.NET_DEBIT_CAP.checkCondition(
                    actual == expected, "participant=%s ends with exposure=%s, expected %s", name, actual, expected);
        });
    }

    private void checkStep(Response.Transfer transfer, Set<String> cappedNames) {
        String payerName = findParticipant(transfer.payer());
        boolean capped = cappedNames.contains(payerName) && !payerName.equals(findParticipant(transfer.payee()));
        boolean hasStep = Observations.hasStep(transfer, Step.Name.RESERVE_CAP);
        Invariant.NET_DEBIT_CAP.checkCondition(
                hasStep
                        ? capped
                        : transfer.reason() != Reason.NET_DEBIT_CAP_EXCEEDED
                                && !(capped && transfer.payee() != 0 && transfer.state() == TransferState.COMPLETED),
                "the steps of %s contradict capped=%s",
                transfer,
                capped);
    }

    /** At each acknowledgement, counts the increases that were acknowledged and the decreases that can have happened. */
    private static void checkLowerBounds(String name, long maxAmount, List<Movement> movements) {
        for (Movement acknowledged : movements) {
            long time = acknowledged.endTime();
            long minExposure = movements.stream()
                    .filter(movement ->
                            movement.amount() > 0 ? movement.endTime() <= time : movement.startTime() <= time)
                    .mapToLong(Movement::amount)
                    .sum();
            Invariant.NET_DEBIT_CAP.checkCondition(
                    minExposure <= maxAmount,
                    "participant=%s had an exposure of at least %s at time=%s, above its cap %s",
                    name,
                    minExposure,
                    time,
                    maxAmount);
        }
    }

    private void checkDeclines(List<Operation> operations, String name, List<Movement> movements) {
        for (Response.Transfer transfer : ledger.getTransfers()) {
            if (transfer.reason() == Reason.NET_DEBIT_CAP_EXCEEDED && name.equals(findParticipant(transfer.payer()))) {
                checkDecline(
                        name,
                        movements,
                        transfer,
                        new Movement(
                                transfer.amount(),
                                writes.getStartTime(transfer),
                                observations.findTerminalTime(transfer.id())));
            }
        }
        // Concurrent attempts with one key are one payout.
        Map<BookSettlement, Long> firstTimes = new HashMap<>();
        for (Operation attempt : operations) {
            if (attempt.getRequest() instanceof BookSettlement payout
                    && payout.name().equals(name)) {
                long startTime = firstTimes.merge(payout, attempt.getStartTime(), Math::min);
                if (attempt.hasError(ErrorCode.NET_DEBIT_CAP_EXCEEDED)) {
                    checkDecline(
                            name, movements, attempt, new Movement(-payout.amount(), startTime, attempt.getEndTime()));
                }
            }
        }
    }

    /** Counts the decreases that were acknowledged before {@code debit} started, and every increase or reservation that can have overlapped it. */
    private void checkDecline(String name, List<Movement> movements, Object declined, Movement debit) {
        long movedAmount = movements.stream()
                .filter(movement -> movement.amount() > 0
                        ? movement.startTime() < debit.endTime()
                        : movement.endTime() < debit.startTime())
                .mapToLong(Movement::amount)
                .sum();
        long releasedAmount = ledger.getTransfers().stream()
                .filter(transfer -> name.equals(findParticipant(transfer.payer()))
                        && transfer.payee() != 0
                        && transfer.reason() != Reason.NET_DEBIT_CAP_EXCEEDED
                        && writes.getStartTime(transfer) < debit.endTime()
                        && observations.findTerminalTime(transfer.id()) > debit.startTime())
                .mapToLong(transfer -> transfer.amount() - transfer.capturedAmount())
                .sum();
        long minCapAmount = Collections.min(changes.listPossibleValues(
                debit.startTime(),
                debit.endTime(),
                Long.MAX_VALUE,
                change ->
                        change.getRequest() instanceof PutCap put && put.name().equals(name) ? put.amount() : null));
        Invariant.NET_DEBIT_CAP.checkCondition(
                movedAmount + releasedAmount + debit.amount() > minCapAmount,
                "%s was declined at an exposure of at most %s and a cap of at least %s",
                declined,
                movedAmount + releasedAmount,
                minCapAmount);
    }

    private static void checkRead(Operation read, String name, long maxAmount) {
        if (read.getResponse() instanceof Response.Exposures result) {
            result.listExposures().stream()
                    .filter(exposure -> exposure.participant().equals(name) && exposure.capAmount() != null)
                    .forEach(exposure -> Invariant.NET_DEBIT_CAP.checkCondition(
                            exposure.getAmount().longValueExact() <= maxAmount && exposure.reserved() >= 0,
                            "%s shows %s, whose cap is at most %s",
                            read,
                            exposure,
                            maxAmount));
        }
    }

    private Stream<Movement> streamPayments(String name) {
        return ledger.getTransfers().stream()
                .filter(transfer ->
                        transfer.state() == TransferState.COMPLETED && transfer.payer() != 0 && transfer.payee() != 0)
                .filter(transfer -> name.equals(findParticipant(transfer.payer()))
                        != name.equals(findParticipant(transfer.payee())))
                .map(transfer -> new Movement(
                        name.equals(findParticipant(transfer.payer()))
                                ? transfer.capturedAmount()
                                : -transfer.capturedAmount(),
                        writes.getStartTime(transfer),
                        observations.findTerminalTime(transfer.id())));
    }

    /** Also checks that the final list has each acknowledged settlement once, and no refused one. */
    private static Stream<Movement> streamSettlements(List<Operation> operations, String name, CapProbe capProbe) {
        List<Settlement> listed = capProbe.getSettlements(name);
        Map<BookSettlement, List<Operation>> attemptsByRequest = operations.stream()
                .filter(operation -> operation.getRequest() instanceof BookSettlement request
                        && request.name().equals(name))
                .collect(Collectors.groupingBy(
                        operation -> (BookSettlement) operation.getRequest(), LinkedHashMap::new, Collectors.toList()));
        List<Movement> movements = new ArrayList<>();
        attemptsByRequest.forEach((request, attempts) -> {
            long count = listed.stream()
                    .filter(settlement -> settlement.key().equals(request.key()) && request.isRetryOf(settlement))
                    .count();
            long minCount = attempts.stream().anyMatch(Operation::isSuccessful) ? 1 : 0;
            long maxCount = attempts.stream().anyMatch(Operation::mayHaveEffect) ? 1 : 0;
            Invariant.NET_DEBIT_CAP.checkCondition(
                    count >= minCount && count <= maxCount, "%s are listed %s times", attempts, count);
            movements.add(new Movement(
                    -count * request.amount(),
                    attempts.getFirst().getStartTime(),
                    attempts.stream()
                            .mapToLong(Operation::getEffectDeadline)
                            .min()
                            .orElseThrow()));
        });
        return movements.stream();
    }

    /** Returns an empty name for the operator's account or a missing one. */
    private String findParticipant(long account) {
        Response.Account view = observations.findAccount(account);
        return view == null ? "" : Objects.requireNonNullElse(view.participant(), "");
    }
}
