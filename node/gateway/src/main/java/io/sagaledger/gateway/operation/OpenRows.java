package io.sagaledger.gateway.operation;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The request rows of one event loop that await their responses. They are in a ring, at the low bits of their ids, so no lookup hashes
 * and rows that end together share cache lines. An id whose slot still has a slow row is skipped.
 */
final class OpenRows {
    private static final int INDEX = 0;
    private static final int RESERVED_BYTES = 1;
    private static final int START_NANOS = 2;

    /** The index of the row's run in the high half, and its flags in the low one. */
    private static final int RUN_AND_FLAGS = 3;

    /** 0 in a free slot. */
    private static final int REQUEST_ID = 4;

    private static final int SLOT_WIDTH = 5;
    private static final int REPORTS_DURATION_FLAG = 1;
    private static final int MIN_SLOT_COUNT = 1 << 10;
    private static final int MAX_SLOTS_PER_ROW = 16;

    private long[] slots = new long[SLOT_WIDTH * MIN_SLOT_COUNT];
    private int slotCount = MIN_SLOT_COUNT;
    private int rowCount;
    private long lastRequestId;
    private long nextShrinkId;

    /** Consecutive rows of one source form a run, because storing a reference for each row would cost a memory fence. */
    private @Nullable OperationSource[] sourcesByRun = new OperationSource[1];

    private int[] rowCountsByRun = new int[1];
    private final IntArrayList freeRuns = new IntArrayList();
    private int runCount;
    private int lastRun;

    /** Returns the request id, which is positive and above all earlier ones. */
    long addRow(OperationStart start, boolean reportsDuration) {
        if (2 * rowCount >= slotCount) {
            tryResizeRing(2 * slotCount);
        } else if (lastRequestId >= nextShrinkId) {
            nextShrinkId = lastRequestId + slotCount;
            if (slotCount > MIN_SLOT_COUNT && rowCount < slotCount / MAX_SLOTS_PER_ROW) {
                tryResizeRing(slotCount / 2);
            }
        }
        int offset;
        do {
            offset = getOffset(++lastRequestId);
        } while (slots[offset + REQUEST_ID] != 0);
        slots[offset + INDEX] = start.index();
        slots[offset + RESERVED_BYTES] = start.reservedBytes();
        slots[offset + START_NANOS] = start.startNanos();
        slots[offset + RUN_AND_FLAGS] =
                ((long) joinRun(start.source()) << Integer.SIZE) | (reportsDuration ? REPORTS_DURATION_FLAG : 0);
        slots[offset + REQUEST_ID] = lastRequestId;
        rowCount++;
        return lastRequestId;
    }

    boolean reportsDuration(long requestId) {
        return (slots[getOffset(requestId) + RUN_AND_FLAGS] & REPORTS_DURATION_FLAG) != 0;
    }

    OperationStart removeRow(long requestId) {
        int offset = getOffset(requestId);
        if (slots[offset + REQUEST_ID] != requestId) {
            throw new IllegalStateException("requestId=%d is not open".formatted(requestId));
        }
        long runAndFlags = slots[offset + RUN_AND_FLAGS];
        var start = new OperationStart(
                leaveRun((int) (runAndFlags >>> Integer.SIZE)),
                slots[offset + INDEX],
                slots[offset + RESERVED_BYTES],
                slots[offset + START_NANOS]);
        slots[offset + REQUEST_ID] = 0;
        if (--rowCount == 0 && slotCount > MIN_SLOT_COUNT) {
            tryResizeRing(MIN_SLOT_COUNT);
        }
        return start;
    }

    private int getOffset(long requestId) {
        return getOffset(requestId, slotCount);
    }

    private static int getOffset(long requestId, int ringSlotCount) {
        return SLOT_WIDTH * ((int) requestId & (ringSlotCount - 1));
    }

    /** Does nothing if two rows would share a slot, which only happens in a smaller ring. */
    private void tryResizeRing(int newSlotCount) {
        long[] newSlots = new long[SLOT_WIDTH * newSlotCount];
        for (int offset = 0; offset < slots.length; offset += SLOT_WIDTH) {
            long requestId = slots[offset + REQUEST_ID];
            if (requestId != 0) {
                int newOffset = getOffset(requestId, newSlotCount);
                if (newSlots[newOffset + REQUEST_ID] != 0) {
                    return;
                }
                System.arraycopy(slots, offset, newSlots, newOffset, SLOT_WIDTH);
            }
        }
        slots = newSlots;
        slotCount = newSlotCount;
    }

    @SuppressWarnings("ReferenceEquality")
    private int joinRun(OperationSource source) {
        if (sourcesByRun[lastRun] != source) {
            lastRun = freeRuns.isEmpty() ? runCount++ : freeRuns.removeLast();
            if (lastRun == sourcesByRun.length) {
                sourcesByRun = Arrays.copyOf(sourcesByRun, 2 * lastRun);
                rowCountsByRun = Arrays.copyOf(rowCountsByRun, 2 * lastRun);
            }
            sourcesByRun[lastRun] = source;
        }
        rowCountsByRun[lastRun]++;
        return lastRun;
    }

    private OperationSource leaveRun(int run) {
        OperationSource source = Objects.requireNonNull(sourcesByRun[run]);
        if (--rowCountsByRun[run] == 0) {
            sourcesByRun[run] = null;
            freeRuns.add(run);
        }
        return source;
    }
}
