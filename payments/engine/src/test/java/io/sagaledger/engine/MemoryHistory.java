package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** A history in memory. */
final class MemoryHistory implements HistoryWriter, HistoryReader {
    private long unavailableBeforeMillis = Long.MIN_VALUE;

    private record Stored(Long keyHash, int rowType, long[] row, byte[] bytes) {
        HistoryRecord toRecord() {
            return new HistoryRecord(
                    keyHash != null, keyHash == null ? 0 : keyHash, rowType, row.clone(), new ByteReader(bytes));
        }

        int getLength() {
            return row.length + bytes.length;
        }
    }

    private final TreeMap<Long, Stored> records = new TreeMap<>();
    private final Map<Long, List<Long>> offsetsByKeyHash = new HashMap<>();
    private long firstOffset = 1;
    private int decodedRecordCount;
    private long nextOffset = 1;

    /** The reads by offset and by key hash, and the starts of visits. */
    int seekCount;

    int lookupCount;

    int visitedRecordCount;

    void truncateRecords(long endOffset) {
        records.tailMap(endOffset).clear();
        offsetsByKeyHash.values().forEach(offsets -> offsets.removeIf(offset -> offset >= endOffset));
        nextOffset = endOffset;
    }

    void dropAllRecords() {
        records.clear();
        offsetsByKeyHash.clear();
        firstOffset = nextOffset;
    }

    @Override
    public long appendRecord(ByteWriter record) {
        return storeRecord(null, HistoryRecord.NO_ROW, HistoryRecord.EMPTY_ROW, record.toByteArray());
    }

    @Override
    public long appendIndexed(long keyHash, ByteWriter record) {
        return storeRecord(keyHash, HistoryRecord.NO_ROW, HistoryRecord.EMPTY_ROW, record.toByteArray());
    }

    @Override
    public long appendRow(int rowType, long[] row, int rowWidth) {
        return storeRecord(null, rowType, Arrays.copyOf(row, rowWidth), new byte[0]);
    }

    @Override
    public long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content) {
        return storeRecord(keyHash, rowType, Arrays.copyOf(row, rowWidth), content.clone());
    }

    @Override
    public long getNextOffset() {
        return nextOffset;
    }

    @Override
    public HistoryRecord readRecord(long offset) {
        seekCount++;
        if (offset < firstOffset) {
            return null;
        }
        if (!records.containsKey(offset)) {
            throw new MalformedDataException("no record starts at offset=" + offset);
        }
        return records.get(offset).toRecord();
    }

    @Override
    public List<HistoryRecord> findByKeyHash(long keyHash) {
        seekCount++;
        lookupCount++;
        return offsetsByKeyHash.getOrDefault(keyHash, List.of()).reversed().stream()
                .map(offset -> records.get(offset).toRecord())
                .toList();
    }

    @Override
    public long scanRecords(long offset, long endOffset, Predicate<ScannedRecord> visitor) {
        if (offset != 0 && offset < nextOffset && readRecord(offset) == null) {
            return DROPPED;
        }
        long position = Math.max(offset, firstOffset);
        boolean continues = true;
        while (continues && position < Math.min(nextOffset, endOffset)) {
            Stored stored = records.get(position);
            continues = visitor.test(new CurrentRecord(position, stored));
            position += stored.getLength();
        }
        return position;
    }

    /** Returns how many records scans have read completely. */
    int getDecodedRecordCount() {
        return decodedRecordCount;
    }

    private final class CurrentRecord implements ScannedRecord {
        private final long offset;
        private final Stored stored;

        CurrentRecord(long offset, Stored stored) {
            this.offset = offset;
            this.stored = stored;
        }

        @Override
        public long getOffset() {
            return offset;
        }

        @Override
        public boolean isIndexed() {
            return stored.keyHash() != null;
        }

        @Override
        public int getRowType() {
            return stored.rowType();
        }

        @Override
        public long readColumn(int column) {
            return stored.row()[column];
        }

        @Override
        public HistoryRecord readRecord() {
            decodedRecordCount++;
            return stored.toRecord();
        }
    }

    @Override
    public int computeChecksumBefore(long offset) {
        Map.Entry<Long, Stored> previous = records.lowerEntry(offset);
        return previous == null
                ? UNKNOWN_CHECKSUM
                : (Arrays.hashCode(previous.getValue().row())
                                + Arrays.hashCode(previous.getValue().bytes()))
                        | 1;
    }

    private long storeRecord(Long keyHash, int rowType, long[] row, byte[] bytes) {
        long offset = nextOffset;
        records.put(offset, new Stored(keyHash, rowType, row, bytes));
        if (keyHash != null) {
            offsetsByKeyHash.computeIfAbsent(keyHash, _ -> new ArrayList<>()).add(offset);
        }
        nextOffset += records.get(offset).getLength();
        return offset;
    }

    @Override
    public long getEndOffset() {
        return nextOffset;
    }

    @Override
    public void visitRecords(long minOffset, RecordVisitor visitor) {
        seekCount++;
        for (Map.Entry<Long, Stored> stored : records.tailMap(minOffset).entrySet()) {
            visitedRecordCount++;
            if (!visitor.visitRecord(stored.getKey(), stored.getValue().toRecord())) {
                return;
            }
        }
    }

    @Override
    public long getFirstOffset() {
        return firstOffset;
    }

    /** Makes a lookup fail that finds nothing newer than {@code timeMillis} and would continue before it, as an unreachable archive does. */
    void failLookupsBefore(long timeMillis) {
        unavailableBeforeMillis = timeMillis;
    }

    @Override
    public <T> T findNewest(long keyHash, long minTimeMillis, Function<HistoryRecord, T> mapper) {
        T result = HistoryReader.super.findNewest(keyHash, minTimeMillis, mapper);
        if (result == null && minTimeMillis < unavailableBeforeMillis) {
            throw new IllegalStateException("minTimeMillis=%d needs the archive".formatted(minTimeMillis));
        }
        return result;
    }
}
