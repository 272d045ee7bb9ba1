package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;
import java.util.function.IntToLongFunction;

/** An array of longs in consecutive chunks of a file. Damage throws {@link io.sagaledger.codec.MalformedDataException}. */
record StoredWords(StorageFile file, long salt, long position, int wordCount, int wordsPerChunk) {
    private static final int MAX_WORDS_PER_READ = 1 << 15;

    static StoredWords writeWords(ChunkWriter chunks, StorageFile file, long salt, long[] words, int wordsPerChunk)
            throws IOException {
        StoredWords stored = new StoredWords(file, salt, chunks.getPosition(), words.length, wordsPerChunk);
        ByteWriter chunk = new ByteWriter();
        for (int start = 0; start < words.length; start += wordsPerChunk) {
            chunk.clear();
            for (int index = start; index < Math.min(words.length, start + wordsPerChunk); index++) {
                chunk.writeLong(words[index]);
            }
            chunks.writeChunk(chunk);
        }
        return stored;
    }

    long getEndPosition() {
        return position
                + (long) wordCount * Long.BYTES
                + (long) Math.ceilDiv(wordCount, wordsPerChunk) * ChunkWriter.getStoredBytes(0);
    }

    long[] readAllWords() {
        return readChunks(0, wordCount);
    }

    /** Returns a function from index to word for one thread. It reads one chunk at a time and keeps the last. */
    IntToLongFunction createReader() {
        return new IntToLongFunction() {
            private long[] chunk = {};
            private int chunkStart;

            @Override
            public long applyAsLong(int index) {
                if (index < chunkStart || index >= chunkStart + chunk.length) {
                    chunkStart = index - index % wordsPerChunk;
                    chunk = readChunks(chunkStart, Math.min(wordsPerChunk, wordCount - chunkStart));
                }
                return chunk[index - chunkStart];
            }
        };
    }

    /** Reads {@code length} words from {@code startIndex}. Both ends are at chunk boundaries. */
    private long[] readChunks(int startIndex, int length) {
        long[] words = new long[length];
        int filledCount = 0;
        while (filledCount < length) {
            int chunkWords = Math.min(wordsPerChunk, length - filledCount);
            int chunkCount = Math.max(1, Math.min(length - filledCount, MAX_WORDS_PER_READ) / wordsPerChunk);
            int firstChunk = (startIndex + filledCount) / wordsPerChunk;
            long chunkPosition = position + (long) firstChunk * ChunkWriter.getStoredBytes(wordsPerChunk * Long.BYTES);
            for (ByteReader chunk :
                    ChunkReader.readChunksAt(file, salt, chunkPosition, chunkWords * Long.BYTES, chunkCount)) {
                while (chunk.hasRemaining()) {
                    words[filledCount++] = chunk.readLong();
                }
            }
        }
        return words;
    }
}
