package io.sagaledger.engine.replay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** A history in memory that assigns offsets as HistoryLog does, and writes a line for each record. */
class RecordingHistory implements HistoryWriter, HistoryReader {
    private static final HexFormat HEX = HexFormat.of();

    private record StoredRecord(Long keyHash, byte[] content) {}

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

    private long storeRecord(Long keyHash, ByteWriter record) {
        long offset = nextOffset;
        ByteWriter header = new ByteWriter();
        header.writeVarLong(2L * record.size() + (keyHash == null ? 0 : 1));
        nextOffset += header.size() + (keyHash == null ? 0 : Long.BYTES) + record.size();
        records.put(offset, new StoredRecord(keyHash, record.toByteArray()));
        writeLine("record", offset, keyHash == null ? "-" : HEX.toHexDigits(keyHash), formatBytes(record.toByteArray()));
        return offset;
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
    public ByteReader readRecord(long offset) {
        return records.containsKey(offset) ? new ByteReader(records.get(offset).content()) : null;
    }

    @Override
    public List<IndexedRecord> findByKeyHash(long keyHash) {
        return records.reversed().values().stream()
                .filter(stored -> Objects.equals(stored.keyHash(), keyHash))
                .map(stored -> new IndexedRecord(keyHash, new ByteReader(stored.content())))
                .toList();
    }

    @Override
    public void visitRecords(long minOffset, RecordVisitor visitor) {
        for (StoredRecord stored : records.tailMap(minOffset).values()) {
            boolean indexed = stored.keyHash() != null;
            if (!visitor.visitRecord(indexed, indexed ? stored.keyHash() : 0, new ByteReader(stored.content()))) {
                return;
            }
        }
    }

    @Override
    public Scan scanIndexed(long offset, int limit) {
        throw new UnsupportedOperationException("the generator reads no events");
    }

    @Override
    public int computeChecksumBefore(long offset) {
        throw new UnsupportedOperationException("the generator reads no events");
    }
}
