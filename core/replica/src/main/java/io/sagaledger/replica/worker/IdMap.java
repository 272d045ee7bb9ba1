package io.sagaledger.replica.worker;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A map for ids that are issued in sequence and mostly removed in that order. Consecutive ids share a chunk, and so their cache lines. A
 * chunk is usually in the young generation, where storing a reference needs no memory fence.
 */
public final class IdMap<V> {
    private static final int CHUNK_SHIFT = 5;
    private static final int CHUNK_SIZE = 1 << CHUNK_SHIFT;

    private static final class Chunk {
        final @Nullable Object[] values = new Object[CHUNK_SIZE];
        int occupiedMask;
    }

    private final LongObjectHashMap<Chunk> chunks = new LongObjectHashMap<>();
    private int size;

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public boolean containsKey(long id) {
        Chunk chunk = chunks.get(id >> CHUNK_SHIFT);
        return chunk != null && (chunk.occupiedMask & (1 << getIndex(id))) != 0;
    }

    public @Nullable V get(long id) {
        Chunk chunk = chunks.get(id >> CHUNK_SHIFT);
        return chunk == null ? null : getValue(chunk, getIndex(id));
    }

    /** Adds a value whose {@code id} is not in the map. */
    public void add(long id, V value) {
        Chunk chunk = chunks.get(id >> CHUNK_SHIFT);
        if (chunk == null) {
            chunk = new Chunk();
            chunks.put(id >> CHUNK_SHIFT, chunk);
        }
        chunk.values[getIndex(id)] = value;
        chunk.occupiedMask |= 1 << getIndex(id);
        size++;
    }

    public @Nullable V remove(long id) {
        Chunk chunk = chunks.get(id >> CHUNK_SHIFT);
        int index = getIndex(id);
        if (chunk == null || (chunk.occupiedMask & (1 << index)) == 0) {
            return null;
        }
        V removed = getValue(chunk, index);
        chunk.values[index] = null;
        chunk.occupiedMask &= ~(1 << index);
        if (chunk.occupiedMask == 0) {
            chunks.remove(id >> CHUNK_SHIFT);
        }
        size--;
        return removed;
    }

    /** Visits the ids in an unspecified order. */
    private void forEachId(LongConsumer action) {
        for (var cursor : chunks) {
            for (int mask = cursor.value.occupiedMask; mask != 0; mask &= mask - 1) {
                action.accept((cursor.key << CHUNK_SHIFT) + Integer.numberOfTrailingZeros(mask));
            }
        }
    }

    /** Removes the matching values and returns them in the order of their ids. */
    public List<V> removeIf(Predicate<V> predicate) {
        if (size == 0) {
            return List.of();
        }
        Map<Long, V> matches = new TreeMap<>();
        forEachId(id -> {
            V value = Objects.requireNonNull(get(id));
            if (predicate.test(value)) {
                matches.put(id, value);
            }
        });
        matches.keySet().forEach(this::remove);
        return List.copyOf(matches.values());
    }

    @SuppressWarnings("unchecked")
    private @Nullable V getValue(Chunk chunk, int index) {
        return (V) chunk.values[index];
    }

    private static int getIndex(long id) {
        return (int) id & (CHUNK_SIZE - 1);
    }
}
