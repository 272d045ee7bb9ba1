package io.sagaledger.bench.metrics;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The wrong answers of a run, and the causes of its misses. Thread-safe. */
public final class ViolationLog {
    private static final int MAX_MESSAGES = 50;

    private final AtomicLong violationCount = new AtomicLong();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final Map<String, LongAdder> missCauses = new ConcurrentHashMap<>();

    public void addViolation(String message) {
        if (violationCount.incrementAndGet() <= MAX_MESSAGES) {
            violations.add(message);
        }
    }

    public void addMissCause(String cause) {
        missCauses.computeIfAbsent(cause, _ -> new LongAdder()).increment();
    }

    public long getViolationCount() {
        return violationCount.get();
    }

    /** Returns the messages of the first violations. */
    public List<String> getViolations() {
        return List.copyOf(violations);
    }

    public Map<String, Long> getMissCauses() {
        var counts = new TreeMap<String, Long>();
        missCauses.forEach((cause, count) -> counts.put(cause, count.sum()));
        return counts;
    }
}
