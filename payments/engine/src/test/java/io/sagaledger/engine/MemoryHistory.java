package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A history in memory. */
final class MemoryHistory implements HistoryWriter, HistoryReader {
    private record Stored(Long keyHash, byte[] bytes) {}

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
        return storeRecord(null, record);
    }

    @Override
    public long appendIndexed(long keyHash, ByteWriter record) {
        return storeRecord(keyHash, record);
    }

    @Override
    public long getNextOffset() {
        return nextOffset;
    }

    @Override
    public ByteReader readRecord(long offset) {
        if (offset < firstOffset) {
            return null;
        }
        if (!records.containsKey(offset)) {
            throw new MalformedDataException("no record starts at offset=" + offset);
        }
        return new ByteReader(records.get(offset).bytes());
    }

    @Override
    public List<IndexedRecord> findByKeyHash(long keyHash) {
        return scanIndexed(0, Integer.MAX_VALUE).records().reversed().stream()
                .filter(record -> record.keyHash() == keyHash)
                .toList();
    }

    @Override
    public Scan scanIndexed(long offset, int limit) {
        if (offset != 0 && offset < nextOffset && readRecord(offset) == null) {
            return null;
        }
        List<IndexedRecord> found = new ArrayList<>();
        long position = Math.max(offset, firstOffset);
        while (position < nextOffset && found.size() < limit) {
            Stored stored = records.get(position);
            if (stored.keyHash() != null) {
                found.add(new IndexedRecord(stored.keyHash(), new ByteReader(stored.bytes())));
            }
            position += stored.bytes().length;
        }
        return new Scan(found, position);
    }

    @Override
    public int computeChecksumBefore(long offset) {
        Map.Entry<Long, Stored> previous = records.lowerEntry(offset);
        return previous == null
                ? UNKNOWN_CHECKSUM
                : Arrays.hashCode(previous.getValue().bytes()) | 1;
    }

    private long storeRecord(Long keyHash, ByteWriter record) {
        long offset = nextOffset;
        records.put(offset, new Stored(keyHash, record.toByteArray()));
        nextOffset += record.size();
        return offset;
    }

    @Override
    public long getEndOffset() {
        return nextOffset;
    }

    @Override
    public void visitRecords(long minOffset, RecordVisitor visitor) {
        for (Stored stored : records.tailMap(minOffset).values()) {
            boolean indexed = stored.keyHash() != null;
            if (!visitor.visitRecord(indexed, indexed ? stored.keyHash() : 0, new ByteReader(stored.bytes()))) {
                return;
            }
        }
    }
}
