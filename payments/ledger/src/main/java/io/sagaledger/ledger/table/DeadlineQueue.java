package io.sagaledger.ledger.table;

import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import java.util.stream.IntStream;

/** A binary min-heap of {@link SlotTable} slots by deadline, with removal of any slot in logarithmic time. */
public final class DeadlineQueue {
    private static final int DEADLINE = 0;
    private static final int SLOT = 1;
    private static final int HEAP_INDEX = 0;

    private final RowList heap = new RowList(2);
    private final RowList heapIndexesBySlot = new RowList(1);

    /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if the queue is empty. */
    public long getFirstDeadline() {
        return heap.size() == 0 ? Long.MAX_VALUE : getDeadline(0);
    }

    public int getFirstSlot() {
        return heap.get(0).getInt(SLOT);
    }

    /** Returns the deadline of {@code slot}, which is in the queue. */
    public long getSlotDeadline(int slot) {
        return getDeadline(heapIndexesBySlot.get(slot).getInt(HEAP_INDEX));
    }

    public int[] listSlots() {
        return IntStream.range(0, heap.size())
                .map(index -> heap.get(index).getInt(SLOT))
                .toArray();
    }

    public void add(int slot, long deadline) {
        while (heapIndexesBySlot.size() <= slot) {
            heapIndexesBySlot.appendRow();
        }
        setNode(siftUp(heap.appendRow(), deadline), deadline, slot);
    }

    /** Removes {@code slot}, which is in the queue. */
    public void remove(int slot) {
        int index = heapIndexesBySlot.get(slot).getInt(HEAP_INDEX);
        Row last = heap.get(heap.size() - 1);
        long lastDeadline = last.get(DEADLINE);
        int lastSlot = last.getInt(SLOT);
        heap.removeLast();
        if (lastSlot != slot) {
            setNode(siftDown(siftUp(index, lastDeadline), lastDeadline), lastDeadline, lastSlot);
        }
    }

    /** Frees the memory of removed nodes. Every slot in the queue is below {@code slotLimit}. */
    public void trimSlots(int slotLimit) {
        heap.truncateRows(heap.size());
        heapIndexesBySlot.truncateRows(slotLimit);
    }

    /** Prefetches the nodes of {@code slots}, which are in the queue. See {@link RowMap#prefetchRows}. */
    public long prefetchNodes(IntArrayList slots) {
        IntArrayList indexes = new IntArrayList(slots.size());
        for (int position = 0; position < slots.size(); position++) {
            indexes.add(heapIndexesBySlot.get(slots.get(position)).getInt(HEAP_INDEX));
        }
        return heap.prefetchRows(indexes.buffer, indexes.size());
    }

    public SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(heap.takeSnapshot(), heapIndexesBySlot.takeSnapshot());
    }

    public void restore(ChunkReader chunks) {
        heap.restore(chunks);
        heapIndexesBySlot.restore(chunks);
    }

    /** Moves the vacant node up past every parent later than {@code deadline}, and returns its new index. */
    private int siftUp(int vacantIndex, long deadline) {
        int index = vacantIndex;
        while (index > 0) {
            int parent = (index - 1) / 2;
            if (getDeadline(parent) <= deadline) {
                break;
            }
            moveNode(parent, index);
            index = parent;
        }
        return index;
    }

    /** Moves the vacant node down past every child earlier than {@code deadline}, and returns its new index. */
    private int siftDown(int vacantIndex, long deadline) {
        int index = vacantIndex;
        while (2 * index + 1 < heap.size()) {

            int child = 2 * index + 1;
            if (child + 1 < heap.size() && getDeadline(child + 1) < getDeadline(child)) {
                child++;
            }
            if (getDeadline(child) >= deadline) {
                break;
            }
            moveNode(child, index);
            index = child;
        }
        return index;
    }

    private long getDeadline(int index) {
        return heap.peekValue(index, DEADLINE);
    }

    private void moveNode(int sourceIndex, int targetIndex) {
        setNode(targetIndex, getDeadline(sourceIndex), (int) heap.peekValue(sourceIndex, SLOT));
    }

    private void setNode(int index, long deadline, int slot) {
        Row node = heap.get(index);
        node.set(DEADLINE, deadline);
        node.set(SLOT, slot);
        heapIndexesBySlot.get(slot).set(HEAP_INDEX, index);
    }
}
