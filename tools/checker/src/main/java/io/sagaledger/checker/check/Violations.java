package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts the violations of one check and keeps the first few messages. */
final class Violations {
    private static final int MAX_MESSAGES = 5;

    private final List<String> messages = new ArrayList<>();
    private int assertionCount;
    private int violationCount;

    /** Records {@code message} with {@code evidence} if {@code condition} is false. */
    void requireThat(boolean condition, String message, @Nullable Object... evidence) {
        assertionCount++;
        if (!condition && violationCount++ < MAX_MESSAGES) {
            messages.add(Arrays.stream(evidence)
                    .map(item -> item instanceof Call call ? call.formatDescription() : String.valueOf(item))
                    .collect(Collectors.joining("; ", message + ": ", "")));
        }
    }

    CheckResult toResult(String name) {
        return new CheckResult(name, assertionCount, violationCount, List.copyOf(messages));
    }
}
