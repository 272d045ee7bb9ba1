package io.sagaledger.replica.result;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.replica.channel.ChannelProgress;
import io.sagaledger.replica.machine.ImpliedMessages;
import io.sagaledger.replica.machine.IrrevocableMessage;
import java.util.Arrays;

/**
 * The irrevocable messages of a shard that may be uncommitted, in log order. It is not replicated. Adding one only appends a record; the
 * hash chains are built when a query needs them. The queries add to a selection, which has the last uncommitted sequence of each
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

    private int capacity;
    private final HashChains operationChains = new HashChains(OPERATION_KEY);

    /** These omit the records that {@link #selectEntity} has found to be redundant. */
    private final HashChains entityChains = new HashChains(ENTITY_KEY);

    /** By destination, the last {@code walkCount} at which an entity's chain had a record for it. */
    private final long[] walkCounts;

    private long walkCount;

    /** The records before this one are committed. */
    private int startIndex;

    private int endIndex;

    /** By destination; 0 unless it is in {@code selectedDestinations}. */
    private final long[] selectedSequences;

    private final IntArrayList selectedDestinations = new IntArrayList();

    IrrevocableMessageIndex(int groupCount, ChannelProgress progress) {
        this.progress = progress;
        selectedSequences = new long[groupCount];
        walkCounts = new long[groupCount];
    }

    boolean isEmpty() {
        return startIndex == endIndex;
    }

    /** Neither {@code timeMillis} nor {@code historyOffset} may be below that of the previous message. */
    void addMessage(int destination, long sequence, IrrevocableMessage message, long timeMillis, long historyOffset) {
        if (endIndex == capacity) {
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
        if (isEmpty() && capacity > 2 * MIN_CAPACITY) {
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
        int neededCapacity = Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(keptCount));
        if (neededCapacity > capacity || 2 * neededCapacity < capacity) {
            capacity = neededCapacity;
            records = Arrays.copyOf(records, capacity * COLUMN_COUNT);
        }
        startIndex = 0;
        operationChains.clear();
        entityChains.clear();
        endIndex = keptCount;
    }

    @Override
    public void addOperation(long entityKey, long operationKey) {
        // The result of a write follows its message at once, and needs no chain.
        if (!isEmpty() && isOperation(endIndex - 1, entityKey, operationKey)) {
            selectRecord(endIndex - 1);
            return;
        }
        for (int index = operationChains.findHead(operationKey);
                index >= startIndex;
                index = operationChains.previousIndexes[index]) {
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
        if (maxTimeMillis == ANY_TIME) {
            selectEntity(entityKey);
            return;
        }
        for (int index = startIndex; index < endIndex && get(index, TIME_MILLIS) <= maxTimeMillis; index++) {
            if (get(index, ENTITY_KEY) == entityKey) {
                selectRecord(index);
            }
        }
    }

    /** Unlinks each record that a newer one of its entity and destination implies, so the reads of a busy entity do not repeat its whole chain. */
    private void selectEntity(long entityKey) {
        walkCount++;
        int index = entityChains.findHead(entityKey);
        int[] previousIndexes = entityChains.previousIndexes;
        for (int linkedIndex = index; index >= startIndex; index = previousIndexes[index]) {
            if (get(index, ENTITY_KEY) == entityKey) {
                int destination = (int) get(index, DESTINATION);
                if (walkCounts[destination] == walkCount) {
                    previousIndexes[linkedIndex] = previousIndexes[index];
                    continue;
                }
                walkCounts[destination] = walkCount;
                selectRecord(index);
            }
            linkedIndex = index;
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

    /** Links the records whose {@code column} has the same hash, from the newest. A chain ends below {@code startIndex}. */
    private final class HashChains {
        int[] previousIndexes = {};

        private final int column;
        private int[] heads = {};
        private int linkedEndIndex;

        HashChains(int column) {
            this.column = column;
        }

        void clear() {
            linkedEndIndex = 0;
            if (heads.length != capacity) {
                heads = new int[capacity];
                previousIndexes = new int[capacity];
            }
        }

        int findHead(long key) {
            if (isEmpty()) {
                return NO_INDEX;
            }
            if (linkedEndIndex == 0) {
                Arrays.fill(heads, NO_INDEX);
            }
            for (int index = Math.max(startIndex, linkedEndIndex); index < endIndex; index++) {
                int bucket = getBucket(get(index, column));
                previousIndexes[index] = heads[bucket];
                heads[bucket] = index;
            }
            linkedEndIndex = endIndex;
            return heads[getBucket(key)];
        }

        private int getBucket(long key) {
            return BitMixer.mixPhi(key) & (heads.length - 1);
        }
    }
}
