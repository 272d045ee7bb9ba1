package io.sagaledger.server.adapter;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the offset of the majority's wall time from {@link System#nanoTime} for the node's next process. On Linux that clock counts from the
 * host's boot, so the offset is valid until the boot id changes. No error of the file stops the node.
 */
public final class ClockOffsetFile {
    public static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
    public static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private static final Logger LOG = LoggerFactory.getLogger(ClockOffsetFile.class);
    private static final String FILE_NAME = "clock-offset";
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_FILE_BYTES = 4096;
    private static final long MIN_CHANGE_MILLIS = 250;

    private final ChecksummedFile file;
    private final Path bootIdFile;
    private OptionalLong savedOffsetMillis = OptionalLong.empty();
    private boolean failing;

    /** Stores nothing on a host without {@code bootIdFile}. */
    public ClockOffsetFile(StorageFileSystem fileSystem, Path bootIdFile) {
        file = new ChecksummedFile(fileSystem, FILE_NAME);
        this.bootIdFile = bootIdFile;
    }

    /** Returns nothing if the file is absent, unreadable, or from another boot or host. */
    public OptionalLong readOffset() {
        try {
            ByteReader reader = file.readContent(MAX_FILE_BYTES);
            if (reader != null
                    && reader.readInt() == FORMAT_VERSION
                    && reader.readString().equals(Files.readString(bootIdFile))) {
                return OptionalLong.of(reader.readLong());
            }
        } catch (IOException exception) {
            LOG.warn("Cannot read file={}: {}", FILE_NAME, exception.toString());
        }
        return OptionalLong.empty();
    }

    /** Replaces the file if {@code offsetMillis} has changed. Blocks; one thread calls it. */
    public void saveOffset(long offsetMillis) {
        if (savedOffsetMillis.stream().anyMatch(saved -> Math.abs(offsetMillis - saved) < MIN_CHANGE_MILLIS)
                || !Files.isReadable(bootIdFile)) {
            return;
        }
        try {
            ByteWriter writer = new ByteWriter();
            writer.writeInt(FORMAT_VERSION);
            writer.writeString(Files.readString(bootIdFile));
            writer.writeLong(offsetMillis);
            file.replaceContent(writer);
            savedOffsetMillis = OptionalLong.of(offsetMillis);
            failing = false;
        } catch (IOException exception) {
            if (!failing) {
                LOG.warn("Cannot write file={}: {}", FILE_NAME, exception.toString());
            }
            failing = true;
        }
    }
}
