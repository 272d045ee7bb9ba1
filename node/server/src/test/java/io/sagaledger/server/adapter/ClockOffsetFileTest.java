package io.sagaledger.server.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockOffsetFileTest {
    @Test
    void keepsTheLatestOffsetUntilTheBootIdChanges(@TempDir Path directory) throws IOException {
        Path bootIdFile = Files.writeString(directory.resolve("boot_id"), "first\n");
        var fileSystem = new LocalFileSystem(directory.resolve("data"));
        var writer = new ClockOffsetFile(fileSystem, bootIdFile);
        var reader = new ClockOffsetFile(fileSystem, bootIdFile);
        assertThat(reader.readOffset()).isEmpty();

        writer.saveOffset(5_000);
        writer.saveOffset(-1_000);
        assertThat(reader.readOffset()).hasValue(-1_000);

        Files.writeString(bootIdFile, "second\n");
        assertThat(reader.readOffset()).isEmpty();
    }
}
