package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.CreditRace;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Transfer;
import java.util.List;

/** Money can be spent as soon as it has arrived, and a restriction of a payee stops every credit from its acknowledgement and loses none. */
final class CreditRaceCheck implements Check {
    @Override
    public String getName() {
        return "Credits precede spending and restrictions";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (CreditRace race : history.creditRaces) {
            for (Call call : race.calls()) {
                violations.requireThat(
                        call.hasSucceeded() || call.needsRetry(),
                        "unexpected status",
                        call,
                        call.result().error());
            }
            List<Call> successes =
                    race.calls().stream().filter(Call::hasSucceeded).toList();
            boolean complete = race.calls().stream()
                    .allMatch(call -> successes.stream()
                            .anyMatch(success -> success.request().equals(call.request())
                                    && success.endMicros() >= call.endMicros()));
            violations.requireThat(complete, "a request never succeeded", race);
            if (race.kind() == CreditRace.Kind.SPENDING) {
                successes.forEach(call -> violations.requireThat(
                        getTransfer(call).hasCompleted(),
                        "money that had arrived could not be spent",
                        call,
                        getTransfer(call)));
            } else if (complete) {
                checkRestriction(race, successes, violations);
            }
        }
    }

    private static void checkRestriction(CreditRace race, List<Call> successes, Violations violations) {
        List<Call> reads = successes.stream()
                .filter(call -> call.request().operation() == Operation.GET_ACCOUNT)
                .toList();
        List<Call> outcomes = successes.stream()
                .filter(call -> call.result().transfers().stream().anyMatch(Transfer::hasTerminated))
                .toList();
        long initialBalance = getBalance(reads.getFirst());
        long paidAmount = outcomes.stream()
                .mapToLong(call -> getTransfer(call).capturedAmount())
                .sum();
        violations.requireThat(
                getBalance(reads.getLast()) == initialBalance + paidAmount,
                "a payee's balance differs from the completed payments",
                race);
        Call firstRestrictedRead = reads.get(1);
        // A closure's own response is the first view of the closed account.
        Call restrictedView = successes.stream()
                .filter(call -> call.request().operation() == Operation.UPDATE_ACCOUNT)
                .findFirst()
                .orElse(firstRestrictedRead);
        long earlyAmountMask = getBalance(restrictedView) - initialBalance;
        for (Call outcome : outcomes) {
            Transfer transfer = getTransfer(outcome);
            if (transfer.hasCompleted()) {
                violations.requireThat(
                        (earlyAmountMask & transfer.amount()) != 0 || passesRestriction(race.kind(), transfer),
                        "a payee was credited after the acknowledgement of a restriction",
                        race.kind(),
                        restrictedView,
                        transfer);
            } else {
                violations.requireThat(
                        hasCause(race, outcome),
                        "no restriction or deadline caused the outcome",
                        race.kind(),
                        transfer);
            }
        }
    }

    private static boolean passesRestriction(CreditRace.Kind kind, Transfer transfer) {
        return kind == CreditRace.Kind.CREDIT_APPROVAL
                && (transfer.kind().equals("hold")
                        || transfer.findStep("payee_approve").isPresent());
    }

    private static boolean hasCause(CreditRace race, Call outcome) {
        Transfer transfer = getTransfer(outcome);
        boolean mayBeRestricted = race.calls().stream()
                .anyMatch(call -> call.request().operation().isUpdate()
                        && call.mayHaveEffect()
                        && call.startMicros() < outcome.endMicros());
        return switch (String.valueOf(transfer.reason())) {
            case "expired" -> transfer.steps().getLast().parseTimeMicros() >= transfer.parseDeadlineMicros();
            case "payee_closed" -> mayBeRestricted && race.kind() == CreditRace.Kind.CLOSURE;
            case "payee_suspended" -> mayBeRestricted && race.kind() == CreditRace.Kind.SUSPENSION;
            default -> false;
        };
    }

    private static Transfer getTransfer(Call call) {
        return call.result().transfers().getFirst();
    }

    private static long getBalance(Call call) {
        return call.result().accounts().getFirst().balance();
    }
}
