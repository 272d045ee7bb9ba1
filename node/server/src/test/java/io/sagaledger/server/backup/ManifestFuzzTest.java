package io.sagaledger.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ManifestFuzzTest {
    private static final int SEED_COUNT = 5_000;

    @Test
    void parsesTheOriginalOrNamesTheDamagedSource() {
        var manifest = new BackupManifest(
                BackupManifest.FORMAT_VERSION,
                "cluster",
                "0123456789abcdef",
                5,
                "2027-01-08T14:30:00Z",
                null,
                Map.of("shard-0.history", new BackupManifest.FileSummary(1024, "00ff")));
        byte[] content = manifest.formatContent();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            byte[] mutated =
                    Arrays.copyOf(content, random.nextInt(8) > 0 ? content.length : random.nextInt(1, content.length));
            int position = random.nextInt(mutated.length);
            mutated[position] = (byte)
                    (random.nextBoolean() ? random.nextInt() : mutated[position] ^ (1 << random.nextInt(Byte.SIZE)));
            try {
                assertThat(BackupManifest.parseContent(mutated, "source"))
                        .as("seed=%d", seed)
                        .isEqualTo(manifest);
            } catch (IOException error) {
                assertThat(error).as("seed=%d", seed).hasMessageStartingWith("source is damaged");
            }
        }
    }
}
