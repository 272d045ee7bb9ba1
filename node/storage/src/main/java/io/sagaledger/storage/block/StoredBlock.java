package io.sagaledger.storage.block;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;

/** Reads what {@link BlockEncoder} wrote. It loads only the directory and the sections that are read. Used by one thread. */
public final class StoredBlock implements BlockRecords {
    private static final int MAX_DIRECTORY_LENGTH_BYTES = 3;

    /** The bytes of a block. */
    @FunctionalInterface
    public interface Source {
        byte[] copyBytes(int start, int length);
    }

    private final int size;
    private final Section[] sections;
    private final int indexBitCount;
    private final byte[] directoryBytes;
    private final int indexWordsStart;

    /** The record that was read last, and its position in the sections. */
    private int locatedIndex = -1;

    private int locatedShapeIndex;
    private int locatedRow;

    public StoredBlock(Source source, int blockBytes) {
        ByteReader prefix = new ByteReader(source.copyBytes(0, Math.min(blockBytes, MAX_DIRECTORY_LENGTH_BYTES)));
        int directoryLength = prefix.readVarInt();
        checkLimit("directoryLength", directoryLength, blockBytes - prefix.getPosition());
        directoryBytes = source.copyBytes(prefix.getPosition(), directoryLength);
        ByteReader directory = new ByteReader(directoryBytes);
        size = checkLimit("recordCount", directory.readVarInt(), Math.min(blockBytes, OpenBlock.MAX_RECORD_COUNT));
        sections = new Section[checkLimit("shapeCount", directory.readVarInt(), size)];
        indexBitCount = Shapes.getIndexBitCount(sections.length);
        indexWordsStart = directory.skipBytes(Math.ceilDiv(size, Long.SIZE) * indexBitCount * Long.BYTES);
        int end = prefix.getPosition() + directoryLength;
        for (int shapeIndex = 0; shapeIndex < sections.length; shapeIndex++) {
            sections[shapeIndex] = new Section(directory, source, end);
            end = checkLimit("sectionEnd", sections[shapeIndex].getEnd(), blockBytes);
        }
    }

    public static StoredBlock open(byte[] bytes) {
        return new StoredBlock((start, length) -> Arrays.copyOfRange(bytes, start, start + length), bytes.length);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int getRowType(int index) {
        return sections[getShapeIndex(index)].getRowType();
    }

    @Override
    public boolean isIndexed(int index) {
        return sections[getShapeIndex(index)].isIndexed();
    }

    @Override
    public HistoryRecord readRecord(int index) {
        locateRecord(index);
        return sections[locatedShapeIndex].readRecord(locatedRow);
    }

    @Override
    public HistoryRecord readSingleRecord(int index) {
        locateRecord(index);
        return sections[locatedShapeIndex].readSingleRecord(locatedRow);
    }

    @Override
    public long readColumn(int index, int column) {
        locateRecord(index);
        return sections[locatedShapeIndex].readValue(locatedRow, Shapes.FIRST_ROW_COLUMN + column);
    }

    private void locateRecord(int index) {
        if (index == locatedIndex) {
            return;
        }
        locatedShapeIndex = getShapeIndex(index);
        int lastGroup = index / Long.SIZE;
        locatedRow = Long.bitCount(findRecords(lastGroup, locatedShapeIndex) & ((1L << index) - 1));
        for (int group = 0; group < lastGroup; group++) {
            locatedRow += Long.bitCount(findRecords(group, locatedShapeIndex));
        }
        locatedIndex = index;
    }

    private int getShapeIndex(int index) {
        int shapeIndex = 0;
        for (int bit = 0; bit < indexBitCount; bit++) {
            shapeIndex |= (int) ((getIndexWord(index / Long.SIZE, bit) >>> index) & 1) << bit;
        }
        return checkLimit("shapeIndex", shapeIndex, sections.length - 1);
    }

    /** Returns a mask of the records with {@code shapeIndex} among the 64 of {@code group}. */
    private long findRecords(int group, int shapeIndex) {
        long mask = -1;
        for (int bit = 0; bit < indexBitCount; bit++) {
            mask &= getIndexWord(group, bit) ^ (((shapeIndex >>> bit) & 1) - 1);
        }
        return mask;
    }

    private long getIndexWord(int group, int bit) {
        return LittleEndian.getLong(directoryBytes, indexWordsStart + (group * indexBitCount + bit) * Long.BYTES);
    }

    private static int checkLimit(String name, int value, int limit) {
        if (value < 0 || value > limit) {
            throw new MalformedDataException(
                    "a history block has %s=%d, expected 0 to %d".formatted(name, value, limit));
        }
        return value;
    }
}
