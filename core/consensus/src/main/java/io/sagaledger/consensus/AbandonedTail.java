package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.List;

/**
 * The end of a replica's log that a generation lacks, although it was not forced. These entries never committed, unless two machines were
 * rolled back together with their disk witnesses. No node can tell which is the case.
 *
 * @param generation the id of that generation
 * @param committedIndex the last entry that the replica knew to be committed
 * @param entries at least one
 */
public record AbandonedTail(int group, long generation, long committedIndex, List<LogEntry> entries) {
    /** See {@link FencedReplica#encodeLog}. */
    public ByteWriter encodeLog() {
        return FencedReplica.encodeLog(committedIndex, entries);
    }

    EntryId getLastId() {
        return EntryId.of(entries.getLast());
    }
}
