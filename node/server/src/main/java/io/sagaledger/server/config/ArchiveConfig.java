package io.sagaledger.server.config;

import io.sagaledger.archive.KeyRing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a node uses the archive at the replicated {@code archive_url}.
 *
 * @param keyFile the keys that encrypt the objects. A node that an earlier release initialized lacks the file, and cannot use an archive until it exists.
 * @param readOnlyUrl an archive to which the node never writes, or null
 * @param backupInterval the time between two cuts of the continuous backup
 * @param backupRetention how long a cut stays restorable
 */
public record ArchiveConfig(
        Path keyFile, @Nullable String readOnlyUrl, Duration backupInterval, Duration backupRetention) {
    public static final String KEY_FILE = "archive_key_file";
    public static final String DEFAULT_KEY_FILE_NAME = "archive.key";
    public static final String READ_ONLY_URL = "read_only_archive_url";

    private static final int DEFAULT_BACKUP_INTERVAL_SECONDS = 15;
    private static final int DEFAULT_BACKUP_DAYS = 7;

    static ArchiveConfig createFrom(ConfigFile file, Path nodeDirectory) {
        return new ArchiveConfig(
                file.archiveKeyFile() == null
                        ? nodeDirectory.resolve(DEFAULT_KEY_FILE_NAME)
                        : checkKeyFile(nodeDirectory.resolve(file.archiveKeyFile())),
                file.readOnlyArchiveUrl(),
                Duration.ofSeconds(Objects.requireNonNullElse(file.backupIntervalS(), DEFAULT_BACKUP_INTERVAL_SECONDS)),
                Duration.ofDays(Objects.requireNonNullElse(file.backupDays(), DEFAULT_BACKUP_DAYS)));
    }

    private static Path checkKeyFile(Path file) {
        try {
            KeyRing.readFrom(file);
            return file;
        } catch (IOException error) {
            throw new ConfigException("%s: %s".formatted(KEY_FILE, error.getMessage()), error);
        }
    }

    public boolean isWritable(String url) {
        return !url.equals(readOnlyUrl);
    }
}
