package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class DiskSpaceRetryTest {
    @Test
    void repeatsAWriteThatGetsEnospcUntilTheNodeStops(@TempDir Path directory) throws IOException {
        Files.createSymbolicLink(directory.resolve("full"), Path.of("/dev/full"));
        var failureCount = new AtomicInteger();

        try (StorageFile file = new DiskSpace(directory, 0)
                .openFileSystem(() -> failureCount.incrementAndGet() == 3)
                .openFile("full")) {
            assertThatThrownBy(() -> file.write(0, new byte[1], 0, 1)).isInstanceOf(IOException.class);
        }

        assertThat(failureCount).hasValue(3);
    }
}
