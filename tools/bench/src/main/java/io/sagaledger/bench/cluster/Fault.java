package io.sagaledger.bench.cluster;

import io.sagaledger.devcluster.LinkCondition;
import io.sagaledger.devcluster.Throttle;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A scheduled fault, with the actions and targets of {@code dev fault}, or the silence of a bank of {@code scheme}.
 *
 * @param atSeconds measured from the end of the first warm-up
 */
public record Fault(double atSeconds, String action, List<String> targets) {
    private static final List<String> ACTIONS =
            List.of("kill", "power-off", "restart", "pause", "resume", "wipe", "partition", "heal");
    private static final Set<String> OUTAGE_ACTIONS = Set.of("kill", "power-off", "pause", "partition");
    private static final Set<String> RECOVERY_ACTIONS = Set.of("restart", "resume", "heal");

    private static final Pattern SILENCE = Pattern.compile("silence=(\\d{1,5})");

    public Fault {
        if (!Double.isFinite(atSeconds) || atSeconds < 0) {
            throw new IllegalArgumentException("at_s=%s must be a number of at least 0".formatted(atSeconds));
        }
        boolean silence = SILENCE.matcher(action).matches();
        if (!silence
                && !ACTIONS.contains(action)
                && Throttle.parseAction(action).isEmpty()
                && LinkCondition.parseAction(action).isEmpty()) {
            throw new IllegalArgumentException("action=%s is not one of %s, %s, %s, silence=SECONDS"
                    .formatted(action, ACTIONS, Throttle.ACTION, LinkCondition.ACTIONS));
        }
        if (targets.isEmpty() && !action.equals("heal")) {
            throw new IllegalArgumentException("action=%s requires a target".formatted(action));
        }
        for (String target : targets) {
            if (silence && !target.matches("b[1-9]\\d{0,3}")) {
                throw new IllegalArgumentException(
                        "target=%s must be a bank, such as b1 for the largest".formatted(target));
            }
            if (!silence && !target.matches("s\\d+(n\\d+)?")) {
                throw new IllegalArgumentException("target=%s must be a site (s2) or a node (s2n1)".formatted(target));
            }
        }
    }

    /** Parses {@code AT_S:ACTION[:TARGET[,TARGET...]]}. */
    public static Fault parseFault(String text) {
        String[] parts = text.split(":", 3);
        if (parts.length < 2 || !parts[0].matches("\\d+(\\.\\d+)?")) {
            throw new IllegalArgumentException(
                    "fault=%s must be AT_S:ACTION:TARGET, such as 30:pause:s2".formatted(text));
        }
        return new Fault(
                Double.parseDouble(parts[0]), parts[1], parts.length == 2 ? List.of() : parseTargets(parts[2]));
    }

    public static List<String> parseTargets(String text) {
        return Arrays.stream(text.split("[,\\s]", -1))
                .filter(target -> !target.isEmpty())
                .toList();
    }

    @Override
    public String toString() {
        return atSeconds + ":" + action + ":" + String.join(",", targets);
    }

    public boolean silencesBanks() {
        return SILENCE.matcher(action).matches();
    }

    public int getSilenceSeconds() {
        return Integer.parseInt(action.substring(action.indexOf('=') + 1));
    }

    /** Returns the indexes of the silent banks, from 0 for the largest, or nothing for another fault. */
    public IntStream getSilentBankIndexes() {
        return targets.stream()
                .filter(_ -> silencesBanks())
                .mapToInt(target -> Integer.parseInt(target.substring(1)) - 1);
    }

    public boolean startsOutage() {
        return OUTAGE_ACTIONS.contains(action);
    }

    boolean killsProcesses() {
        return action.equals("kill") || action.equals("power-off") || action.equals("restart");
    }

    boolean partitionsSingleNode() {
        return action.equals("partition") && targets.stream().anyMatch(target -> target.contains("n"));
    }

    public boolean endsOutage() {
        return RECOVERY_ACTIONS.contains(action);
    }
}
