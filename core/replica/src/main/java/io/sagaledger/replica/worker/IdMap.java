package io.sagaledger.replica.worker;

import com.carrotsearch.hppc.BitSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A map for ids that are issued in sequence and mostly removed in that order. An id's low bits index a ring, so consecutive operations
 * share cache lines. A value that outlives a turn of the ring moves to a hash map.
 */
public final class IdMap<V> {
    private static final int MAX_SLOTS_PER_VALUE = 16;

    private final Map<Long, V> overflow = new HashMap<>();
    private long[] ids = new long[16];
    private List<@Nullable V> values = createSlots(ids.length);

    /** Answers most lookups of absent ids from a few cache lines. */
    private final BitSet occupiedSlots = new BitSet();

    private long maxOverflowId = Long.MIN_VALUE;
    private int size;

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    boolean containsKey(long id) {
        return isInRing(id) || (id <= maxOverflowId && overflow.containsKey(id));
    }

    /** Adds a value whose {@code id} is not in the map. */
    public void add(long id, V value) {
        size++;
        if (occupiedSlots.get(getSlot(id)) && ids.length < (long) MAX_SLOTS_PER_VALUE * size) {
            growRing();
        }
        insertIntoRing(id, value);
    }

    @Nullable
    public V remove(long id) {
        V removed = isInRing(id) ? clearSlot(getSlot(id)) : id <= maxOverflowId ? overflow.remove(id) : null;
        if (removed != null) {
            size--;
        }
        return removed;
    }

    /** Removes the matching values and returns them in the order of their ids. */
    public List<V> removeIf(Predicate<V> predicate) {
        if (size == 0) {
            return List.of();
        }
        Map<Long, V> matches = new TreeMap<>();
        BiConsumer<Long, V> collector = (id, value) -> {
            if (predicate.test(value)) {
                matches.put(id, value);
            }
        };
        overflow.forEach(collector);
        forEachSlot(ids, values, collector);
        matches.keySet().forEach(this::remove);
        return List.copyOf(matches.values());
    }

    private boolean isInRing(long id) {
        return occupiedSlots.get(getSlot(id)) && ids[getSlot(id)] == id;
    }

    private @Nullable V clearSlot(int slot) {
        occupiedSlots.clear(slot);
        return values.set(slot, null);
    }

    private int getSlot(long id) {
        return (int) id & (ids.length - 1);
    }

    private void insertIntoRing(long id, V value) {
        int slot = getSlot(id);
        V evicted = values.set(slot, value);
        if (evicted != null) {
            overflow.put(ids[slot], evicted);
            maxOverflowId = Math.max(maxOverflowId, ids[slot]);
        }
        ids[slot] = id;
        occupiedSlots.set(slot);
    }

    private void growRing() {
        long[] oldIds = ids;
        List<@Nullable V> oldValues = values;
        ids = new long[2 * oldIds.length];
        values = createSlots(ids.length);
        occupiedSlots.clear();
        forEachSlot(oldIds, oldValues, this::insertIntoRing);
    }

    private void forEachSlot(long[] slotIds, List<@Nullable V> slotValues, BiConsumer<Long, V> action) {
        for (int slot = 0; slot < slotIds.length; slot++) {
            V value = slotValues.get(slot);
            if (value != null) {
                action.accept(slotIds[slot], value);
            }
        }
    }

    private List<@Nullable V> createSlots(int count) {
        return new ArrayList<>(Collections.nCopies(count, null));
    }
}
