package io.sagaledger.simulator.history;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Checks that refunds and recalls return no more than their original, that its recalls do not overlap, and that both banks are notified. */
record RecallChecker(SimulatedCluster cluster, FinalLedger ledger) {
    /** Ignores an original that a forced recovery has lost. */
    static void checkTotals(Collection<Response.Transfer> transfers) {
        Map<TransferId, Long> returnedAmounts = new HashMap<>();
        transfers.stream()
                .filter(transfer -> transfer.refundOf() != null)
                .forEach(refund -> returnedAmounts.merge(refund.refundOf(), refund.capturedAmount(), Long::sum));
        for (Response.Transfer original : transfers) {
            long returnedAmount = returnedAmounts.getOrDefault(original.id(), 0L);
            Invariant.P17_RECALLS.checkCondition(
                    returnedAmount <= original.capturedAmount(),
                    "refunds and recalls of %s total %s",
                    original,
                    returnedAmount);
        }
    }

    void checkRecalls() {
        Map<TransferId, Response.Transfer> previousByOriginal = new HashMap<>();
        List<Response.Transfer> recalls = ledger.getTransfers().stream()
                .filter(transfer -> transfer.kind() == TransferKind.RECALL)
                .sorted(Comparator.comparingLong(recall -> recall.id().sequence()))
                .toList();
        for (Response.Transfer recall : recalls) {
            Response.Transfer previous = previousByOriginal.put(recall.refundOf(), recall);
            Invariant.P17_RECALLS.checkCondition(
                    previous == null
                            || previous.steps().getLast().timeMillis()
                                    <= recall.steps().getFirst().timeMillis(),
                    "%s was open together with %s",
                    recall,
                    previous);
            checkNotices(recall);
            cluster.getTrace()
                    .recordEvent(
                            recall.reason() == null ? TraceEvent.RECALL_COMPLETED : TraceEvent.RECALL_COMPENSATED,
                            recall);
        }
    }

    private void checkNotices(Response.Transfer recall) {
        var outcome =
                recall.reason() == null ? ApprovalTask.Type.RECALL_COMPLETED : ApprovalTask.Type.RECALL_COMPENSATED;
        Set<List<Object>> valid = Set.of(
                List.of(ApprovalTask.Type.RECALL_REQUESTED, recall.amount()),
                List.of(outcome, recall.reason() == null ? recall.capturedAmount() : recall.amount()));
        for (int participantId : List.of(recall.payerParticipantId(), recall.payeeParticipantId())) {
            Supplier<Set<List<Object>>> received =
                    () -> cluster.getApprovalEndpoint().listRecallNotices(recall.id()).stream()
                            .filter(task -> task.participantId() == participantId)
                            .map(task -> List.<Object>of(task.type(), task.amount()))
                            .collect(Collectors.toSet());
            // The removal of a URL discards its notices, so only a bank with a permanent endpoint must get both.
            boolean complete = !cluster.getApprovalEndpoint().approvesDebits(participantId)
                    || cluster.getScheduler()
                            .runUntil(() -> received.get().containsAll(valid), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
            Invariant.OUTCOME_NOTICE.checkCondition(
                    complete && valid.containsAll(received.get()),
                    "participantId=%s got the notices %s for %s",
                    participantId,
                    received.get(),
                    recall);
        }
    }
}
