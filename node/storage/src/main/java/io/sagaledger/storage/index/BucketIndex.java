package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ColumnCodec;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.block.OpenBlock;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.Pages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The format of a key index in the archive, in which a lookup is one ranged read. Fingerprints are divided into buckets of equal width, and
 * consecutive buckets form a part, which is one object. Block {@code n} of a part has the sorted entries of its bucket {@code n}. Entries
 * that do not fit continue in the next block. A block is that continuation flag, a {@link RunBlocks} block, padding and a checksum.
 */
public final class BucketIndex {
    public static final int BLOCK_BYTES = 4096;

    private static final int BUCKETS_PER_PART = 2048;
    private static final int MAX_BLOCKS_PER_READ = 64;
    private static final int EXPECTED_OVERFLOW_BLOCKS = 4;

    /** 88% of a block, at which few buckets overflow. */
    private static final int MEAN_BITS_PER_BUCKET = 28_500;

    private static final int MAX_TO_MEAN_GAP_RATIO = 8;
    private static final int KEYS_PER_TABLE = 1 << 15;

    /** Reads verified blocks of a part. */
    @FunctionalInterface
    public interface BlockSource {
        byte[] readBlocks(int part, int firstBlock, int blockCount);

        /** Returns what to throw for a block of {@code part} that has a valid checksum and invalid content. */
        default RuntimeException createDamageError(int part, MalformedDataException cause) {
            return cause;
        }
    }

    /** Collects the keys of a segment on the heap. */
    public static final class KeyCollector {
        private final List<RecentKeys> tables = new ArrayList<>();
        private long keyCount;

        public void addKey(long keyHash, long offset) {
            if (tables.isEmpty() || tables.getLast().isFull()) {
                tables.add(new RecentKeys(KEYS_PER_TABLE, offset));
            }
            tables.getLast().addEntry(Fingerprints.computeFingerprint(keyHash), offset);
            keyCount++;
        }

        public long countKeys() {
            return keyCount;
        }
    }

    private final OffsetRange range;
    private final long bucketCount;
    private final long bucketWidth;
    private final BlockSource source;

    public BucketIndex(ArchivedRange archived, BlockSource source) {
        this.source = source;
        range = new OffsetRange(
                Pages.getStartOffset(archived.firstPage()),
                Pages.getStartOffset(archived.endPage()) + OpenBlock.MAX_RECORD_COUNT);
        long keyCount = Math.max(1, archived.keyCount());
        int entryBits = ColumnCodec.getWidth(MAX_TO_MEAN_GAP_RATIO * EntryCursor.END / keyCount)
                + RunBlocks.getOffsetBits(range);
        bucketWidth = Math.ceilDiv(EntryCursor.END, Math.ceilDiv(keyCount * entryBits, MEAN_BITS_PER_BUCKET));
        bucketCount = Math.ceilDiv(EntryCursor.END, bucketWidth);
    }

    public int getPartCount() {
        return Math.toIntExact(Math.ceilDiv(bucketCount, BUCKETS_PER_PART));
    }

    public long getBucketCount() {
        return bucketCount;
    }

    /** Reads every block of the buckets from {@code firstBucket} up to but excluding {@code endBucket}. */
    public void verifyBuckets(long firstBucket, long endBucket) {
        EntryCursor cursor =
                new RangeCursor(firstBucket * bucketWidth, Math.min(EntryCursor.END, endBucket * bucketWidth));
        while (cursor.readNextFingerprint() != EntryCursor.END) {
            // The source verifies the blocks.
        }
    }

    /** Returns, highest first, the offsets of all records with {@code keyHash}, and possibly some others. */
    public List<Long> findOffsets(long keyHash) {
        long fingerprint = Fingerprints.computeFingerprint(keyHash);
        List<Long> offsets = new ArrayList<>();
        EntryCursor cursor = new RangeCursor(fingerprint, fingerprint + 1);
        while (cursor.readNextFingerprint() != EntryCursor.END) {
            offsets.add(cursor.getOffset());
        }
        offsets.sort(Comparator.reverseOrder());
        return offsets;
    }

    /** Returns the entries whose offsets are in {@code offsets}. */
    EntryCursor createCursor(OffsetRange offsets) {
        return new RangeCursor(0, EntryCursor.END, offsets);
    }

    /** Returns the blocks of a segment's {@code part}, with room for their checksums. */
    public byte[] encodePart(int part, KeyCollector keys) {
        return encodeEntries(
                part, keys.tables.stream().map(RecentKeys::createSortedCursor).toList());
    }

    /** Like {@link #encodePart}, for a parent. */
    public byte[] mergePart(int part, List<BucketIndex> children) {
        long endFingerprint = Math.min(EntryCursor.END, getFirstFingerprint(part + 1));
        return encodeEntries(
                part,
                children.stream()
                        .<EntryCursor>map(child -> child.new RangeCursor(getFirstFingerprint(part), endFingerprint))
                        .toList());
    }

    private long getFirstFingerprint(int part) {
        return bucketWidth * BUCKETS_PER_PART * part;
    }

    private byte[] encodeEntries(int part, List<EntryCursor> inputs) {
        MergedEntries entries = new MergedEntries(inputs, range);
        long endFingerprint = getFirstFingerprint(part);
        long partEndFingerprint = Math.min(EntryCursor.END, getFirstFingerprint(part + 1));
        entries.skipEntriesBefore(endFingerprint);
        ByteWriter blocks = new ByteWriter(
                ((int) Math.min(bucketCount, BUCKETS_PER_PART) + EXPECTED_OVERFLOW_BLOCKS) * BLOCK_BYTES);
        ByteWriter block = new ByteWriter();
        byte[] padding = new byte[BLOCK_BYTES];
        boolean continues;
        do {
            endFingerprint = Math.min(endFingerprint + bucketWidth, partEndFingerprint);
            block.clear();
            entries.writeBlock(endFingerprint, _ -> {}, block);
            continues = entries.peekFingerprint() < endFingerprint;
            blocks.writeBoolean(continues);
            blocks.writeRaw(block.getArray(), 0, block.size());
            blocks.writeRaw(padding, 0, BLOCK_BYTES - 1 - block.size());
        } while (continues || endFingerprint < partEndFingerprint);
        return blocks.toByteArray();
    }

    /** Reads the entries from {@code firstFingerprint} up to but excluding {@code endFingerprint}. */
    private final class RangeCursor extends EntryCursor {
        private final long firstFingerprint;
        private final long endFingerprint;
        private final OffsetRange offsets;
        private int part;
        private int nextBlock;
        private boolean continues;
        private byte[] loadedBlocks = {};
        private int loadedPosition;

        RangeCursor(long firstFingerprint, long endFingerprint) {
            this(firstFingerprint, endFingerprint, range);
        }

        RangeCursor(long firstFingerprint, long endFingerprint, OffsetRange offsets) {
            this.offsets = offsets;
            this.firstFingerprint = firstFingerprint;
            this.endFingerprint = endFingerprint;
            part = (int) (firstFingerprint / bucketWidth / BUCKETS_PER_PART);
            nextBlock = (int) (firstFingerprint / bucketWidth % BUCKETS_PER_PART);
            entries = new long[2 * RunBlocks.MAX_ENTRY_COUNT];
        }

        @Override
        protected int loadBatch() {
            if (loadedPosition == loadedBlocks.length && !loadBlocks()) {
                return -1;
            }
            ByteReader block = new ByteReader(loadedBlocks, loadedPosition, BLOCK_BYTES);
            loadedPosition += BLOCK_BYTES;
            int entryCount = decodeBlock(block);
            continues = continues && entries[2 * entryCount - 2] < endFingerprint;
            int keptCount = 0;
            for (int index = 0; index < 2 * entryCount; index += 2) {
                if (entries[index] >= firstFingerprint
                        && entries[index] < endFingerprint
                        && offsets.containsOffset(entries[index + 1])) {
                    System.arraycopy(entries, index, entries, 2 * keptCount++, 2);
                }
            }
            return keptCount;
        }

        private int decodeBlock(ByteReader block) {
            try {
                continues = block.readBoolean();
                int entryCount = RunBlocks.readBlock(block, entries);
                if (continues && entryCount == 0) {
                    throw new MalformedDataException("an empty index block has a continuation");
                }
                return entryCount;
            } catch (MalformedDataException cause) {
                throw source.createDamageError(part, cause);
            }
        }

        private boolean loadBlocks() {
            if (nextBlock >= BUCKETS_PER_PART && !continues) {
                part++;
                nextBlock = 0;
            }
            long endBlock = Math.min(
                    Math.ceilDiv(endFingerprint, bucketWidth) - (long) part * BUCKETS_PER_PART, BUCKETS_PER_PART);
            int blockCount = Math.clamp(endBlock - nextBlock, continues ? 1 : 0, MAX_BLOCKS_PER_READ);
            if (blockCount > 0) {
                loadedBlocks = source.readBlocks(part, nextBlock, blockCount);
                loadedPosition = 0;
                nextBlock += blockCount;
            }
            return blockCount > 0;
        }
    }
}
