package io.sagaledger.bench.metrics;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** The wrong answers of a run. Thread-safe. */
public final class ViolationLog {
    private static final int MAX_MESSAGES = 50;

    private final AtomicLong violationCount = new AtomicLong();
    private final List<String> violations = new CopyOnWriteArrayList<>();

    public void addViolation(String message) {
        if (violationCount.incrementAndGet() <= MAX_MESSAGES) {
            violations.add(message);
        }
    }

    public long getViolationCount() {
        return violationCount.get();
    }

    /** Returns the messages of the first violations. */
    public List<String> getViolations() {
        return List.copyOf(violations);
    }
}
