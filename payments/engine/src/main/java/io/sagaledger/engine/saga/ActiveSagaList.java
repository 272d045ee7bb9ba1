package io.sagaledger.engine.saga;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.SlotTable;
import java.util.function.IntConsumer;

/** The sagas that wait for anything but a decision, in the order of their activation, as a doubly linked list through their rows. */
final class ActiveSagaList {
    private final SlotTable sagas;
    private int firstSlot = SlotTable.NO_SLOT;
    private int lastSlot = SlotTable.NO_SLOT;
    private int size;
    /** The number of elements that were activated under an earlier epoch. */
    private int inheritedCount;

    ActiveSagaList(SlotTable sagas) {
        this.sagas = sagas;
    }

    int getInheritedCount() {
        return inheritedCount;
    }

    /** Returns the activation time of the first element, or 0 if there is none. */
    long getOldestActivationMillis() {
        return size == 0 ? 0 : SagaRow.getActivation(sagas.get(firstSlot)).timeMillis();
    }

    /** {@code action} may remove its slot. */
    void forEachSlot(IntConsumer action) {
        int slot = firstSlot;
        while (slot != SlotTable.NO_SLOT) {
            int nextSlot = sagas.get(slot).getInt(SagaRow.NEXT_ACTIVE);
            action.accept(slot);
            slot = nextSlot;
        }
    }

    void markAllInherited() {
        inheritedCount = size;
    }

    void add(int slot) {
        linkSlots(lastSlot, slot);
        linkSlots(slot, SlotTable.NO_SLOT);
        size++;
    }

    void remove(int slot, long currentEpoch) {
        Row row = sagas.get(slot);
        linkSlots(row.getInt(SagaRow.PREVIOUS_ACTIVE), row.getInt(SagaRow.NEXT_ACTIVE));
        size--;
        if (inheritedCount > 0 && SagaRow.getActivation(row).epoch() < currentEpoch) {
            inheritedCount--;
        }
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(firstSlot);
        writer.writeVarLong(lastSlot);
        writer.writeVarLong(size);
        writer.writeVarLong(inheritedCount);
    }

    void restore(ByteReader reader) {
        firstSlot = reader.readVarInt();
        lastSlot = reader.readVarInt();
        size = reader.readVarInt();
        inheritedCount = reader.readVarInt();
    }

    private void linkSlots(int previousSlot, int nextSlot) {
        if (previousSlot == SlotTable.NO_SLOT) {
            firstSlot = nextSlot;
        } else {
            sagas.get(previousSlot).set(SagaRow.NEXT_ACTIVE, nextSlot);
        }
        if (nextSlot == SlotTable.NO_SLOT) {
            lastSlot = previousSlot;
        } else {
            sagas.get(nextSlot).set(SagaRow.PREVIOUS_ACTIVE, previousSlot);
        }
    }
}
