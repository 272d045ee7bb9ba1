package io.sagaledger.storage.block;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ColumnCodec;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The records of one shape in a {@link StoredBlock}. A point read decodes one row, and a scan soon decodes all. */
final class Section {
    private static final int MAX_POINT_READ_COUNT = 3;

    private final long shape;
    private final int rowCount;
    private final long storedMask;
    private final long referenceMask;
    private final int start;
    private final int length;
    private final StoredBlock.Source source;

    private byte @Nullable [] bytes;
    private int readCount;

    /** The columns of all rows, one row after the other. */
    private long @Nullable [] allValues;

    /** The columns that {@link #readValue} has decoded. */
    private long @Nullable [][] columns;

    /** Where the content of each row starts in {@code bytes}. Null if no row has content, or before the first read. */
    private int @Nullable [] contentStarts;

    /** Reads the section's entry in {@code directory}. Its bytes are at {@code start} in {@code source}. */
    Section(ByteReader directory, StoredBlock.Source source, int start) {
        shape = directory.readVarLong();
        rowCount = directory.readVarInt();
        storedMask = directory.readVarLong();
        referenceMask = directory.readVarLong();
        length = directory.readVarInt();
        this.start = start;
        this.source = source;
        if (rowCount > OpenBlock.MAX_RECORD_COUNT
                || (referenceMask & (1L << Shapes.CONTENT_LENGTH_COLUMN)) != 0
                || ((storedMask | referenceMask) >>> Shapes.getColumnCount(shape)) != 0) {
            throw new MalformedDataException("a section with shape=%d has rowCount=%d and columnMask=%x"
                    .formatted(shape, rowCount, storedMask | referenceMask));
        }
    }

    int getEnd() {
        return start + length;
    }

    int getRowType() {
        return Shapes.getRowType(shape);
    }

    boolean isIndexed() {
        return Shapes.isIndexed(shape);
    }

    /** Returns one value, and decodes no other column than the one that has it. */
    long readValue(int row, int column) {
        byte[] sectionBytes = loadBytes(row);
        if (columns == null) {
            columns = new long[Shapes.getColumnCount(shape)][];
        }
        if (columns[column] == null) {
            columns[column] = decodeColumn(sectionBytes, column);
        }
        return columns[column][row];
    }

    private long[] decodeColumn(byte[] sectionBytes, int column) {
        ByteReader reader = new ByteReader(sectionBytes);
        for (long mask = (storedMask | referenceMask) & ((1L << column) - 1); mask != 0; mask &= mask - 1) {
            if ((referenceMask & Long.lowestOneBit(mask)) != 0) {
                reader.readByte();
                reader.readSignedVarLong();
            } else {
                ColumnCodec.readValue(reader, rowCount, 0);
            }
        }
        if ((referenceMask & (1L << column)) != 0) {
            long[] values = decodeColumn(sectionBytes, readSourceColumn(reader, column));
            long difference = reader.readSignedVarLong();
            Arrays.setAll(values, row -> values[row] + difference);
            return values;
        }
        long[] values = new long[rowCount];
        if ((storedMask & (1L << column)) != 0) {
            ColumnCodec.readColumn(reader, values, 0, 1, rowCount);
        }
        return values;
    }

    private byte[] loadBytes(int row) {
        if (row >= rowCount) {
            throw new MalformedDataException("row=%d exceeds rowCount=%d".formatted(row, rowCount));
        }
        if (bytes == null) {
            bytes = source.copyBytes(start, length);
        }
        return bytes;
    }

    HistoryRecord readRecord(int row) {
        if (allValues == null && ++readCount > MAX_POINT_READ_COUNT) {
            allValues = decodeRows(loadBytes(row), 0, rowCount);
        }
        return readSingleRecord(row);
    }

    /** Decodes no other row. */
    HistoryRecord readSingleRecord(int row) {
        byte[] sectionBytes = loadBytes(row);
        long[] values = allValues != null ? allValues : decodeRows(sectionBytes, row, 1);
        int valueStart = allValues != null ? row * Shapes.getColumnCount(shape) : 0;
        return Shapes.createRecord(
                shape, values, valueStart, sectionBytes, contentStarts == null ? 0 : contentStarts[row]);
    }

    /** Decodes either one row or all. */
    private long[] decodeRows(byte[] sectionBytes, int firstRow, int decodedCount) {
        int stride = Shapes.getColumnCount(shape);
        long[] values = new long[decodedCount * stride];
        ByteReader reader = new ByteReader(sectionBytes);
        for (long mask = storedMask | referenceMask; mask != 0; mask &= mask - 1) {
            int column = Long.numberOfTrailingZeros(mask);
            if ((referenceMask & (1L << column)) != 0) {
                copyColumn(reader, values, column, stride);
            } else if (decodedCount == 1) {
                values[column] = ColumnCodec.readValue(reader, rowCount, firstRow);
            } else {
                ColumnCodec.readColumn(reader, values, column, stride, rowCount);
            }
        }
        if (contentStarts == null && (storedMask & (1L << Shapes.CONTENT_LENGTH_COLUMN)) != 0) {
            contentStarts = locateContents(sectionBytes, reader);
        }
        return values;
    }

    private static int readSourceColumn(ByteReader reader, int column) {
        int sourceColumn = reader.readByte();
        if (sourceColumn >= column) {
            throw new MalformedDataException("column=%d refers to sourceColumn=%d".formatted(column, sourceColumn));
        }
        return sourceColumn;
    }

    private static void copyColumn(ByteReader reader, long[] values, int column, int stride) {
        int sourceColumn = readSourceColumn(reader, column);
        long difference = reader.readSignedVarLong();
        for (int rowStart = 0; rowStart < values.length; rowStart += stride) {
            values[rowStart + column] = values[rowStart + sourceColumn] + difference;
        }
    }

    private int[] locateContents(byte[] sectionBytes, ByteReader contents) {
        long[] lengths = new long[rowCount];
        ColumnCodec.readColumn(new ByteReader(sectionBytes), lengths, 0, 1, rowCount);
        int[] starts = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            starts[row] = contents.skipBytes((int) lengths[row]);
        }
        return starts;
    }
}
