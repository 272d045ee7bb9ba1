package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Micros;

/** Log time that jumps ahead ends holds early, and hides late ones from the checks of P2 and P4. */
final class LogTimeCheck implements Check {
    private static final long MAX_LEAD_MICROS = 10 * Micros.PER_SECOND;

    @Override
    public String getName() {
        return "Log time is not ahead";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        history.forEachObservation((call, transfer) -> violations.requireThat(
                transfer.steps().stream()
                        .allMatch(step -> step.parseTimeMicros() <= call.endMicros() + MAX_LEAD_MICROS),
                "a step's time is ahead of the checker's clock",
                call,
                transfer));
    }
}
