package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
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

/** An immutable file with the keys of one history range, in {@link RunBlocks} that are sorted by fingerprint. Thread-safe. */
public final class Run implements KeySource {
    private static final int MAX_BLOCKS_PER_READ = 32;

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
        EntryCursor cursor = new BlockCursor(firstBlock, getRange());
        for (long next = cursor.readNextFingerprint(); next <= fingerprint; next = cursor.readNextFingerprint()) {
            if (next == fingerprint) {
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

    /** Reads up to {@code maxBlockCount} blocks from {@code block}. The last block can be short, and is read alone. */
    private List<ByteReader> readBlocks(long block, int maxBlockCount) {
        int blockCount = Math.clamp(layout.getBlockCount() - 1 - block, 1, maxBlockCount);
        long position = block * ChunkWriter.getStoredBytes(RunBlocks.BLOCK_BYTES);
        long remainingBytes = layout.blockFingerprints().position() - position - ChunkWriter.getStoredBytes(0);
        return ChunkReader.readChunksAt(
                file, salt, position, Math.clamp(remainingBytes, 0, RunBlocks.BLOCK_BYTES), blockCount);
    }

    private <T> T readVerified(Supplier<T> read) {
        try {
            return read.get();
        } catch (MalformedDataException cause) {
            damaged = true;
            throw new IndexUnavailableException("file=%s is damaged".formatted(name.toFileName()), cause);
        }
    }

    private final class BlockCursor extends EntryCursor {
        private final OffsetRange range;
        private final ArrayDeque<ByteReader> loadedBlocks = new ArrayDeque<>();
        private int blocksPerRead = 1;
        private int nextBlock;

        /** Omits the entries outside {@code range}. A run that was shortened to a checkpoint still has entries beyond its own. */
        BlockCursor(int firstBlock, OffsetRange range) {
            this.nextBlock = firstBlock;
            this.range = range;
            entries = new long[2 * RunBlocks.MAX_ENTRY_COUNT];
        }

        @Override
        protected int loadBatch() {
            if (nextBlock >= layout.getBlockCount()) {
                return -1;
            }
            int entryCount = readVerified(this::decodeNextBlock);
            int keptCount = 0;
            for (int index = 0; index < entryCount; index++) {
                long offset = entries[2 * index + 1];
                entries[2 * keptCount] = entries[2 * index];
                entries[2 * keptCount + 1] = offset;
                keptCount += range.containsOffset(offset) ? 1 : 0;
            }
            return keptCount;
        }

        /** A lookup reads one block, and a merge soon reads many at a time. */
        private int decodeNextBlock() {
            if (loadedBlocks.isEmpty()) {
                loadedBlocks.addAll(readBlocks(nextBlock, blocksPerRead));
                blocksPerRead = Math.min(2 * blocksPerRead, MAX_BLOCKS_PER_READ);
            }
            nextBlock++;
            ByteReader block = loadedBlocks.removeFirst();
            return layout.packed() ? RunBlocks.readBlock(block, entries) : RunBlocks.readUnpackedBlock(block, entries);
        }
    }
}
