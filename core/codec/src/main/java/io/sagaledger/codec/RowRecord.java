package io.sagaledger.codec;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The reusable working copy of one record: a type code, envelope columns that a subclass defines, the row of the type, and a tail of other
 * bytes. Queues, tables and frames copy it in and out whole. A tail is never modified, so the copies share it.
 */
public class RowRecord {
    private static final byte[] NO_TAIL = {};

    /** Has no state to share, because every read fails. */
    private static final ByteReader EMPTY_READER = new ByteReader(NO_TAIL);

    // The first value is a header of these fields. The envelope and the row follow it.
    private static final long LENGTH_MASK = 0x3F;
    private static final long HAS_TAIL = 0x40;
    private static final int TYPE_CODE_SHIFT = 7;

    /** Bounds the header, the envelope and the row together. */
    public static final int MAX_LENGTH = (int) LENGTH_MASK;

    private final long[] values;
    private final int rowStart;
    private byte[] tail = NO_TAIL;

    public RowRecord(int envelopeWidth, int maxRowWidth) {
        rowStart = 1 + envelopeWidth;
        if (rowStart + maxRowWidth > MAX_LENGTH) {
            throw new IllegalArgumentException("envelopeWidth=%d and maxRowWidth=%d exceed the length %d of a record"
                    .formatted(envelopeWidth, maxRowWidth, MAX_LENGTH));
        }
        values = new long[rowStart + maxRowWidth];
        values[0] = rowStart;
    }

    /** Starts a record without a tail. The caller sets all {@code width} columns of its row. */
    public final void startRecord(int typeCode, int width) {
        values[0] = ((long) typeCode << TYPE_CODE_SHIFT) | (rowStart + width);
    }

    public final int getTypeCode() {
        return (int) (values[0] >>> TYPE_CODE_SHIFT);
    }

    public final int getWidth() {
        return getLength(values[0]) - rowStart;
    }

    public final long get(int column) {
        return values[rowStart + column];
    }

    public final int getInt(int column) {
        return (int) get(column);
    }

    public final void set(int column, long value) {
        values[rowStart + column] = value;
    }

    /** Returns a view of the row of this and of every later record. */
    public final Row getRow() {
        return new Row(values, rowStart);
    }

    protected final long getEnvelope(int column) {
        return values[1 + column];
    }

    protected final void setEnvelope(int column, long value) {
        values[1 + column] = value;
    }

    public final boolean hasTail() {
        return hasTail(values[0]);
    }

    public final byte[] getTail() {
        return hasTail() ? tail : NO_TAIL;
    }

    public final ByteReader createTailReader() {
        return hasTail() ? new ByteReader(tail) : EMPTY_READER;
    }

    /** Sets the tail, unless {@code bytes} is empty. Nobody modifies {@code bytes} afterwards. */
    public final void setTail(byte[] bytes) {
        if (bytes.length > 0) {
            values[0] |= HAS_TAIL;
            tail = bytes;
        }
    }

    /** Sets the tail of a record that has none to what {@code encoder} writes. */
    public final void writeTail(Consumer<ByteWriter> encoder) {
        var writer = new ByteWriter();
        encoder.accept(writer);
        setTail(writer.toByteArray());
    }

    /** Sets the tail of a record that has none to the next {@code length} bytes of {@code reader}. */
    public final void readTail(ByteReader reader, int length) {
        if (length > 0) {
            int start = reader.skipBytes(length);
            setTail(Arrays.copyOfRange(reader.getArray(), start, start + length));
        }
    }

    /** Copies {@code source}, which has the same envelope. */
    public final void copyFrom(RowRecord source) {
        copyValuesFrom(source.values, 0);
        setTail(source.getTail());
    }

    /** Copies the type, the row and the tail of {@code source}, which may be this record. */
    @SuppressWarnings("ReferenceEquality")
    public final void copyBodyFrom(RowRecord source) {
        if (source != this) {
            startRecord(source.getTypeCode(), source.getWidth());
            System.arraycopy(source.values, source.rowStart, values, rowStart, source.getWidth());
            setTail(source.getTail());
        }
    }

    /** Returns the greatest number of values that a record in this working copy can have. */
    public final int getCapacity() {
        return values.length;
    }

    /** Returns how many values were copied. */
    final int copyValuesTo(long[] target, int offset) {
        int length = getLength(values[0]);
        System.arraycopy(values, 0, target, offset, length);
        return length;
    }

    /** Returns how many values were copied. The caller then sets the tail if {@link #hasTail()}. */
    final int copyValuesFrom(long[] source, int offset) {
        int length = getLength(source[offset]);
        System.arraycopy(source, offset, values, 0, length);
        return length;
    }

    private static int getLength(long header) {
        return (int) (header & LENGTH_MASK);
    }

    private static boolean hasTail(long header) {
        return (header & HAS_TAIL) != 0;
    }

    /** Writes the record for a frame. No stored format uses this encoding. */
    public final void writeTo(ByteWriter writer) {
        writer.writeVarLongs(values, getLength(values[0]));
        if (hasTail()) {
            writer.writeBytes(tail);
        }
    }

    /** Replaces the record with what {@link #writeTo} wrote. */
    public final void readFrom(ByteReader reader) {
        long header = reader.readVarLong();
        int length = getLength(header);
        if (length < rowStart || length > values.length) {
            throw new MalformedDataException(
                    "a record has length=%d, expected %d to %d".formatted(length, rowStart, values.length));
        }
        values[0] = header & ~HAS_TAIL;
        for (int index = 1; index < length; index++) {
            values[index] = reader.readVarLong();
        }
        if (hasTail(header)) {
            readTail(reader, reader.readVarInt());
        }
    }

    /** Returns whether {@code other} has the same type, row and tail. The envelopes may differ. */
    public final boolean hasEqualBody(RowRecord other) {
        return getTypeCode() == other.getTypeCode()
                && Arrays.equals(
                        values,
                        rowStart,
                        rowStart + getWidth(),
                        other.values,
                        other.rowStart,
                        other.rowStart + other.getWidth())
                && Arrays.equals(getTail(), other.getTail());
    }
}
