package io.sagaledger.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable sequence of records of mixed types, encoded in columns: the count, the envelopes of all records, the rows of each type in the
 * order of its first record, and the tails. An envelope is a row with the type code, the length of the tail, and the caller's own columns.
 */
public final class RecordBlock<T> {
    public static final int MAX_RECORD_COUNT = 256;

    private static final int TYPE_COUNT = 256;
    private static final int TYPE_CODE = 0;
    private static final int TAIL_LENGTH = 1;

    private final RecordFormat<? extends T> format;
    private final RowBatch envelopes;
    private final @Nullable TypeRows[] rowsByTypeCode = new TypeRows[TYPE_COUNT];
    private final List<TypeRows> usedTypes = new ArrayList<>();
    private final ByteWriter writtenTails = new ByteWriter();
    private final ByteReader emptyTail = new ByteReader(new byte[0]);
    private ByteReader unreadTails = emptyTail;

    private static final class TypeRows {
        final RowLayout layout;
        final RowBatch rows;
        int recordCount;
        int decodedCount;

        TypeRows(RowLayout layout) {
            this.layout = layout;
            rows = new RowBatch(layout.getColumnCount());
        }
    }

    /** Creates an empty block. {@code envelopeLayout} extends a result of {@link #createEnvelopeLayout}. */
    public RecordBlock(RecordFormat<? extends T> format, RowLayout envelopeLayout) {
        this.format = format;
        envelopes = new RowBatch(envelopeLayout.getColumnCount());
    }

    public static RowLayout createEnvelopeLayout() {
        RowLayout layout = new RowLayout();
        layout.addColumn();
        layout.addColumn();
        return layout;
    }

    public static int getTypeCode(Row envelope) {
        return envelope.getInt(TYPE_CODE);
    }

    public int size() {
        return envelopes.size();
    }

    /** Consumes {@code body}, and returns the record's envelope, in which the caller sets all of its own columns. */
    public Row addRecord(int typeCode, ByteReader body) {
        TypeRows type = countRecord(typeCode);
        Row row = type.rows.appendRow();
        type.layout.readRow(body, row);
        return addEnvelope(typeCode, type, row, body.getArray(), body.getPosition(), body.getRemaining());
    }

    /** Like the other method, for a record whose row has the layout of its type. */
    public Row addRecord(RowRecord record) {
        TypeRows type = countRecord(record.getTypeCode());
        Row row = type.rows.appendRow();
        for (int column = 0; column < type.layout.getColumnCount(); column++) {
            row.set(column, record.get(column));
        }
        return addEnvelope(record.getTypeCode(), type, row, record.getTail(), 0, record.getTail().length);
    }

    private Row addEnvelope(int typeCode, TypeRows type, Row row, byte[] tail, int tailOffset, int tailLength) {
        type.layout.clearTransientColumns(row);
        Row envelope = envelopes.appendRow();
        envelope.set(TYPE_CODE, typeCode);
        envelope.set(TAIL_LENGTH, tailLength);
        if (tailLength > 0) {
            writtenTails.writeRaw(tail, tailOffset, tailLength);
        }
        return envelope;
    }

    /** Writes the added records and removes them. */
    public void moveTo(ByteWriter writer) {
        writer.writeVarLong(size());
        envelopes.writeColumns(writer);
        for (TypeRows type : usedTypes) {
            type.rows.writeColumns(writer);
        }
        writer.writeRaw(writtenTails.getArray(), 0, writtenTails.size());
        clear();
    }

    /** Replaces the content with what {@link #moveTo} wrote. The records that were decoded before become invalid. */
    public void readFrom(ByteReader reader) {
        clear();
        int recordCount = reader.readVarInt();
        if (recordCount > MAX_RECORD_COUNT) {
            throw new MalformedDataException("recordCount=%d exceeds %d".formatted(recordCount, MAX_RECORD_COUNT));
        }
        envelopes.readColumns(reader, recordCount);
        int tailBytes = 0;
        for (int index = 0; index < recordCount; index++) {
            long typeCode = envelopes.get(index).get(TYPE_CODE);
            long tailLength = envelopes.get(index).get(TAIL_LENGTH);
            if ((typeCode | tailLength) < 0
                    || typeCode >= TYPE_COUNT
                    || tailLength > reader.getRemaining() - tailBytes) {
                throw new MalformedDataException(
                        "a record has an invalid typeCode=%d or tailLength=%d".formatted(typeCode, tailLength));
            }
            countRecord((int) typeCode);
            tailBytes += (int) tailLength;
        }
        for (TypeRows type : usedTypes) {
            type.rows.readColumns(reader, type.recordCount);
        }
        unreadTails = new ByteReader(reader.getArray(), reader.skipBytes(tailBytes), tailBytes);
    }

    public Row getEnvelope(int index) {
        return envelopes.get(index);
    }

    /** Decodes the record of {@code envelope}. Call it once for each record, in order. */
    public T decodeRecord(Row envelope) {
        int typeCode = getTypeCode(envelope);
        TypeRows type = getTypeRows(typeCode);
        int tailLength = envelope.getInt(TAIL_LENGTH);
        ByteReader tail = tailLength == 0
                ? emptyTail
                : new ByteReader(unreadTails.getArray(), unreadTails.skipBytes(tailLength), tailLength);
        return format.decodeRecord(typeCode, type.rows.get(type.decodedCount++), tail);
    }

    /** Like {@link #decodeRecord}, but copies the record to {@code target}. */
    public void copyRecord(Row envelope, RowRecord target) {
        int typeCode = getTypeCode(envelope);
        TypeRows type = getTypeRows(typeCode);
        int width = type.layout.getColumnCount();
        Row row = type.rows.get(type.decodedCount++);
        target.startRecord(typeCode, width);
        for (int column = 0; column < width; column++) {
            target.set(column, row.get(column));
        }
        target.readTail(unreadTails, envelope.getInt(TAIL_LENGTH));
    }

    private TypeRows countRecord(int typeCode) {
        TypeRows type = getTypeRows(typeCode);
        if (type.recordCount++ == 0) {
            usedTypes.add(type);
        }
        return type;
    }

    private TypeRows getTypeRows(int typeCode) {
        TypeRows type = rowsByTypeCode[typeCode];
        if (type == null) {
            type = new TypeRows(format.getLayout(typeCode));
            rowsByTypeCode[typeCode] = type;
        }
        return type;
    }

    private void clear() {
        for (TypeRows type : usedTypes) {
            type.rows.clear();
            type.recordCount = 0;
            type.decodedCount = 0;
        }
        usedTypes.clear();
        envelopes.clear();
        writtenTails.clear();
    }
}
