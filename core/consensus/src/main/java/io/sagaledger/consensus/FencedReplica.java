package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.List;

/**
 * A replica that has stopped for ever, because it holds committed entries that a newer generation does not contain.
 *
 * @param generation the id of that generation
 * @param committedIndex the last entry that the replica knew to be committed
 * @param entries the replica's log after its checkpoint
 */
public record FencedReplica(int group, long generation, long committedIndex, List<LogEntry> entries) {
    /** Encodes {@code committedIndex} and the entries, for the file that preserves them. */
    public ByteWriter encodeLog() {
        return encodeLog(committedIndex, entries);
    }

    static ByteWriter encodeLog(long committedIndex, List<LogEntry> entries) {
        var writer = new ByteWriter();
        writer.writeVarLong(committedIndex);
        writer.writeList(entries, (entry, target) -> {
            target.writeVarLong(entry.index());
            Fields.writeEntry(entry, target);
        });
        return writer;
    }
}
