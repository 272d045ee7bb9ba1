package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A history in memory. */
final class MemoryHistory implements HistoryWriter, HistoryReader {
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
    private long firstOffset = 1;
    private long nextOffset = 1;

    void truncateRecords(long endOffset) {
        records.tailMap(endOffset).clear();
        nextOffset = endOffset;
    }

    void dropAllRecords() {
        records.clear();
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
        return scanIndexed(0, Integer.MAX_VALUE).records().reversed().stream()
                .filter(record -> record.keyHash() == keyHash)
                .toList();
    }

    @Override
    public Scan scanIndexed(long offset, int limit) {
        if (offset != 0 && offset < nextOffset && readRecord(offset) == null) {
            return null;
        }
        List<HistoryRecord> found = new ArrayList<>();
        long position = Math.max(offset, firstOffset);
        while (position < nextOffset && found.size() < limit) {
            Stored stored = records.get(position);
            if (stored.keyHash() != null) {
                found.add(stored.toRecord());
            }
            position += stored.getLength();
        }
        return new Scan(found, position);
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
        nextOffset += records.get(offset).getLength();
        return offset;
    }

    @Override
    public long getEndOffset() {
        return nextOffset;
    }

    @Override
    public void visitRecords(long minOffset, Predicate<HistoryRecord> visitor) {
        for (Stored stored : records.tailMap(minOffset).values()) {
            if (!visitor.test(stored.toRecord())) {
                return;
            }
        }
    }

    @Override
    public long getFirstOffset() {
        return firstOffset;
    }
}
