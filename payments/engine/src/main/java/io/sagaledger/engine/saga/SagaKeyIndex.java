package io.sagaledger.engine.saga;

import io.sagaledger.codec.Row;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.ledger.table.SlotIndex;
import io.sagaledger.ledger.table.SlotTable;
import java.util.function.IntPredicate;

/**
 * Maps a key hash to the slots of the in-flight sagas that have it.
 *
 * <p>Changes wait in a queue until a lookup needs them or the queue is full. Their cache misses then overlap.
 */
final class SagaKeyIndex {
    private static final int MAX_QUEUED_COUNT = 256;
    /** Low, because insertions, removals and lookups of absent keys scan to the next empty bucket. */
    private static final int MAX_LOAD_PERCENT = 40;

    private final SlotTable sagas;
    private final SlotIndex index = new SlotIndex(1, MAX_LOAD_PERCENT);
    private final int[] queuedTags = new int[MAX_QUEUED_COUNT];
    /** A negative slot is a removal. */
    private final int[] queuedSlots = new int[MAX_QUEUED_COUNT];

    private int queuedCount;

    /** Keeps the compiler from eliminating the reads of {@link #applyChanges}. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    SagaKeyIndex(SlotTable sagas) {
        this.sagas = sagas;
    }

    void add(long keyHash, int slot) {
        queueChange(keyHash, slot);
    }

    void remove(long keyHash, int slot) {
        queueChange(keyHash, -slot);
    }

    /** Returns the slot of a saga that has {@code keyHash} and satisfies {@code filter}, or {@link SlotTable#NO_SLOT}. */
    int findSlot(long keyHash, IntPredicate filter) {
        int slot = probeIndex(keyHash, filter);
        if (slot != SlotTable.NO_SLOT || queuedCount == 0) {
            return slot;
        }
        applyChanges();
        return probeIndex(keyHash, filter);
    }

    /** See {@link RowMap#prefetchRows}. */
    long prefetchBuckets(long[] keyHashes, int count) {
        long sum = 0;
        for (int position = 0; position < count; position++) {
            sum += index.prefetchBuckets((int) keyHashes[position]);
        }
        return sum;
    }

    /** Returns the slot that {@link #findSlot} probably returns, without reading a row. */
    int guessSlot(long keyHash) {
        return index.guessSlot((int) keyHash);
    }

    /** Applies the queued changes. Until then an entry can name a slot that is free or reused. */
    void applyChanges() {
        long sum = 0;
        for (int change = 0; change < queuedCount; change++) {
            sum += index.prefetchBuckets(queuedTags[change]);
        }
        prefetchSink = sum;
        for (int change = 0; change < queuedCount; change++) {
            if (queuedSlots[change] > 0) {
                index.add(queuedTags[change], queuedSlots[change]);
            } else {
                index.remove(queuedTags[change], -queuedSlots[change]);
            }
        }
        queuedCount = 0;
    }

    private void queueChange(long keyHash, int signedSlot) {
        queuedTags[queuedCount] = (int) keyHash;
        queuedSlots[queuedCount++] = signedSlot;
        if (queuedCount == MAX_QUEUED_COUNT) {
            applyChanges();
        }
    }

    private int probeIndex(long keyHash, IntPredicate filter) {
        int tag = (int) keyHash;
        for (int position = index.findPosition(tag);
                position != SlotIndex.NO_POSITION;
                position = index.findNextPosition(tag, position)) {
            int slot = index.getSlot(tag, position);
            Row row = sagas.get(slot);
            if (TransferRow.KEY_HASH.get(row) == keyHash && !SagaRow.isFree(row) && filter.test(slot)) {
                return slot;
            }
        }
        return SlotTable.NO_SLOT;
    }
}
