package io.sagaledger.approval;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Items grouped by the millisecond at which they are due. With millions of items, a heap would miss the cache at every level. */
final class TimerQueue<T> {
    private final NavigableMap<Long, List<T>> itemsByDueMillis = new TreeMap<>();

    void addItem(long dueMillis, T item) {
        itemsByDueMillis.computeIfAbsent(dueMillis, _ -> new ArrayList<>()).add(item);
    }

    void removeDueItems(long nowMillis, Consumer<T> consumer) {
        while (!itemsByDueMillis.isEmpty() && itemsByDueMillis.firstKey() <= nowMillis) {
            itemsByDueMillis.pollFirstEntry().getValue().forEach(consumer);
        }
    }
}
