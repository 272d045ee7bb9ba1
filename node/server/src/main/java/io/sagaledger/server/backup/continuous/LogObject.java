package io.sagaledger.server.backup.continuous;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.storage.file.Checksums;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries of a shard. Its references tell a missing object from one that was never uploaded.
 *
 * @param previousKey the log object that has the preceding entry, or null if the uploader knew none
 * @param baseKey the newest base from which the log is complete, or null if there was none yet
 */
record LogObject(@Nullable String previousKey, @Nullable String baseKey, List<LogEntry> entries) {
    private static final int FORMAT_VERSION = 1;
    private static final int ENTRY_HEADER_BYTES = 8;

    /** The checksum is salted with {@code key}, so that a renamed object fails verification. */
    byte[] encodeContent(String key) {
        ByteWriter writer = new ByteWriter(1024
                + entries.stream()
                        .mapToInt(entry -> entry.payload().length + ENTRY_HEADER_BYTES)
                        .sum());
        writer.writeByte(FORMAT_VERSION);
        writer.writeNullableString(previousKey);
        writer.writeNullableString(baseKey);
        writer.writeVarLong(entries.getFirst().index());
        long term = 0;
        long timeMillis = 0;
        for (LogEntry entry : entries) {
            writer.writeVarLong(entry.term() - term);
            writer.writeVarLong(entry.timeMillis() - timeMillis);
            writer.writeByte(entry.leaderSite());
            writer.writeBytes(entry.payload());
            term = entry.term();
            timeMillis = entry.timeMillis();
        }
        writer.writeInt(Checksums.computeChecksum(Checksums.deriveSalt(key), writer.getArray(), 0, writer.size()));
        return writer.toByteArray();
    }

    /** Throws {@link MalformedDataException} if {@code content} is damaged. */
    static LogObject decodeContent(String key, byte[] content) {
        if (!Checksums.hasValidTrailer(Checksums.deriveSalt(key), content, 0, content.length)) {
            throw new MalformedDataException("its checksum does not match");
        }
        ByteReader reader = new ByteReader(content, 0, content.length - Checksums.BYTES);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "it has format version=%d, but this release supports %d".formatted(version, FORMAT_VERSION));
        }
        var object = new LogObject(reader.readNullableString(), reader.readNullableString(), new ArrayList<>());
        long term = 0;
        long timeMillis = 0;
        for (long index = reader.readVarLong(); reader.hasRemaining(); index++) {
            term += reader.readVarLong();
            timeMillis += reader.readVarLong();
            object.entries.add(new LogEntry(term, index, timeMillis, reader.readByte(), reader.readBytes()));
        }
        return object;
    }
}
