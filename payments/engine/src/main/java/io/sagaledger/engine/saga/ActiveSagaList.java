package io.sagaledger.engine.saga;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.ledger.table.SlotTable;
import java.util.Arrays;
import java.util.Objects;

/**
 * The slots of the sagas that wait for anything but a decision, in the order of their activation. It is a ring, and each row has its
 * position, so a removal only leaves a gap and touches no other row.
 */
final class ActiveSagaList {
    private static final int MIN_CAPACITY = 16;

    private final SlotTable sagas;
    private int[] ring = new int[MIN_CAPACITY];

    // Positions wrap around, so only their differences have a meaning.
    private int firstPosition;
    private int endPosition;
    private int size;

    /** The leading elements that were activated under an earlier epoch. */
    private int inheritedCount;

    private int inheritedEndPosition;

    ActiveSagaList(SlotTable sagas) {
        this.sagas = sagas;
    }

    int getInheritedCount() {
        return inheritedCount;
    }

    /** Returns {@link SlotTable#NO_SLOT} if the list is empty. */
    int getFirstSlot() {
        skipLeadingGaps();
        return ring[getIndex(firstPosition)];
    }

    int[] listSlots() {
        int[] slots = new int[size];
        for (int position = firstPosition, count = 0; count < size; position++) {
            if (ring[getIndex(position)] != SlotTable.NO_SLOT) {
                slots[count++] = ring[getIndex(position)];
            }
        }
        return slots;
    }

    void markAllInherited() {
        inheritedCount = size;
        inheritedEndPosition = endPosition;
    }

    /** Appends {@code slot}, and returns the position that the caller stores in its row. */
    int add(int slot) {
        if (endPosition - firstPosition == ring.length) {
            skipLeadingGaps();
        }
        if (endPosition - firstPosition == ring.length) {
            compactRing();
        }
        ring[getIndex(endPosition)] = slot;
        size++;
        return endPosition++;
    }

    void remove(int position) {
        ring[getIndex(position)] = SlotTable.NO_SLOT;
        size--;
        if (inheritedCount > 0 && position - inheritedEndPosition < 0) {
            inheritedCount--;
        }
    }

    /** Removes the gaps, and leaves the ring a quarter to half full. */
    void compactRing() {
        replaceSlots(listSlots(), inheritedCount);
    }

    void replaceSlots(int[] slots, int leadingInheritedCount) {
        ring = Arrays.copyOf(slots, Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(slots.length)));
        firstPosition = 0;
        endPosition = slots.length;
        size = slots.length;
        inheritedCount = leadingInheritedCount;
        inheritedEndPosition = leadingInheritedCount;
        for (int position = 0; position < slots.length; position++) {
            TransferRow.ACTIVE_POSITION.set(
                    sagas.get(Objects.checkIndex(slots[position], sagas.getSlotLimit())), position);
        }
    }

    SnapshotPart takeSnapshot() {
        int[] slots = listSlots();
        int capturedInheritedCount = inheritedCount;
        return chunks -> {
            ByteWriter writer = new ByteWriter();
            writer.writeVarLongs(Arrays.stream(slots).asLongStream().toArray());
            writer.writeVarLong(capturedInheritedCount);
            chunks.writeLargeItem(writer);
        };
    }

    void restore(ChunkReader chunks) {
        ByteReader reader = chunks.readLargeItem();
        replaceSlots(
                Arrays.stream(reader.readVarLongs())
                        .mapToInt(slot -> (int) slot)
                        .toArray(),
                reader.readVarInt());
    }

    private void skipLeadingGaps() {
        while (firstPosition != endPosition && ring[getIndex(firstPosition)] == SlotTable.NO_SLOT) {
            firstPosition++;
        }
    }

    private int getIndex(int position) {
        return position & (ring.length - 1);
    }
}
