package io.sagaledger.bench.metrics;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The wrong answers of a run. Messages that differ only in their values are of one kind. Thread-safe. */
public final class ViolationLog {
    private static final int MAX_MESSAGES_PER_KIND = 50;
    /** A word with a digit, such as an id, a key or an amount. A status is part of the kind. */
    private static final Pattern VALUE = Pattern.compile("(?<![\\w-]|status=)(?=[\\w-]*\\d)[\\w-]+");

    private final Consumer<String> messageSink;
    private final Map<String, Long> countsByKind = new LinkedHashMap<>();
    private final List<String> violations = new ArrayList<>();

    public ViolationLog() {
        this(_ -> {});
    }

    /** {@code messageSink} receives every message, one at a time. */
    public ViolationLog(Consumer<String> messageSink) {
        this.messageSink = messageSink;
    }

    public synchronized void addViolation(String message) {
        messageSink.accept(message);
        if (countsByKind.merge(VALUE.matcher(message).replaceAll("#"), 1L, Long::sum) <= MAX_MESSAGES_PER_KIND) {
            violations.add(message);
        }
    }

    public synchronized long getViolationCount() {
        return countsByKind.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized Map<String, Long> getCountsByKind() {
        return new LinkedHashMap<>(countsByKind);
    }

    /** Returns the messages of the first violations of each kind. */
    public synchronized List<String> getViolations() {
        return List.copyOf(violations);
    }
}
