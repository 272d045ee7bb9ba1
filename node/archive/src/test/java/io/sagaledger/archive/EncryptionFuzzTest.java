package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptionFuzzTest {
    private static final int SEED_COUNT = 1_500;

    @Test
    void readsTheOriginalRangeOrFails(@TempDir Path directory) throws IOException {
        var plain = new MemoryObjectStore();
        var encrypted = new EncryptedObjectStore(
                plain, Files.writeString(directory.resolve("keys"), "0123456789abcdef".repeat(4)));
        int failureCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            byte[] content = new byte[selectPosition(random, BlockCipher.CONTENT_BYTES)];
            random.nextBytes(content);
            encrypted.putObject("object", content);
            plain.putObject("object", mutateObject(plain.readObject("object"), random));
            int offset = selectPosition(random, BlockCipher.CONTENT_BYTES);
            int length = 1 + selectPosition(random, BlockCipher.CONTENT_BYTES);
            try {
                assertThat(encrypted.readRange("object", offset, length))
                        .as("seed=%d", seed)
                        .isEqualTo(Arrays.copyOfRange(
                                content, Math.min(offset, content.length), Math.min(offset + length, content.length)));
            } catch (IOException error) {
                assertThat(error).as("seed=%d", seed).hasMessageContaining("object is damaged");
                failureCount++;
            }
        }
        assertThat(failureCount).isBetween(1, SEED_COUNT - 1);
    }

    /** Prefers the boundaries of blocks, their headers and their tags. */
    private static int selectPosition(SplittableRandom random, int blockBytes) {
        int distance =
                List.of(0, random.nextInt(-64, 64), random.nextInt(blockBytes)).get(random.nextInt(3));
        return Math.max(0, random.nextInt(3) * blockBytes + distance);
    }

    private static byte[] mutateObject(byte[] stored, SplittableRandom random) {
        int position = selectPosition(random, BlockCipher.STORED_BYTES);
        if (position >= stored.length || random.nextBoolean()) {
            return Arrays.copyOf(stored, position);
        }
        stored[position] = (byte) random.nextInt();
        return stored;
    }
}
