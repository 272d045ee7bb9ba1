package io.sagaledger.checker.check;

import io.sagaledger.checker.history.FaultInterval;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.RecallRound;
import io.sagaledger.checker.history.TransactionUse;
import io.sagaledger.checker.history.Transfer;
import java.util.List;

/** Fails a run that did too little to test the promises: a cluster that refuses everything violates none of them. */
final class WorkloadCoverageCheck implements Check {
    private static final int MIN_COMPLETED_PERCENT = 10;
    private static final long PROGRESS_WINDOW_MICROS = 8 * Micros.PER_SECOND;

    @Override
    public String getName() {
        return "Workload coverage";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        List<Transfer> sagas = history.finalTransfers.values().stream()
                .filter(Transfer::hasTwoAccounts)
                .toList();
        List<Transfer> completed = sagas.stream().filter(Transfer::hasCompleted).toList();
        violations.requireThat(
                completed.size() * 100 > sagas.size() * MIN_COMPLETED_PERCENT,
                "too few of the sagas completed",
                completed.size(),
                sagas.size());
        for (Operation operation : Operation.values()) {
            violations.requireThat(
                    history.streamAllCalls()
                            .anyMatch(call -> call.request().operation() == operation
                                    && call.hasSucceeded()
                                    && !call.finalRead()),
                    "an operation never succeeded",
                    operation);
        }
        for (String reason : List.of("insufficient_funds", "declined", "payee_declined", "rejected", "expired")) {
            violations.requireThat(
                    sagas.stream().anyMatch(saga -> reason.equals(saga.reason())),
                    "no saga ended with a reason",
                    reason);
        }
        checkIsoMessages(history, violations);
        for (FaultInterval fault : history.faults) {
            if (fault.majorityUp() && fault.endMicros() - fault.startMicros() >= PROGRESS_WINDOW_MICROS) {
                violations.requireThat(
                        completed.stream()
                                .anyMatch(saga -> saga.steps().getFirst().parseTimeMicros() > fault.startMicros()
                                        && saga.steps().getLast().parseTimeMicros() < fault.endMicros()),
                        "no saga completed although a majority was up",
                        fault);
            }
        }
    }

    private static void checkIsoMessages(History history, Violations violations) {
        for (TransactionUse.Kind kind : List.of(TransactionUse.Kind.PAYMENT, TransactionUse.Kind.FINAL_LOOKUP)) {
            violations.requireThat(
                    history.transactionUses.stream()
                            .anyMatch(use -> use.kind() == kind
                                    && use.messageId() != null
                                    && use.outcome().equals("completed")),
                    "no pacs.008 or no pacs.028 got ACSC",
                    kind);
        }
        violations.requireThat(
                history.recallRounds.stream()
                        .flatMap(round -> round.returnStatuses().stream())
                        .anyMatch(RecallRound.ReturnStatus::completed),
                "no pacs.004 got ACSC");
    }
}
