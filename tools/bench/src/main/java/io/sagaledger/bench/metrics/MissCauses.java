package io.sagaledger.bench.metrics;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts misses by error code or compensation reason. Thread-safe. */
public final class MissCauses {
    /** The client has abandoned the request without an answer. */
    public static final String TIMEOUT = "timeout";

    private final Map<String, LongAdder> countsByCause = new ConcurrentHashMap<>();

    public void addMiss(String cause) {
        addMisses(cause, 1);
    }

    public void addMisses(String cause, long count) {
        countsByCause.computeIfAbsent(cause, _ -> new LongAdder()).add(count);
    }

    public Map<String, Long> getCounts() {
        var counts = new TreeMap<String, Long>();
        countsByCause.forEach((cause, count) -> counts.put(cause, count.sum()));
        return counts;
    }
}
