package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * An immutable file with the keys of one history range, sorted by fingerprint. An entry is a long with the fingerprint and
 * the high 16 bits of the 48-bit offset, followed by an int with the low 32 bits. Thread-safe.
 */
public final class Run {
    static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** Gives blocks of about 4 KiB. */
    static final int ENTRIES_PER_BLOCK = 340;

    private static final int MAX_BLOCKS_PER_READ = 32;
    private static final int HIGH_OFFSET_BITS = Long.SIZE - Fingerprints.BITS;
    private static final long HIGH_OFFSET_MASK = (1L << HIGH_OFFSET_BITS) - 1;

    private final RunName name;
    private final StorageFile file;
    private final long salt;
    private final RunSummary summary;
    private volatile boolean damaged;

    Run(RunName name, StorageFile file, long salt, RunSummary summary) {
        this.name = name;
        this.file = file;
        this.salt = salt;
        this.summary = summary;
    }

    static void writeEntry(ByteWriter block, long fingerprint, long offset) {
        block.writeLong((fingerprint << HIGH_OFFSET_BITS) | (offset >>> Integer.SIZE));
        block.writeInt((int) offset);
    }

    RunName getName() {
        return name;
    }

    OffsetRange getRange() {
        return name.range();
    }

    StorageFile getFile() {
        return file;
    }

    RunSummary getSummary() {
        return summary;
    }

    long getKeyCount() {
        return summary.keyCount();
    }

    /** Returns whether a read has met a damaged block. The filter and the other blocks remain usable. */
    boolean isDamaged() {
        return damaged;
    }

    void findOffsets(long fingerprint, LongConsumer consumer) {
        if (!summary.filter().mightContain(fingerprint)) {
            return;
        }
        EntryCursor cursor = new BlockCursor(findFirstBlock(fingerprint), new OffsetRange(0, Long.MAX_VALUE));
        for (long next = cursor.readNextFingerprint(); next <= fingerprint; next = cursor.readNextFingerprint()) {
            // A run that was shortened to a checkpoint still has entries beyond its range.
            if (next == fingerprint && getRange().containsOffset(cursor.getOffset())) {
                consumer.accept(cursor.getOffset());
            }
        }
    }

    /** Returns the last block that starts below {@code fingerprint}, because equal fingerprints can span blocks. */
    private int findFirstBlock(long fingerprint) {
        long[] blockFingerprints = summary.blockFingerprints();
        int searchResult = Arrays.binarySearch(blockFingerprints, fingerprint);
        int block = searchResult >= 0 ? searchResult : Math.max(0, -searchResult - 2);
        while (block > 0 && blockFingerprints[block] == fingerprint) {
            block--;
        }
        return block;
    }

    /** Returns a cursor over the entries at or after {@code firstOffset}. */
    EntryCursor createCursor(long firstOffset) {
        return new BlockCursor(0, getRange().dropBefore(firstOffset));
    }

    /** Reads up to {@code maxBlockCount} full blocks from {@code block}, or the short last block. */
    private List<ByteReader> readBlocks(long block, int maxBlockCount) {
        int blockCount = Math.clamp(summary.keyCount() / ENTRIES_PER_BLOCK - block, 1, maxBlockCount);
        long position = block * ChunkWriter.getStoredBytes(ENTRIES_PER_BLOCK * ENTRY_BYTES);
        int entryCount = (int) Math.min(ENTRIES_PER_BLOCK, summary.keyCount() - block * ENTRIES_PER_BLOCK);
        try {
            return ChunkReader.readChunksAt(file, salt, position, entryCount * ENTRY_BYTES, blockCount);
        } catch (MalformedDataException cause) {
            damaged = true;
            throw new IndexUnavailableException(
                    "block=%d of file=%s is damaged".formatted(block, name.toFileName()), cause);
        }
    }

    private final class BlockCursor implements EntryCursor {
        private final OffsetRange range;
        private ByteReader entries = new ByteReader(new byte[0]);
        private final ArrayDeque<ByteReader> loadedBlocks = new ArrayDeque<>();
        private int blocksPerRead = 1;
        private int nextBlock;
        private long offset;

        BlockCursor(int firstBlock, OffsetRange range) {
            this.nextBlock = firstBlock;
            this.range = range;
        }

        @Override
        public long readNextFingerprint() {
            while (entries.hasRemaining() || nextBlock < summary.blockFingerprints().length) {
                if (!entries.hasRemaining()) {
                    moveToNextBlock();
                }
                long word = entries.readLong();
                offset = ((word & HIGH_OFFSET_MASK) << Integer.SIZE) | Integer.toUnsignedLong(entries.readInt());
                if (range.containsOffset(offset)) {
                    return word >>> HIGH_OFFSET_BITS;
                }
            }
            return END;
        }

        /** A lookup reads one block, and a merge soon reads many at a time. */
        private void moveToNextBlock() {
            if (loadedBlocks.isEmpty()) {
                loadedBlocks.addAll(readBlocks(nextBlock, blocksPerRead));
                blocksPerRead = Math.min(2 * blocksPerRead, MAX_BLOCKS_PER_READ);
            }
            entries = loadedBlocks.removeFirst();
            nextBlock++;
        }

        @Override
        public long getOffset() {
            return offset;
        }
    }
}
