package io.sagaledger.bench.client;

import org.jspecify.annotations.Nullable;

/** The unanswered operations of one connection, in a ring buffer indexed by their position on the connection. */
final class OutstandingTable {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable Operation[] slots = new Operation[INITIAL_CAPACITY];
    /** The index of the oldest unanswered operation, or {@code nextIndex} if there is none. */
    private long oldestIndex;

    private long nextIndex;

    long addOperation(Operation operation) {
        if (nextIndex - oldestIndex == slots.length) {
            @Nullable Operation[] larger = new Operation[2 * slots.length];
            for (long index = oldestIndex; index < nextIndex; index++) {
                larger[(int) (index & (larger.length - 1))] = slots[getSlot(index)];
            }
            slots = larger;
        }
        slots[getSlot(nextIndex)] = operation;
        return nextIndex++;
    }

    /** Returns null if {@code index} was never added or is already removed. */
    @Nullable
    Operation findOperation(long index) {
        return index < oldestIndex || index >= nextIndex ? null : slots[getSlot(index)];
    }

    /** Returns null if {@code index} was never added or is already removed. */
    @Nullable
    Operation removeOperation(long index) {
        Operation operation = findOperation(index);
        if (operation == null) {
            return null;
        }
        slots[getSlot(index)] = null;
        while (oldestIndex < nextIndex && slots[getSlot(oldestIndex)] == null) {
            oldestIndex++;
        }
        return operation;
    }

    @Nullable
    Operation removeOldest() {
        return removeOperation(oldestIndex);
    }

    @Nullable
    Operation getOldest() {
        return slots[getSlot(oldestIndex)];
    }

    private int getSlot(long index) {
        return (int) (index & (slots.length - 1));
    }
}
