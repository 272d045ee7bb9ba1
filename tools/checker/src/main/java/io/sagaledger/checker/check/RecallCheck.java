package io.sagaledger.checker.check;

import io.sagaledger.checker.history.RecallRound;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** A payment has one open recall at most, each has one outcome, and recalls and refunds together return no more than the payment. */
final class RecallCheck implements Check {
    @Override
    public String getName() {
        return "P17 A payment is returned at most once";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        history.recallRounds.forEach(round -> checkRound(round, violations));
    }

    static void checkRound(RecallRound round, Violations violations) {
        Map<String, RecallRound.View> outcomesById = new HashMap<>();
        for (RecallRound.View view : round.views()) {
            if (view.hasEnded()) {
                violations.requireThat(
                        outcomesById.computeIfAbsent(view.id(), _ -> view).equals(view),
                        "a return has two outcomes",
                        round);
            }
        }
        long capturedAmount = outcomesById.values().stream()
                .mapToLong(RecallRound.View::capturedAmount)
                .sum();
        violations.requireThat(
                Math.max(capturedAmount, Math.max(round.refundedAmount(), round.returnedAmount())) <= round.amount(),
                "more than the payment was returned",
                round);
        violations.requireThat(
                !round.answered()
                        || (round.refundedAmount() == capturedAmount && round.returnedAmount() == capturedAmount),
                "the completed returns, refunded_amount and the payer's balance differ",
                round);
        violations.requireThat(
                !round.answered() || round.views().stream().allMatch(view -> outcomesById.containsKey(view.id())),
                "a recall has outlived its decision or deadline",
                round);
        checkReturnStatuses(round, outcomesById, violations);
        long previousEndMillis = 0;
        for (RecallRound.View recall : outcomesById.values().stream()
                .filter(view -> view.kind().equals("recall"))
                .sorted(Comparator.comparingLong(RecallRound.View::startMillis)
                        .thenComparingLong(RecallRound.View::endMillis))
                .toList()) {
            violations.requireThat(recall.startMillis() >= previousEndMillis, "two recalls were open together", round);
            violations.requireThat(
                    recall.state().equals("completed")
                            ? round.acceptedAmounts().contains(recall.capturedAmount())
                            : recall.capturedAmount() == 0,
                    "a recall has returned an amount that nobody accepted",
                    round);
            previousEndMillis = recall.endMillis();
        }
    }

    private static void checkReturnStatuses(
            RecallRound round, Map<String, RecallRound.View> outcomesById, Violations violations) {
        for (RecallRound.ReturnStatus status : round.returnStatuses()) {
            RecallRound.View outcome = outcomesById.get(status.transferId());
            violations.requireThat(
                    outcome == null
                            ? !status.completed() || !round.answered()
                            : outcome.capturedAmount() == (status.completed() ? status.amount() : 0),
                    "the status of a pacs.004 contradicts what it has returned",
                    status,
                    round);
            for (RecallRound.ReturnStatus other : round.returnStatuses()) {
                if (status.completed()) {
                    violations.requireThat(
                            status.returnId().equals(other.returnId())
                                    == (other.completed() && status.transferId().equals(other.transferId())),
                            "the completed pacs.004 messages and their transfers do not match one to one",
                            status,
                            other);
                }
            }
        }
    }
}
