package io.sagaledger.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.storage.file.Checksums;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogObjectFuzzTest {
    private static final int SEED_COUNT = 10_000;
    private static final String KEY = "log";

    @Test
    void rejectsMutatedObjectOrDecodesNoMoreThanItsSize() {
        byte[] content = new LogObject(
                        "previous",
                        "base",
                        List.of(new LogEntry(1, 7, 1_000, 2, new byte[5]), new LogEntry(2, 8, 1_300, 3, new byte[0])))
                .encodeContent(KEY);
        int rejectedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            byte[] mutated = Arrays.copyOf(
                    content, random.nextBoolean() ? content.length : random.nextInt(Checksums.BYTES, content.length));
            int position = random.nextInt(mutated.length);
            Arrays.fill(mutated, position, Math.min(mutated.length, position + random.nextInt(1, 11)), (byte)
                    random.nextInt());
            Checksums.putTrailer(Checksums.deriveSalt(KEY), mutated, 0, mutated.length);
            try {
                assertThat(LogObject.decodeContent(KEY, mutated).entries().stream()
                                .mapToInt(entry -> 1 + entry.payload().length)
                                .sum())
                        .as("seed=%d", seed)
                        .isLessThan(mutated.length);
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, SEED_COUNT - 1);
    }
}
