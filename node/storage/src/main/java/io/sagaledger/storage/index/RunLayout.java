package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;

/** The footer of a run, which locates the {@link RunSummary} that is stored after the blocks. Formats 1 and 2 are not {@code packed}. */
record RunLayout(long keyCount, StoredWords blockFingerprints, StoredWords filterWords, boolean packed) {
    /** 1 KiB, which is what a lookup reads of a filter that is not cached. */
    private static final int WORDS_PER_CHUNK = 128;

    /** The chunk size of format 1, whose footer does not state it. */
    private static final int LEVEL1_WORDS_PER_CHUNK = 1 << 15;

    static RunLayout readFrom(StorageFile file, long salt) throws IOException {
        ByteReader footer = ChunkReader.readFooter(file, salt);
        long position = footer.readVarLong();
        long keyCount = footer.readVarLong();
        int blockCount = footer.readVarInt();
        int filterWordCount = footer.readVarInt();
        int wordsPerChunk = footer.hasRemaining() ? footer.readVarInt() : LEVEL1_WORDS_PER_CHUNK;
        StoredWords blockFingerprints = new StoredWords(file, salt, position, blockCount, wordsPerChunk);
        return new RunLayout(
                keyCount,
                blockFingerprints,
                new StoredWords(file, salt, blockFingerprints.getEndPosition(), filterWordCount, wordsPerChunk),
                footer.hasRemaining() && footer.readBoolean());
    }

    /** Writes {@code summary} and the footer, which completes the file. */
    static RunLayout writeSummary(ChunkWriter chunks, StorageFile file, long salt, long keyCount, RunSummary summary)
            throws IOException {
        RunLayout layout = new RunLayout(
                keyCount,
                StoredWords.writeWords(chunks, file, salt, summary.blockFingerprints(), WORDS_PER_CHUNK),
                StoredWords.writeWords(chunks, file, salt, summary.filter().words(), WORDS_PER_CHUNK),
                true);
        ByteWriter footer = new ByteWriter();
        footer.writeVarLong(layout.blockFingerprints.position());
        footer.writeVarLong(keyCount);
        footer.writeVarLong(layout.blockFingerprints.wordCount());
        footer.writeVarLong(layout.filterWords.wordCount());
        footer.writeVarLong(WORDS_PER_CHUNK);
        footer.writeBoolean(layout.packed);
        chunks.writeFooter(footer);
        return layout;
    }

    int getBlockCount() {
        return blockFingerprints.wordCount();
    }

    long getSummaryBytes() {
        return ((long) blockFingerprints.wordCount() + filterWords.wordCount()) * Long.BYTES;
    }

    RunSummary readSummary() {
        return new RunSummary(blockFingerprints.readAllWords(), new BloomFilter(filterWords.readAllWords()));
    }
}
