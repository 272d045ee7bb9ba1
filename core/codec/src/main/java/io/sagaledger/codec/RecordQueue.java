package io.sagaledger.codec;

import java.util.ArrayDeque;

/** A reusable sequence of {@link RowRecord}s and single values in one array. The reader removes them in the order and with the types of the writer. */
public final class RecordQueue {
    private static final int INITIAL_CAPACITY = RowRecord.MAX_LENGTH + 1;

    /** An empty queue releases a larger array, which a burst has left behind. */
    private static final int MAX_IDLE_CAPACITY = 1 << 16;

    private final ArrayDeque<byte[]> tails = new ArrayDeque<>(0);
    private long[] values = {};
    private int readIndex;
    private int writeIndex;

    public boolean isEmpty() {
        return readIndex == writeIndex;
    }

    public void addValue(long value) {
        ensureCapacity(1);
        values[writeIndex++] = value;
    }

    public void addRecord(RowRecord record) {
        ensureCapacity(record.getCapacity());
        writeIndex += record.copyValuesTo(values, writeIndex);
        if (record.hasTail()) {
            tails.add(record.getTail());
        }
    }

    /** Returns what {@link #removeValue} would. */
    public long peekValue() {
        return values[readIndex];
    }

    public long removeValue() {
        long value = values[readIndex];
        advanceReadIndex(1);
        return value;
    }

    public void removeRecord(RowRecord target) {
        advanceReadIndex(target.copyValuesFrom(values, readIndex));
        if (target.hasTail()) {
            target.setTail(tails.remove());
        }
    }

    private void advanceReadIndex(int count) {
        readIndex += count;
        if (readIndex == writeIndex) {
            readIndex = 0;
            writeIndex = 0;
            if (values.length > MAX_IDLE_CAPACITY) {
                values = new long[0];
            }
        }
    }

    private void ensureCapacity(int count) {
        if (count <= values.length - writeIndex) {
            return;
        }
        int length = writeIndex - readIndex;
        long[] target = 2 * (length + count) <= values.length
                ? values
                : new long[Math.max(INITIAL_CAPACITY, 2 * values.length)];
        System.arraycopy(values, readIndex, target, 0, length);
        values = target;
        readIndex = 0;
        writeIndex = length;
    }
}
