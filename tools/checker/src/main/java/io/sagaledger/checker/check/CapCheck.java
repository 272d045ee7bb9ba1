package io.sagaledger.checker.check;

import io.sagaledger.checker.history.CapMovement;
import io.sagaledger.checker.history.CapReading;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The capped bank's exposure never exceeds its cap, counts each movement once, and leaves exactly the headroom to pay. */
final class CapCheck implements Check {
    private static final Set<String> POSSIBLE_OUTCOMES =
            Set.of(CapMovement.APPLIED, CapMovement.UNKNOWN, CapMovement.DECLINED, "expired");

    @Override
    public String getName() {
        return "P14 A net debit cap is never exceeded";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        checkEvents(history.capMovements, history.capReadings, violations);
    }

    static void checkEvents(List<CapMovement> movements, List<CapReading> readings, Violations violations) {
        for (CapMovement movement : movements) {
            violations.requireThat(
                    isOutcomePossible(movement), "a request of the capped bank has a wrong outcome", movement);
            long minExposure = computeMinExposure(movements, movement.endMicros(), movement.endMicros());
            violations.requireThat(
                    minExposure <= CapMovement.MAX_CAP_AMOUNT,
                    "the acknowledged debits exceed the cap",
                    movement,
                    minExposure);
        }
        for (CapReading reading : readings) {
            long minExposure = computeMinExposure(movements, reading.startMicros(), reading.endMicros());
            long maxExposure = Math.min(CapMovement.MAX_CAP_AMOUNT, computeMaxExposure(movements, reading));
            violations.requireThat(
                    reading.exposure() >= minExposure && reading.exposure() <= maxExposure,
                    "an exposure is outside its bounds",
                    reading,
                    minExposure,
                    maxExposure);
        }
    }

    private static boolean isOutcomePossible(CapMovement movement) {
        return switch (movement.key()) {
            case CapMovement.EXCESS_KEY -> movement.outcome().equals(CapMovement.DECLINED);
            case CapMovement.HEADROOM_KEY -> movement.outcome().equals(CapMovement.APPLIED);
            default ->
                POSSIBLE_OUTCOMES.contains(movement.outcome())
                        && (movement.amount() > 0 || !movement.outcome().equals(CapMovement.DECLINED));
        };
    }

    /** Sums the increases that were acknowledged by {@code startMicros}, and the decreases that can have happened by {@code endMicros}. */
    private static long computeMinExposure(List<CapMovement> movements, long startMicros, long endMicros) {
        return sumAmounts(
                movements,
                movement -> movement.amount() > 0
                        ? isAppliedBy(movement, startMicros)
                        : mayBeApplied(movement) && movement.startMicros() <= endMicros);
    }

    /** A debit that fails reserves its amount until it ends. */
    private static long computeMaxExposure(List<CapMovement> movements, CapReading reading) {
        return sumAmounts(
                movements,
                movement -> movement.amount() > 0
                        ? movement.startMicros() <= reading.endMicros()
                                && (mayBeApplied(movement) || movement.endMicros() >= reading.startMicros())
                        : isAppliedBy(movement, reading.startMicros()));
    }

    private static boolean isAppliedBy(CapMovement movement, long timeMicros) {
        return movement.outcome().equals(CapMovement.APPLIED) && movement.endMicros() <= timeMicros;
    }

    private static boolean mayBeApplied(CapMovement movement) {
        return movement.outcome().equals(CapMovement.APPLIED)
                || movement.outcome().equals(CapMovement.UNKNOWN);
    }

    private static long sumAmounts(List<CapMovement> movements, Predicate<CapMovement> filter) {
        return movements.stream().filter(filter).mapToLong(CapMovement::amount).sum();
    }
}
