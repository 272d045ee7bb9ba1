package io.sagaledger.replica.result;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.replica.channel.ChannelProgress;
import io.sagaledger.replica.machine.ImpliedMessages;
import io.sagaledger.replica.machine.IrrevocableMessage;
import java.util.Arrays;

/**
 * The irrevocable messages of a shard that may be uncommitted, in log order. It is not replicated. Adding one only appends a record; the
 * hash chains by entity are built when a query needs them. The queries add to a selection, which has the last uncommitted sequence of each
 * destination.
 */
final class IrrevocableMessageIndex implements ImpliedMessages {
    private static final int MIN_CAPACITY = 32;
    private static final int NO_INDEX = -1;

    private static final int DESTINATION = 0;
    private static final int SEQUENCE = 1;
    private static final int ENTITY_KEY = 2;
    private static final int OPERATION_KEY = 3;
    private static final int TIME_MILLIS = 4;
    private static final int HISTORY_OFFSET = 5;
    private static final int COLUMN_COUNT = 6;

    private final ChannelProgress progress;

    private long[] records = {};

    /** By the hash of an entity key, the index of the newest record before {@code chainedEndIndex}. Its length is the capacity. */
    private int[] chainHeads = {};

    private int[] previousIndexes = {};

    /** The records before this one are committed. */
    private int startIndex;

    private int chainedEndIndex;
    private int endIndex;

    /** By destination; 0 unless it is in {@code selectedDestinations}. */
    private final long[] selectedSequences;

    private final IntArrayList selectedDestinations = new IntArrayList();

    IrrevocableMessageIndex(int groupCount, ChannelProgress progress) {
        this.progress = progress;
        selectedSequences = new long[groupCount];
    }

    boolean isEmpty() {
        return startIndex == endIndex;
    }

    /** Neither {@code timeMillis} nor {@code historyOffset} may be below that of the previous message. */
    void addMessage(int destination, long sequence, IrrevocableMessage message, long timeMillis, long historyOffset) {
        if (endIndex == chainHeads.length) {
            compactRecords();
        }
        int offset = endIndex++ * COLUMN_COUNT;
        records[offset + DESTINATION] = destination;
        records[offset + SEQUENCE] = sequence;
        records[offset + ENTITY_KEY] = message.getEntityKey();
        records[offset + OPERATION_KEY] = message.getOperationKey();
        records[offset + TIME_MILLIS] = timeMillis;
        records[offset + HISTORY_OFFSET] = historyOffset;
    }

    /** Drops the committed records that precede all others. */
    void trimRecords() {
        while (startIndex < endIndex && isCommitted(startIndex)) {
            startIndex++;
        }
        if (isEmpty() && chainHeads.length > MIN_CAPACITY) {
            compactRecords();
        }
    }

    void clear() {
        startIndex = endIndex;
    }

    /** Returns the history offset of the oldest uncommitted message, or {@link Long#MAX_VALUE}. */
    long findFirstOffset() {
        trimRecords();
        return isEmpty() ? Long.MAX_VALUE : get(startIndex, HISTORY_OFFSET);
    }

    /** Drops all committed records, because a stalled destination keeps its own at the start. Leaves at least half of the capacity free. */
    private void compactRecords() {
        int keptCount = 0;
        for (int index = startIndex; index < endIndex; index++) {
            if (!isCommitted(index)) {
                System.arraycopy(records, index * COLUMN_COUNT, records, keptCount++ * COLUMN_COUNT, COLUMN_COUNT);
            }
        }
        int capacity = Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(keptCount));
        if (capacity > chainHeads.length || 2 * capacity < chainHeads.length || keptCount == 0) {
            resizeArrays(capacity);
        }
        startIndex = 0;
        chainedEndIndex = 0;
        endIndex = keptCount;
    }

    private void resizeArrays(int capacity) {
        if (capacity != chainHeads.length) {
            records = Arrays.copyOf(records, capacity * COLUMN_COUNT);
            chainHeads = new int[capacity];
            previousIndexes = new int[capacity];
        }
    }

    @Override
    public void addOperation(long entityKey, long operationKey) {
        // The result of a write follows its message at once, and needs no chain.
        if (!isEmpty() && isOperation(endIndex - 1, entityKey, operationKey)) {
            selectRecord(endIndex - 1);
            return;
        }
        for (int index = findChainHead(entityKey); index >= startIndex; index = previousIndexes[index]) {
            if (isOperation(index, entityKey, operationKey)) {
                selectRecord(index);
                return;
            }
        }
    }

    private boolean isOperation(int index, long entityKey, long operationKey) {
        return get(index, OPERATION_KEY) == operationKey && get(index, ENTITY_KEY) == entityKey;
    }

    @Override
    public void addEntity(long entityKey, long maxTimeMillis) {
        for (int index = findChainHead(entityKey); index >= startIndex; index = previousIndexes[index]) {
            if (get(index, ENTITY_KEY) == entityKey && get(index, TIME_MILLIS) <= maxTimeMillis) {
                selectRecord(index);
            }
        }
    }

    @Override
    public void addUntilTime(long maxTimeMillis) {
        selectPrefix(TIME_MILLIS, maxTimeMillis);
    }

    @Override
    public void addBeforeOffset(long endOffset) {
        selectPrefix(HISTORY_OFFSET, endOffset - 1);
    }

    private void selectPrefix(int column, long maxValue) {
        for (int index = startIndex; index < endIndex && get(index, column) <= maxValue; index++) {
            selectRecord(index);
        }
    }

    private int findChainHead(long entityKey) {
        if (isEmpty()) {
            return NO_INDEX;
        }
        if (chainedEndIndex == 0) {
            Arrays.fill(chainHeads, NO_INDEX);
        }
        for (int index = Math.max(startIndex, chainedEndIndex); index < endIndex; index++) {
            int bucket = getBucket(get(index, ENTITY_KEY));
            previousIndexes[index] = chainHeads[bucket];
            chainHeads[bucket] = index;
        }
        chainedEndIndex = endIndex;
        return chainHeads[getBucket(entityKey)];
    }

    private int getBucket(long entityKey) {
        return BitMixer.mixPhi(entityKey) & (chainHeads.length - 1);
    }

    private void selectRecord(int index) {
        int destination = (int) get(index, DESTINATION);
        if (get(index, SEQUENCE) > selectedSequences[destination] && !isCommitted(index)) {
            if (selectedSequences[destination] == 0) {
                selectedDestinations.add(destination);
            }
            selectedSequences[destination] = get(index, SEQUENCE);
        }
    }

    /** Returns the number of destinations in the selection. */
    int getSelectedCount() {
        return selectedDestinations.size();
    }

    int peekSelectedDestination() {
        return selectedDestinations.get(selectedDestinations.size() - 1);
    }

    /** Removes {@link #peekSelectedDestination} from the selection, and returns its sequence. */
    long removeSelectedSequence() {
        int destination = selectedDestinations.removeLast();
        long sequence = selectedSequences[destination];
        selectedSequences[destination] = 0;
        return sequence;
    }

    private boolean isCommitted(int index) {
        return progress.isCommitted((int) get(index, DESTINATION), get(index, SEQUENCE));
    }

    private long get(int index, int column) {
        return records[index * COLUMN_COUNT + column];
    }
}
