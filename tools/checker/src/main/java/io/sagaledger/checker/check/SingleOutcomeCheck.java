package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Transfer;
import java.util.Optional;

/** P2: each saga ends once, in time, and with an outcome that a request or its deadline caused. */
final class SingleOutcomeCheck implements Check {
    @Override
    public String getName() {
        return "P2 one terminal outcome within 30 s";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        history.forEachObservation((call, observed) -> {
            Transfer outcome = history.finalTransfers.getOrDefault(observed.id(), observed);
            if (observed.hasTerminated()) {
                violations.requireThat(
                        observed.equals(outcome), "a terminal transfer changed", call, observed, outcome);
            } else if (!call.request().allowsStaleResult()) {
                violations.requireThat(
                        call.startMicros() <= computeLimit(history, outcome),
                        "a saga was open after its time limit",
                        call,
                        observed);
            }
        });
        OutcomeCauses causes = new OutcomeCauses(history);
        for (Transfer transfer : history.finalTransfers.values()) {
            violations.requireThat(transfer.hasTerminated(), "a saga never ended", transfer);
            if (transfer.hasTwoAccounts() || transfer.isFeeSweep()) {
                violations.requireThat(
                        transfer.steps().getLast().parseTimeMicros() <= computeLimit(history, transfer),
                        "a saga ended after its time limit",
                        transfer);
            }
            violations.requireThat(
                    !transfer.hasTerminated() || causes.hasCause(transfer),
                    "no request or deadline caused the outcome",
                    transfer);
        }
    }

    private static long computeLimit(History history, Transfer transfer) {
        Optional<Transfer.Step> start = transfer.findStep(transfer.kind().equals("hold") ? "accept" : "check");
        return history.computeCompletionLimit(
                start.map(Transfer.Step::parseTimeMicros).orElseGet(transfer::parseDeadlineMicros));
    }
}
