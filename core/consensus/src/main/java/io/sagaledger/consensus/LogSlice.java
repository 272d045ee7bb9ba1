package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive entries of a log.
 *
 * @param previous the entry before {@code entries}
 * @param compacted the sender holds nothing before {@code previous}, so a receiver that lacks it needs a snapshot
 */
record LogSlice(EntryId previous, List<LogEntry> entries, boolean compacted) {
    static LogSlice readFrom(ByteReader reader) {
        EntryId previous = EntryId.readFrom(reader);
        int count = reader.readCount();
        List<LogEntry> entries = new ArrayList<>(count);
        for (int offset = 0; offset < count; offset++) {
            entries.add(Fields.readEntry(reader, offset == 0 ? previous : EntryId.of(entries.getLast())));
        }
        return new LogSlice(previous, entries, reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
        previous.writeTo(writer);
        writer.writeList(entries, Fields::writeEntry);
        writer.writeBoolean(compacted);
    }

    long getLastIndex() {
        return previous.index() + entries.size();
    }
}
