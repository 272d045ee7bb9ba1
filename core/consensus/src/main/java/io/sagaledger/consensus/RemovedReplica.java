package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the WAL held of a replica that has left its node.
 *
 * @param knownTerm the highest term of whose log the committed entries of the replica are known to be a prefix
 * @param committedIndex the last entry that the replica knew to be committed
 * @param entries the replica's log after its checkpoint
 */
public record RemovedReplica(int group, long knownTerm, long committedIndex, List<LogEntry> entries) {
    /** Returns null if {@code log} has never had an entry. */
    static @Nullable RemovedReplica create(CommitRecord commit, RaftLog log, long checkpointIndex) {
        return log.getLastIndex() == 0
                ? null
                : new RemovedReplica(
                        commit.group(),
                        Math.max(commit.committed().term(), commit.lineage().getGeneration()),
                        commit.committed().index(),
                        log.listEntriesAfter(checkpointIndex));
    }

    /** See {@link FencedReplica#encodeLog}. */
    public ByteWriter encodeLog() {
        return FencedReplica.encodeLog(committedIndex, entries);
    }
}
