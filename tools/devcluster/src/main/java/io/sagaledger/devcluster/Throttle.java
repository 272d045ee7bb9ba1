package io.sagaledger.devcluster;

import java.util.List;
import java.util.OptionalInt;

/**
 * The part of the time for which processes are stopped, as on a machine whose CPU time is stolen.
 *
 * @param stoppedPercent 0 ends the throttle
 */
public record Throttle(List<Long> processIds, int stoppedPercent) {
    public static final String ACTION = "throttle=PERCENT";

    private static final String PREFIX = "throttle=";

    /** Returns the percentage of an action such as {@code throttle=60}, or nothing for another action. */
    public static OptionalInt parseAction(String action) {
        if (!action.startsWith(PREFIX)) {
            return OptionalInt.empty();
        }
        String percent = action.substring(PREFIX.length());
        if (!percent.matches("\\d{1,2}")) {
            throw new IllegalArgumentException("action=%s needs a whole percentage from 0 to 99".formatted(action));
        }
        return OptionalInt.of(Integer.parseInt(percent));
    }
}
