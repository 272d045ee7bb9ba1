package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;

/** Range-checked decoding of the fields that frames and WAL records share. */
final class Fields {
    /** Leaves room for arithmetic on a decoded counter without overflow. */
    private static final long MAX_COUNTER = 1L << 62;

    private Fields() {}

    /** Reads a term, an index or another non-negative counter. */
    static long readCounter(ByteReader reader) {
        long value = reader.readVarLong();
        if (value < 0 || value > MAX_COUNTER) {
            throw new MalformedDataException("counter=%d is outside 0..%d".formatted(value, MAX_COUNTER));
        }
        return value;
    }

    static int readSite(ByteReader reader) {
        int site = reader.readByte();
        if (site >= SITE_COUNT) {
            throw new MalformedDataException("site=%d is not below siteCount=%d".formatted(site, SITE_COUNT));
        }
        return site;
    }

    /** Writes everything but the index, which the enclosing structure implies. */
    static void writeEntry(LogEntry entry, ByteWriter writer) {
        writeEntryHeader(entry, writer);
        writer.writeRaw(entry.payload(), 0, entry.payload().length);
    }

    static void writeEntryHeader(LogEntry entry, ByteWriter writer) {
        writer.writeVarLong(entry.term());
        writer.writeVarLong(entry.timeMillis());
        writer.writeByte(entry.leaderSite());
        writer.writeVarLong(entry.payload().length);
    }

    static LogEntry readEntry(ByteReader reader, EntryId previous) {
        long term = readCounter(reader);
        if (term < previous.term()) {
            throw new MalformedDataException("entry term=%d is below that of previous=%s".formatted(term, previous));
        }
        return new LogEntry(term, previous.index() + 1, reader.readVarLong(), readSite(reader), reader.readBytes());
    }
}
