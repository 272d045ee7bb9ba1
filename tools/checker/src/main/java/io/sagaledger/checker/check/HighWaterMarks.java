package io.sagaledger.checker.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** For each key, the highest value that had been observed by any time. */
final class HighWaterMarks<K> {
    private final Map<K, NavigableMap<Long, Long>> marks = new HashMap<>();

    /** For one key, {@code timeMicros} must not decrease between calls. */
    void addObservation(K key, long timeMicros, long value) {
        if (value > getMarkBefore(key, Long.MAX_VALUE)) {
            marks.computeIfAbsent(key, _ -> new TreeMap<>()).put(timeMicros, value);
        }
    }

    /** Returns 0 if nothing was observed before {@code timeMicros}. */
    long getMarkBefore(K key, long timeMicros) {
        Map.Entry<Long, Long> mark =
                marks.getOrDefault(key, Collections.emptyNavigableMap()).lowerEntry(timeMicros);
        return mark == null ? 0 : mark.getValue();
    }
}
