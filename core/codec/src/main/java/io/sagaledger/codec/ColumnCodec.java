package io.sagaledger.codec;

import java.util.Arrays;

/**
 * Encodes a column by patched frame of reference: the minimum, a width, each value's excess over the minimum in that many bits, and the
 * row and the higher bits of each excess that does not fit. A single value is only the minimum.
 *
 * <p>The column is {@code values[first + row * stride]}.
 */
public final class ColumnCodec {
    /** One unaligned load of 8 bytes covers a value of this width. A wider column has 64 bits per value. */
    private static final int MAX_PACKED_WIDTH = 56;

    private static final int HAS_EXCEPTIONS = 0x80;

    /** The row index of an exception, and the unused bits of its last byte. */
    private static final int EXCEPTION_OVERHEAD_BITS = 16;

    private static final int TYPICAL_SAMPLE_COUNT = 24;

    private final int[] countsByWidth = new int[Long.SIZE + 1];

    void writeColumn(long[] values, int first, int stride, int rowCount, ByteWriter writer) {
        long min = values[first];
        long max = min;
        for (int row = 1; row < rowCount; row++) {
            long value = values[first + row * stride];
            min = Math.min(min, value);
            max = Math.max(max, value);
        }
        writeColumn(values, first, stride, rowCount, min, max, writer);
    }

    /** Writes a column whose lowest and highest values the caller knows. */
    public void writeColumn(long[] values, int first, int stride, int rowCount, long min, long max, ByteWriter writer) {
        int maxWidth = getWidth(max - min);
        int width = maxWidth == 0 ? 0 : selectWidth(values, first, stride, rowCount, min, maxWidth);
        if (width == maxWidth || width > MAX_PACKED_WIDTH) {
            writePackedColumn(values, first, stride, rowCount, min, maxWidth, writer);
            return;
        }
        writer.writeSignedVarLong(min);
        writer.writeByte(width | HAS_EXCEPTIONS);
        if (width > 0) {
            packBits(values, first, stride, rowCount, min, width, writer);
        }
        writeExceptions(values, first, stride, rowCount, min, width, writer);
    }

    /** Writes a column without exceptions. No value exceeds {@code min} by more than {@code width} bits. */
    public static void writePackedColumn(
            long[] values, int first, int stride, int rowCount, long min, int width, ByteWriter writer) {
        if (rowCount == 1) {
            writer.writeSignedVarLong(values[first]);
        } else if (width > MAX_PACKED_WIDTH) {
            writer.writeSignedVarLong(0);
            writer.writeByte(Long.SIZE);
            for (int row = 0; row < rowCount; row++) {
                writer.writeLong(values[first + row * stride]);
            }
        } else {
            writer.writeSignedVarLong(min);
            writer.writeByte(width);
            if (width > 0) {
                packBits(values, first, stride, rowCount, min, width, writer);
            }
        }
    }

    /** Returns the width that is best for a sample of the rows. */
    private int selectWidth(long[] values, int first, int stride, int totalRowCount, long min, int maxWidth) {
        Arrays.fill(countsByWidth, 0, maxWidth + 1, 0);
        // An even step would sample only one of two record kinds that alternate.
        int step = (totalRowCount / TYPICAL_SAMPLE_COUNT) | 1;
        int rowCount = 0;
        for (int row = 0; row < totalRowCount; row += step) {
            countsByWidth[getWidth(values[first + row * stride] - min)]++;
            rowCount++;
        }
        int bestWidth = maxWidth;
        int leastBits = rowCount * maxWidth;
        int exceptionCount = 0;
        for (int width = maxWidth - 1; width >= 0 && 2 * exceptionCount < rowCount; width--) {
            exceptionCount += countsByWidth[width + 1];
            int bitCount = rowCount * width + exceptionCount * (maxWidth - width + EXCEPTION_OVERHEAD_BITS) + Byte.SIZE;
            if (bitCount < leastBits) {
                leastBits = bitCount;
                bestWidth = width;
            }
        }
        return bestWidth;
    }

    private static void packBits(
            long[] values, int first, int stride, int rowCount, long min, int width, ByteWriter writer) {
        int position = writer.reserveBytes(Math.ceilDiv(rowCount * width, Byte.SIZE));
        byte[] bytes = writer.getArray();
        long mask = (1L << width) - 1;
        long pendingBits = 0;
        int pendingCount = 0;
        for (int row = 0; row < rowCount; row++) {
            pendingBits |= ((values[first + row * stride] - min) & mask) << pendingCount;
            pendingCount += width;
            LittleEndian.putLong(bytes, position, pendingBits);
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & -Byte.SIZE;
            pendingCount &= Byte.SIZE - 1;
        }
    }

    /** Writes the distance to each exception's row and its higher bits, and then a 0. */
    private static void writeExceptions(
            long[] values, int first, int stride, int rowCount, long min, int width, ByteWriter writer) {
        int previousRow = -1;
        for (int row = 0; row < rowCount; row++) {
            long highBits = (values[first + row * stride] - min) >>> width;
            if (highBits != 0) {
                writer.writeVarLong(row - previousRow);
                writer.writeVarLong(highBits);
                previousRow = row;
            }
        }
        writer.writeByte(0);
    }

    public static void readColumn(ByteReader reader, long[] values, int first, int stride, int rowCount) {
        long min = reader.readSignedVarLong();
        int header = readHeader(reader, rowCount);
        int width = header & ~HAS_EXCEPTIONS;
        if (width == 0) {
            for (int row = 0; row < rowCount; row++) {
                values[first + row * stride] = min;
            }
        } else {
            unpackBits(reader, values, first, stride, rowCount, min, width);
        }
        if ((header & HAS_EXCEPTIONS) != 0) {
            readExceptions(reader, values, first, stride, rowCount, width);
        }
    }

    /** Consumes a column, and returns its value in {@code row}. */
    public static long readValue(ByteReader reader, int rowCount, int row) {
        long value = reader.readSignedVarLong();
        int header = readHeader(reader, rowCount);
        int width = header & ~HAS_EXCEPTIONS;
        if (width > 0) {
            int bitIndex = row * width;
            int position = reader.skipBytes(Math.ceilDiv(rowCount * width, Byte.SIZE)) + (bitIndex >>> 3);
            byte[] bytes = reader.getArray();
            long word = position + Long.BYTES <= bytes.length
                    ? LittleEndian.getLong(bytes, position)
                    : LittleEndian.getLong(Arrays.copyOfRange(bytes, position, position + Long.BYTES), 0);
            value += (word >>> (bitIndex & (Byte.SIZE - 1))) & (-1L >>> (Long.SIZE - width));
        }
        if ((header & HAS_EXCEPTIONS) != 0) {
            long exceptionRow = -1;
            for (int distance = reader.readVarInt(); distance != 0; distance = reader.readVarInt()) {
                exceptionRow += distance;
                long highBits = reader.readVarLong();
                value += exceptionRow == row ? highBits << width : 0;
            }
        }
        return value;
    }

    private static int readHeader(ByteReader reader, int rowCount) {
        int header = rowCount > 1 ? reader.readByte() : 0;
        if ((header & ~HAS_EXCEPTIONS) > MAX_PACKED_WIDTH && header != Long.SIZE) {
            throw new MalformedDataException("column header=%d has an invalid width".formatted(header));
        }
        return header;
    }

    private static void unpackBits(
            ByteReader reader, long[] values, int first, int stride, int rowCount, long min, int width) {
        int byteCount = Math.ceilDiv(rowCount * width, Byte.SIZE);
        int start = reader.skipBytes(byteCount);
        byte[] bytes = reader.getArray();
        if (start + byteCount + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, start, start + byteCount + Long.BYTES);
            start = 0;
        }
        long mask = -1L >>> (Long.SIZE - width);
        for (int row = 0; row < rowCount; row++) {
            int bitIndex = row * width;
            long word = LittleEndian.getLong(bytes, start + (bitIndex >>> 3));
            values[first + row * stride] = min + ((word >>> (bitIndex & (Byte.SIZE - 1))) & mask);
        }
    }

    private static void readExceptions(
            ByteReader reader, long[] values, int first, int stride, int rowCount, int width) {
        long row = -1;
        for (int distance = reader.readVarInt(); distance != 0; distance = reader.readVarInt()) {
            row += distance;
            if (row >= rowCount) {
                throw new MalformedDataException("exception row=%d exceeds rowCount=%d".formatted(row, rowCount));
            }
            values[first + (int) row * stride] += reader.readVarLong() << width;
        }
    }

    /** Returns how many bits {@code unsignedValue} needs. */
    public static int getWidth(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }
}
