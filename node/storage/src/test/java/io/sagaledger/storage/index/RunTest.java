package io.sagaledger.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunTest {
    private static final long SALT = 7;
    private static final int TABLE_COUNT = 3;
    private static final int KEYS_PER_TABLE = 50_000;

    /** Enough for a filter of two chunks in format 1, and for a block index of several chunks now. */
    private static final int KEY_COUNT = TABLE_COUNT * KEYS_PER_TABLE;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void findsKeysWithAndWithoutCachedSummary(int format, @TempDir Path directory) throws IOException {
        try (StorageFile file = new LocalFileSystem(directory).createFile("run")) {
            ChunkWriter chunks = new ChunkWriter(file, SALT, 0, Integer.MAX_VALUE);
            RunWriter writer = new RunWriter(
                    chunks, BloomFilter.create(KEY_COUNT, 16), new OffsetRange(0, KEY_COUNT), createInputs());
            if (format == 1) {
                writeFormat1Summary(chunks, writeFormat1Blocks(chunks));
            } else {
                assertThat(writer.writeBlocks()).isEqualTo(KEY_COUNT);
                RunLayout.writeSummary(chunks, file, SALT, KEY_COUNT, writer.buildSummary());
            }
            Run run =
                    new Run(new RunName(new OffsetRange(0, KEY_COUNT), 1), file, SALT, RunLayout.readFrom(file, SALT));

            assertFindsKeys(run, 101);
            run.setCachedSummary(run.readSummary());
            assertFindsKeys(run, 3);
        }
    }

    /** The offset of each key equals its hash. */
    private static List<EntryCursor> createInputs() {
        List<EntryCursor> inputs = new ArrayList<>();
        for (int start = 0; start < KEY_COUNT; start += KEYS_PER_TABLE) {
            RecentKeys table = new RecentKeys(KEYS_PER_TABLE, start);
            for (long keyHash = start; !table.isFull(); keyHash++) {
                table.addEntry(Fingerprints.computeFingerprint(keyHash), keyHash);
            }
            inputs.add(table.createSortedCursor());
        }
        return inputs;
    }

    private static void assertFindsKeys(Run run, int step) {
        for (long keyHash = 0; keyHash < KEY_COUNT + 10_000; keyHash += step) {
            List<Long> offsets = new ArrayList<>();
            run.findOffsets(Fingerprints.computeFingerprint(keyHash), offsets::add);
            assertThat(offsets).isEqualTo(keyHash < KEY_COUNT ? List.of(keyHash) : List.of());
        }
    }

    private static RunSummary writeFormat1Blocks(ChunkWriter chunks) throws IOException {
        List<Long> keyHashes = LongStream.range(0, KEY_COUNT)
                .boxed()
                .sorted(Comparator.comparingLong(Fingerprints::computeFingerprint))
                .toList();
        BloomFilter filter = BloomFilter.create(KEY_COUNT, 16);
        LongStream.Builder blockFingerprints = LongStream.builder();
        for (int start = 0; start < KEY_COUNT; start += 340) {
            blockFingerprints.add(Fingerprints.computeFingerprint(keyHashes.get(start)));
            ByteWriter block = new ByteWriter();
            for (long keyHash : keyHashes.subList(start, Math.min(KEY_COUNT, start + 340))) {
                filter.addFingerprint(Fingerprints.computeFingerprint(keyHash));
                block.writeLong(Fingerprints.computeFingerprint(keyHash) << 16);
                block.writeInt((int) keyHash);
            }
            chunks.writeChunk(block);
        }
        return new RunSummary(blockFingerprints.build().toArray(), filter);
    }

    private static void writeFormat1Summary(ChunkWriter chunks, RunSummary summary) throws IOException {
        ByteWriter footer = new ByteWriter();
        footer.writeVarLong(chunks.getPosition());
        footer.writeVarLong(KEY_COUNT);
        for (long[] words :
                List.of(summary.blockFingerprints(), summary.filter().words())) {
            footer.writeVarLong(words.length);
            for (int start = 0; start < words.length; start += 32_768) {
                ByteWriter chunk = new ByteWriter();
                for (int index = start; index < Math.min(words.length, start + 32_768); index++) {
                    chunk.writeLong(words[index]);
                }
                chunks.writeChunk(chunk);
            }
        }
        chunks.writeFooter(footer);
    }
}
