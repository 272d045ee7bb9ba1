package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ColumnCodec;
import io.sagaledger.codec.MalformedDataException;

/**
 * The format of a run's blocks: the entry count, the first fingerprint, a column of the gaps between fingerprints and a column of offsets.
 * A block has as many entries as fit, and all but the last are padded to {@link #BLOCK_BYTES}. An array of entries has the fingerprint and
 * then the offset of each.
 */
final class RunBlocks {
    static final int BLOCK_BYTES = 4080;
    static final int MAX_ENTRY_COUNT = 768;

    /** Bounds the count, the first fingerprint, the headers of both columns and their rounding to bytes. */
    private static final int MAX_HEADER_BYTES = 26;

    private static final int UNPACKED_HIGH_OFFSET_BITS = Long.SIZE - Fingerprints.BITS;

    private RunBlocks() {}

    static boolean hasRoom(int entryCount, int bitsPerEntry) {
        return entryCount <= MAX_ENTRY_COUNT
                && entryCount * bitsPerEntry <= (BLOCK_BYTES - MAX_HEADER_BYTES) * Byte.SIZE;
    }

    /** Writes a block without its padding. In {@code gapEntries}, each fingerprint is replaced by its distance from the previous one. */
    static void writeBlock(
            long firstFingerprint,
            long[] gapEntries,
            int entryCount,
            int gapBits,
            OffsetRange range,
            ByteWriter block) {
        block.writeVarLong(entryCount);
        block.writeVarLong(firstFingerprint);
        ColumnCodec.writePackedColumn(gapEntries, 0, 2, entryCount, 0, gapBits, block);
        ColumnCodec.writePackedColumn(gapEntries, 1, 2, entryCount, range.start(), getOffsetBits(range), block);
    }

    static int getOffsetBits(OffsetRange range) {
        return ColumnCodec.getWidth(range.getLength());
    }

    /** Fills {@code entries} and returns their number. */
    static int readBlock(ByteReader block, long[] entries) {
        int entryCount = block.readVarInt();
        if (entryCount > MAX_ENTRY_COUNT) {
            throw new MalformedDataException("entryCount=%d exceeds %d".formatted(entryCount, MAX_ENTRY_COUNT));
        }
        long fingerprint = block.readVarLong();
        ColumnCodec.readColumn(block, entries, 0, 2, entryCount);
        ColumnCodec.readColumn(block, entries, 1, 2, entryCount);
        for (int index = 0; index < 2 * entryCount; index += 2) {
            fingerprint += entries[index];
            entries[index] = fingerprint;
        }
        return entryCount;
    }

    /** Reads a block of formats 1 and 2, whose entry is a long with the fingerprint and the offset's high bits, and an int with its low bits. */
    static int readUnpackedBlock(ByteReader block, long[] entries) {
        int index = 0;
        while (block.hasRemaining()) {
            long word = block.readLong();
            long highOffset = word & ((1L << UNPACKED_HIGH_OFFSET_BITS) - 1);
            entries[index++] = word >>> UNPACKED_HIGH_OFFSET_BITS;
            entries[index++] = (highOffset << Integer.SIZE) | Integer.toUnsignedLong(block.readInt());
        }
        return index / 2;
    }
}
