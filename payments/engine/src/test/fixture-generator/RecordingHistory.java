package io.sagaledger.engine.replay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A history in memory that assigns offsets as ReplayedShard does, and writes a line for each record. */
class RecordingHistory implements HistoryWriter, HistoryReader {
    private static final HexFormat HEX = HexFormat.of();

    private record StoredRecord(Long keyHash, int rowType, long[] row, byte[] content) {
        HistoryRecord toRecord() {
            return new HistoryRecord(keyHash != null, keyHash == null ? 0 : keyHash, rowType, row.clone(), new ByteReader(content));
        }
    }

    final StringBuilder transcript = new StringBuilder();
    private final TreeMap<Long, StoredRecord> records = new TreeMap<>();
    private long nextOffset = 1;

    void writeLine(Object... fields) {
        transcript.append(String.join(" ", Arrays.stream(fields).map(String::valueOf).toList())).append('\n');
    }

    static String formatBytes(byte[] bytes) {
        return bytes.length == 0 ? "-" : HEX.formatHex(bytes);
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
    public long appendRow(int rowType, long[] row, int rowWidth) {
        return storeRow(null, rowType, Arrays.copyOf(row, rowWidth), new byte[0]);
    }

    @Override
    public long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content) {
        return storeRow(keyHash, rowType, Arrays.copyOf(row, rowWidth), content.clone());
    }

    private long storeRecord(Long keyHash, ByteWriter record) {
        long offset = nextOffset;
        ByteWriter header = new ByteWriter();
        header.writeVarLong(2L * record.size() + (keyHash == null ? 0 : 1));
        nextOffset += header.size() + (keyHash == null ? 0 : Long.BYTES) + record.size();
        records.put(offset, new StoredRecord(keyHash, HistoryRecord.NO_ROW, HistoryRecord.EMPTY_ROW, record.toByteArray()));
        writeLine("record", offset, formatKeyHash(keyHash), formatBytes(record.toByteArray()));
        return offset;
    }

    private long storeRow(Long keyHash, int rowType, long[] row, byte[] content) {
        records.put(nextOffset, new StoredRecord(keyHash, rowType, row, content));
        writeLine("row", nextOffset, formatKeyHash(keyHash), rowType, Arrays.toString(row).replace(" ", ""), formatBytes(content));
        return nextOffset++;
    }

    private static String formatKeyHash(Long keyHash) {
        return keyHash == null ? "-" : HEX.toHexDigits(keyHash);
    }

    @Override
    public long getFirstOffset() {
        return 1;
    }

    @Override
    public long getNextOffset() {
        return nextOffset;
    }

    @Override
    public long getEndOffset() {
        return nextOffset;
    }

    @Override
    public HistoryRecord readRecord(long offset) {
        return records.containsKey(offset) ? records.get(offset).toRecord() : null;
    }

    @Override
    public List<HistoryRecord> findByKeyHash(long keyHash) {
        return records.reversed().values().stream()
                .filter(stored -> Objects.equals(stored.keyHash(), keyHash))
                .map(StoredRecord::toRecord)
                .toList();
    }

    @Override
    public void visitRecords(long minOffset, RecordVisitor visitor) {
        for (Map.Entry<Long, StoredRecord> stored : records.tailMap(minOffset).entrySet()) {
            if (!visitor.visitRecord(stored.getKey(), stored.getValue().toRecord())) {
                return;
            }
        }
    }

    @Override
    public long scanRecords(long offset, long endOffset, Predicate<ScannedRecord> visitor) {
        throw new UnsupportedOperationException("the generator reads no events");
    }

    @Override
    public int computeChecksumBefore(long offset) {
        throw new UnsupportedOperationException("the generator reads no events");
    }
}
