package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with the keys of one history range, sorted by fingerprint. An entry is a long with the fingerprint and
 * the high 16 bits of the 48-bit offset, followed by an int with the low 32 bits. Thread-safe.
 */
public final class Run implements KeySource {
    static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** Gives blocks of about 4 KiB. */
    static final int ENTRIES_PER_BLOCK = 340;

    private static final int MAX_BLOCKS_PER_READ = 32;
    private static final int HIGH_OFFSET_BITS = Long.SIZE - Fingerprints.BITS;
    private static final long HIGH_OFFSET_MASK = (1L << HIGH_OFFSET_BITS) - 1;

    private final RunName name;
    private final StorageFile file;
    private final long salt;
    private final RunLayout layout;
    private volatile @Nullable RunSummary cachedSummary;
    private volatile boolean damaged;

    Run(RunName name, StorageFile file, long salt, RunLayout layout) {
        this.name = name;
        this.file = file;
        this.salt = salt;
        this.layout = layout;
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

    @Override
    public long getStartOffset() {
        return getRange().start();
    }

    long getKeyCount() {
        return layout.keyCount();
    }

    long getSummaryBytes() {
        return layout.getSummaryBytes();
    }

    @Nullable
    RunSummary getCachedSummary() {
        return cachedSummary;
    }

    void setCachedSummary(@Nullable RunSummary summary) {
        cachedSummary = summary;
    }

    RunSummary readSummary() {
        return readVerified(layout::readSummary);
    }

    /** Returns whether a read has met a damaged chunk. The other chunks remain usable. */
    boolean isDamaged() {
        return damaged;
    }

    @Override
    public void findOffsets(long fingerprint, LongConsumer consumer) {
        RunSummary summary = cachedSummary;
        boolean mightContain = summary != null
                ? summary.filter().mightContain(fingerprint)
                : readVerified(() -> BloomFilter.probeStoredFilter(layout.filterWords(), fingerprint));
        if (!mightContain) {
            return;
        }
        IntToLongFunction blockFingerprints = summary != null
                ? block -> summary.blockFingerprints()[block]
                : layout.blockFingerprints().createReader();
        int firstBlock = readVerified(() -> findFirstBlock(blockFingerprints, fingerprint));
        EntryCursor cursor = new BlockCursor(firstBlock, new OffsetRange(0, Long.MAX_VALUE));
        for (long next = cursor.readNextFingerprint(); next <= fingerprint; next = cursor.readNextFingerprint()) {
            // A run that was shortened to a checkpoint still has entries beyond its range.
            if (next == fingerprint && getRange().containsOffset(cursor.getOffset())) {
                consumer.accept(cursor.getOffset());
            }
        }
    }

    /** Returns the last block that starts below {@code fingerprint}, because equal fingerprints can span blocks. */
    private int findFirstBlock(IntToLongFunction blockFingerprints, long fingerprint) {
        // Fingerprints are uniform, so in a sealed run this estimate is about 8 blocks off, mostly within one stored
        // chunk.
        int block = Fingerprints.scaleToRange(fingerprint, layout.getBlockCount());
        while (block + 1 < layout.getBlockCount() && blockFingerprints.applyAsLong(block + 1) < fingerprint) {
            block++;
        }
        while (block > 0 && blockFingerprints.applyAsLong(block) >= fingerprint) {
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
        int blockCount = Math.clamp(getKeyCount() / ENTRIES_PER_BLOCK - block, 1, maxBlockCount);
        long position = block * ChunkWriter.getStoredBytes(ENTRIES_PER_BLOCK * ENTRY_BYTES);
        int entryCount = (int) Math.min(ENTRIES_PER_BLOCK, getKeyCount() - block * ENTRIES_PER_BLOCK);
        return readVerified(() -> ChunkReader.readChunksAt(file, salt, position, entryCount * ENTRY_BYTES, blockCount));
    }

    private <T> T readVerified(Supplier<T> read) {
        try {
            return read.get();
        } catch (MalformedDataException cause) {
            damaged = true;
            throw new IndexUnavailableException("file=%s is damaged".formatted(name.toFileName()), cause);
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
            while (entries.hasRemaining() || nextBlock < layout.getBlockCount()) {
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
