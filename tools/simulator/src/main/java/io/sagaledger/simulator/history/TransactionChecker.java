package io.sagaledger.simulator.history;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks that each transaction id of a participant has one transfer at most, which its lookups find. */
final class TransactionChecker {
    /** Covers the error of the cluster time. */
    private static final long CLOCK_MARGIN_MILLIS = 100;

    /** {@code startMillis} is the time of the slowest clock at the logical time {@code startTime}. */
    record Lookup(
            Principal principal,
            String participant,
            String transactionId,
            long startTime,
            long startMillis,
            Response response) {}

    private record ScopedId(@Nullable String participant, String transactionId) {}

    private final SimulatedCluster cluster;
    private final FinalLedger ledger;
    private final Observations observations;
    private final Map<ScopedId, List<Response.Transfer>> transfersById = new LinkedHashMap<>();
    private final Map<ScopedId, List<Operation>> attemptsById = new HashMap<>();

    TransactionChecker(
            SimulatedCluster cluster, FinalLedger ledger, Observations observations, List<Operation> operations) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.observations = observations;
        for (Response.Transfer transfer : ledger.getTransfers()) {
            if (transfer.attributes().hasTransactionId()) {
                transfersById
                        .computeIfAbsent(toScopedId(transfer.payer(), transfer.key()), _ -> new ArrayList<>())
                        .add(transfer);
            }
        }
        for (Operation attempt : operations) {
            if (attempt.getRequest() instanceof CreateTransfer request
                    && request.attributes().hasTransactionId()) {
                attemptsById
                        .computeIfAbsent(toScopedId(request.account(), request.key()), _ -> new ArrayList<>())
                        .add(attempt);
            }
        }
    }

    private ScopedId toScopedId(long payer, String transactionId) {
        Response.Account account = observations.findAccount(payer);
        return new ScopedId(account == null ? null : account.participant(), transactionId);
    }

    void checkTransactions(List<Lookup> lookups) {
        transfersById.values().forEach(this::checkTransfers);
        checkCalls();
        lookups.forEach(this::checkLookup);
    }

    private void checkTransfers(List<Response.Transfer> transfers) {
        Invariant.P16_TRANSACTION_IDS.checkCondition(
                transfers.stream().filter(TransactionChecker::hasClaim).count() <= 1,
                "several of %s have had their id's claim",
                transfers);
        Invariant.P16_TRANSACTION_IDS.checkCondition(
                !transfers.stream().allMatch(TransactionChecker::isDuplicate),
                "%s are duplicates without an original",
                transfers);
        transfers.stream()
                .filter(TransactionChecker::isDuplicate)
                .forEach(duplicate -> cluster.getTrace().recordEvent(TraceEvent.DUPLICATE_DECLINED, duplicate));
    }

    private static boolean hasClaim(Response.Transfer transfer) {
        return transfer.state() == TransferState.COMPLETED
                || !transfer.attributes().isUnclaimed();
    }

    private static boolean isDuplicate(Response.Transfer transfer) {
        return transfer.reason() == Reason.DUPLICATE_TRANSACTION;
    }

    /** The banks are asked about one transfer of an id at most, and hear nothing of a duplicate. */
    private void checkCalls() {
        Map<ScopedId, TransferId> askedById = new HashMap<>();
        for (ApprovalBatch.Line line : cluster.getApprovalEndpoint().getCalls()) {
            Response.Transfer transfer = ledger.getTransfer(line.task().id());
            boolean isOnlyAsked = !transfer.attributes().hasTransactionId()
                    || line.task().isNotice()
                    || askedById
                            .computeIfAbsent(toScopedId(transfer.payer(), transfer.key()), _ -> transfer.id())
                            .equals(transfer.id());
            Invariant.P16_TRANSACTION_IDS.checkCondition(
                    isOnlyAsked && !isDuplicate(transfer), "an endpoint got %s of the duplicate %s", line, transfer);
        }
    }

    private void checkLookup(Lookup lookup) {
        var id = new ScopedId(lookup.participant(), lookup.transactionId());
        List<Response.Transfer> transfers = transfersById.getOrDefault(id, List.of());
        if (lookup.response() instanceof Response.Transfer found) {
            Invariant.P16_TRANSACTION_IDS.checkCondition(
                    toScopedId(found.payer(), found.key()).equals(id)
                            && !isDuplicate(ledger.getTransfer(found.id()))
                            && transfers.stream()
                                    .filter(TransactionChecker::hasClaim)
                                    .allMatch(holder -> holder.id().equals(found.id())),
                    "%s shows no holder of %s",
                    lookup,
                    transfers);
        } else if (Problems.isTransferNotFound(lookup.response())) {
            attemptsById.getOrDefault(id, List.of()).forEach(attempt -> checkAbsence(lookup, attempt));
        }
    }

    private void checkAbsence(Lookup lookup, Operation attempt) {
        var request = (CreateTransfer) attempt.getRequest();
        boolean actsForPayer = observations.actsFor(lookup.principal(), request.account());
        if (attempt.getResponse() instanceof Response.Transfer answer && attempt.getEndTime() < lookup.startTime()) {
            // No claim is stored after the deadline.
            boolean isBound = hasClaim(answer) || request.deadlineMillis() == CreateTransfer.NO_DEADLINE;
            Invariant.P16_TRANSACTION_IDS.checkCondition(
                    actsForPayer ? !isBound : !answer.isVisibleTo(lookup.principal()) || !hasClaim(answer),
                    "%s follows %s",
                    lookup,
                    attempt);
        }
        if (actsForPayer && lookup.startMillis() - CLOCK_MARGIN_MILLIS >= request.deadlineMillis()) {
            Response.Transfer transfer = ledger.findTransfer(ScopedKey.of(request));
            Invariant.P16_TRANSACTION_IDS.checkCondition(
                    transfer == null || !hasClaim(transfer), "%s follows the deadline of %s", lookup, transfer);
            cluster.getTrace().recordEvent(TraceEvent.ABSENCE_CONFIRMED, lookup);
        }
    }
}
