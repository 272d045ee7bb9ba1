package io.sagaledger.storage.block;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ColumnCodec;
import io.sagaledger.codec.RowBatch;
import io.sagaledger.storage.file.Checksums;

/**
 * Encodes a block in columns, with one section per shape (docs/internals/storage-format.md). It knows no field: a column that is all 0 is omitted,
 * and one that is an earlier column plus a constant refers to that column. It reuses its memory.
 */
public final class BlockEncoder {
    private static final int MAX_COUNT = OpenBlock.MAX_RECORD_COUNT;
    private static final int LONGS_PER_CACHE_LINE = 8;

    private final ColumnCodec codec = new ColumnCodec();
    private final ByteWriter directory = new ByteWriter();
    private final ByteWriter sections = new ByteWriter();
    private final ByteWriter block = new ByteWriter();

    private final long[] shapes = new long[MAX_COUNT];
    private int shapeCount;
    private final int[] shapeIndexes = new int[MAX_COUNT];

    /** The index in {@code sortedStarts} after the records of each shape. */
    private final int[] shapeEnds = new int[MAX_COUNT];

    /** Where the columns of each record start, sorted by shape. */
    private final int[] sortedStarts = new int[MAX_COUNT];

    private final long[] columnValues = new long[MAX_COUNT];

    /** The maximum minus the minimum of each column of the present section. */
    private final long[] columnRanges = new long[RowBatch.MAX_COLUMN_COUNT];

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    /** Returns at least one byte per record, in a buffer that the next call reuses. */
    public ByteWriter encodeBlock(OpenBlock.Prefix records) {
        directory.clear();
        sections.clear();
        prefetchValues(records);
        sortByShape(records);
        directory.writeVarLong(records.size());
        directory.writeVarLong(shapeCount);
        writeShapeIndexes(records.size());
        for (int shapeIndex = 0; shapeIndex < shapeCount; shapeIndex++) {
            writeSection(records, shapeIndex);
        }
        block.clear();
        block.writeBytes(directory.getArray(), 0, directory.size());
        block.writeRaw(sections.getArray(), 0, sections.size());
        while (block.size() < records.size()) {
            block.writeByte(0);
        }
        // The checksum of an event cursor covers only the last bytes of a block.
        block.writeInt(Checksums.computeChecksum(0, block.getArray(), 0, block.size()));
        return block;
    }

    /** The records have left the cache while the block filled. A sequential pass loads them faster than the first column would. */
    private void prefetchValues(OpenBlock.Prefix records) {
        long[] values = records.values();
        long sum = 0;
        for (int index = 0, end = records.getValueStart(records.size() - 1);
                index < end;
                index += LONGS_PER_CACHE_LINE) {
            sum += values[index];
        }
        prefetchSink = sum;
    }

    private void sortByShape(OpenBlock.Prefix records) {
        shapeCount = 0;
        for (int index = 0; index < records.size(); index++) {
            shapeIndexes[index] = findOrAddShape(records.getShape(index));
            shapeEnds[shapeIndexes[index]]++;
        }
        for (int shapeIndex = 0, start = 0; shapeIndex < shapeCount; shapeIndex++) {
            int rowCount = shapeEnds[shapeIndex];
            shapeEnds[shapeIndex] = start;
            start += rowCount;
        }
        for (int index = 0; index < records.size(); index++) {
            sortedStarts[shapeEnds[shapeIndexes[index]]++] = records.getValueStart(index);
        }
    }

    private int findOrAddShape(long shape) {
        for (int shapeIndex = 0; shapeIndex < shapeCount; shapeIndex++) {
            if (shapes[shapeIndex] == shape) {
                return shapeIndex;
            }
        }
        shapes[shapeCount] = shape;
        shapeEnds[shapeCount] = 0;
        return shapeCount++;
    }

    /** Writes one word per bit of the index for each 64 records, so that a reader counts a shape's records with bit operations. */
    private void writeShapeIndexes(int recordCount) {
        for (int first = 0; first < recordCount; first += Long.SIZE) {
            int end = Math.min(recordCount, first + Long.SIZE);
            for (int bit = 0; bit < Shapes.getIndexBitCount(shapeCount); bit++) {
                long word = 0;
                for (int index = first; index < end; index++) {
                    word |= (long) ((shapeIndexes[index] >>> bit) & 1) << index;
                }
                directory.writeLong(word);
            }
        }
    }

    private void writeSection(OpenBlock.Prefix records, int shapeIndex) {
        int first = shapeIndex == 0 ? 0 : shapeEnds[shapeIndex - 1];
        int rowCount = shapeEnds[shapeIndex] - first;
        int sectionStart = sections.size();
        long[] values = records.values();
        long storedMask = 0;
        long referenceMask = 0;
        for (int column = 0; column < Shapes.getColumnCount(shapes[shapeIndex]); column++) {
            long min = Long.MAX_VALUE;
            long max = Long.MIN_VALUE;
            for (int row = 0; row < rowCount; row++) {
                long value = values[sortedStarts[first + row] + column];
                columnValues[row] = value;
                min = Math.min(min, value);
                max = Math.max(max, value);
            }
            columnRanges[column] = max - min;
            int source = max == min ? -1 : findSourceColumn(values, first, rowCount, column);
            if (source >= 0) {
                referenceMask |= 1L << column;
                sections.writeByte(source);
                sections.writeSignedVarLong(columnValues[0] - values[sortedStarts[first] + source]);
            } else if ((min | max) != 0) {
                storedMask |= 1L << column;
                codec.writeColumn(columnValues, 0, 1, rowCount, min, max, sections);
            }
        }
        if ((storedMask & (1L << Shapes.CONTENT_LENGTH_COLUMN)) != 0) {
            writeContents(records, shapeIndex);
        }
        directory.writeVarLong(shapes[shapeIndex]);
        directory.writeVarLong(rowCount);
        directory.writeVarLong(storedMask);
        directory.writeVarLong(referenceMask);
        directory.writeVarLong(sections.size() - sectionStart);
    }

    /** Returns an earlier column that differs from {@code column} by a constant, or -1. */
    private int findSourceColumn(long[] values, int first, int rowCount, int column) {
        for (int source = 0; source < column; source++) {
            if (columnRanges[source] == columnRanges[column]) {
                long difference = columnValues[0] - values[sortedStarts[first] + source];
                int row = 1;
                while (row < rowCount && columnValues[row] - values[sortedStarts[first + row] + source] == difference) {
                    row++;
                }
                if (row == rowCount) {
                    return source;
                }
            }
        }
        return -1;
    }

    private void writeContents(OpenBlock.Prefix records, int shapeIndex) {
        for (int index = 0; index < records.size(); index++) {
            if (shapeIndexes[index] == shapeIndex) {
                long length = records.values()[records.getValueStart(index) + Shapes.CONTENT_LENGTH_COLUMN];
                sections.writeRaw(records.contents(), records.getContentStart(index), (int) length);
            }
        }
    }
}
