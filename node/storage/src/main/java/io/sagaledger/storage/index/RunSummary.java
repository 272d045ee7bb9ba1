package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;

/**
 * The part of a run that stays in memory. It is stored after the blocks.
 *
 * @param blockFingerprints the first fingerprint of each block
 */
record RunSummary(long keyCount, long[] blockFingerprints, BloomFilter filter) {
    private static final int WORDS_PER_CHUNK = 1 << 15;

    static RunSummary readFrom(StorageFile file, long salt) throws IOException {
        ByteReader footer = ChunkReader.readFooter(file, salt);
        ChunkReader chunks = new ChunkReader(file, salt, footer.readVarLong(), file.getSize());
        long keyCount = footer.readVarLong();
        long[] blockFingerprints = readWords(chunks, footer.readVarInt());
        return new RunSummary(keyCount, blockFingerprints, new BloomFilter(readWords(chunks, footer.readVarInt())));
    }

    /** Writes the summary and completes the file. */
    void writeTo(ChunkWriter chunks) throws IOException {
        ByteWriter footer = new ByteWriter();
        footer.writeVarLong(chunks.getPosition());
        footer.writeVarLong(keyCount);
        footer.writeVarLong(blockFingerprints.length);
        footer.writeVarLong(filter.words().length);
        writeWords(chunks, blockFingerprints);
        writeWords(chunks, filter.words());
        chunks.writeFooter(footer);
    }

    long getMemoryBytes() {
        return ((long) blockFingerprints.length + filter.words().length) * Long.BYTES;
    }

    private static long[] readWords(ChunkReader chunks, int wordCount) {
        long[] words = new long[wordCount];
        for (int start = 0; start < wordCount; start += WORDS_PER_CHUNK) {
            ByteReader chunk = chunks.readChunk();
            for (int index = start; index < Math.min(wordCount, start + WORDS_PER_CHUNK); index++) {
                words[index] = chunk.readLong();
            }
        }
        return words;
    }

    private static void writeWords(ChunkWriter chunks, long[] words) throws IOException {
        ByteWriter chunk = new ByteWriter();
        for (int start = 0; start < words.length; start += WORDS_PER_CHUNK) {
            chunk.clear();
            for (int index = start; index < Math.min(words.length, start + WORDS_PER_CHUNK); index++) {
                chunk.writeLong(words[index]);
            }
            chunks.writeChunk(chunk);
        }
    }
}
