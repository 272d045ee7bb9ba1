package io.sagaledger.server.access;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Settings;
import io.sagaledger.placement.recovery.RecoveryFile;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the excerpt of an {@link OperatorTokenExchange} in the data directory, because a replica whose recovery is blocked does not replay the revocations in its
 * log. No payment depends on the file, so its errors never stop the node.
 */
public final class OperatorTokenFile {
    public static final Duration SAVE_INTERVAL = Duration.ofMillis(200);
    private static final String FILE_NAME = RecoveryFile.OPERATOR_TOKEN_FILE_NAME;
    private static final Logger LOG = LoggerFactory.getLogger(OperatorTokenFile.class);
    private static final int MAX_FILE_BYTES = 64 << 20;

    private final ChecksummedFile file;
    private final OperatorTokenExchange exchange;
    private long savedVersion;
    private boolean failing;

    public OperatorTokenFile(StorageFileSystem fileSystem, OperatorTokenExchange exchange) {
        file = new ChecksummedFile(fileSystem, FILE_NAME);
        this.exchange = exchange;
    }

    /** Ignores a damaged file. */
    public void loadTokens() {
        try {
            ByteReader reader = file.readContent(MAX_FILE_BYTES);
            if (reader != null) {
                Settings stored = Settings.readFrom(reader);
                exchange.recordExcerpt(stored);
                savedVersion = stored.version();
            }
        } catch (IOException exception) {
            LOG.warn("Cannot read the operator tokens from file={}: {}", FILE_NAME, exception.toString());
        }
    }

    /** Replaces the file if the excerpt is newer. Blocks; one thread calls it. */
    public void saveChanges() {
        Settings excerpt = exchange.getExcerpt();
        if (excerpt.version() == savedVersion) {
            return;
        }
        var writer = new ByteWriter();
        excerpt.writeTo(writer);
        try {
            file.replaceContent(writer);
            savedVersion = excerpt.version();
            failing = false;
        } catch (IOException exception) {
            if (!failing) {
                LOG.warn("Cannot write the operator tokens to file={}: {}", FILE_NAME, exception.toString());
            }
            failing = true;
        }
    }
}
