package io.sagaledger.server.console;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an {@link IncidentTimeline} in the data directory. No payment depends on it, so its errors never stop the node. */
public final class IncidentFile {
    public static final Duration SAVE_INTERVAL = Duration.ofMillis(500);

    static final String FILE_NAME = "incidents";

    private static final Logger LOG = LoggerFactory.getLogger(IncidentFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_FILE_BYTES = 16 << 20;

    private final ChecksummedFile file;
    private final IncidentTimeline timeline;
    private byte[] savedContent = new byte[0];
    private boolean failing;

    public IncidentFile(StorageFileSystem fileSystem, IncidentTimeline timeline) {
        file = new ChecksummedFile(fileSystem, FILE_NAME);
        this.timeline = timeline;
    }

    /** Ignores a file that is damaged or has another format version. */
    public void loadIncidents() {
        try {
            ByteReader reader = file.readContent(MAX_FILE_BYTES);
            if (reader != null && reader.readInt() == FORMAT_VERSION) {
                timeline.restoreIncidents(reader);
            }
        } catch (IOException exception) {
            LOG.warn("Cannot read the earlier incidents from file={}: {}", FILE_NAME, exception.toString());
        }
    }

    /** Replaces the file if the timeline has changed. Blocks; one thread calls it. */
    public void saveChanges() {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        timeline.writeTo(writer);
        byte[] content = writer.toByteArray();
        if (Arrays.equals(content, savedContent)) {
            return;
        }
        try {
            file.replaceContent(writer);
            savedContent = content;
            failing = false;
        } catch (IOException exception) {
            if (!failing) {
                LOG.warn("Cannot write the incidents to file={}: {}", FILE_NAME, exception.toString());
            }
            failing = true;
        }
    }
}
