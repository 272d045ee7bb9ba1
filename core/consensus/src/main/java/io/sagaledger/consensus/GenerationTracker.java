package io.sagaledger.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the {@link Lineage} of one replica, and detects when a newer generation has abandoned entries that it committed. */
final class GenerationTracker {
    private final RaftState state;
    private final RaftLog log;
    private CommitRecord persisted;
    private Lineage lineage;
    /** The committed entries up to here have been searched for the start of a generation. */
    private long searchedIndex;
    /** The generation that fenced this replica, or 0. */
    private long fencingGeneration;

    /** The last entry of the latest {@link AbandonedTail} that was reported. */
    private @Nullable EntryId reportedTailEnd;

    /** The last entry of the latest {@link AbandonedTail} that has a durable copy. */
    private @Nullable EntryId savedTailEnd;

    GenerationTracker(RaftState state, CommitRecord stored) {
        this.state = state;
        log = state.log;
        persisted = stored;
        lineage = stored.lineage();
    }

    Lineage getLineage() {
        return lineage;
    }

    boolean isFenced() {
        return fencingGeneration != 0;
    }

    /** Adds the generations that start in the newly committed entries. */
    void onCommitted() {
        long firstIndex = Math.max(searchedIndex, log.getBaseIndex());
        searchedIndex = Math.clamp(state.getCommitIndex(), firstIndex, Math.max(firstIndex, log.getLastIndex()));
        for (long index = firstIndex + 1; index <= searchedIndex; index++) {
            long term = log.getTerm(index);
            if (term > lineage.getGeneration() && Generations.startsGeneration(log.getTerm(index - 1), term)) {
                lineage = lineage.withFork(new Lineage.Fork(term, log.getId(index - 1)));
            }
        }
    }

    /** Adopts a peer's lineage if it is newer, or fences this replica. */
    void observeLineage(Lineage received) {
        if (received.getGeneration() > lineage.getGeneration()) {
            checkEntry(received, getCommittedId());
            if (!isFenced()
                    && received.findForkAfter(log.getLastId())
                            .map(fork -> checkTail(fork, received.getGeneration()))
                            .orElse(true)) {
                lineage = received;
            }
        }
    }

    /**
     * Returns whether the entries that {@code fork} lacks may be overwritten. They need a durable copy first. If they are known to be
     * committed, {@code newestGeneration} fences this replica.
     */
    private boolean checkTail(Lineage.Fork fork, long newestGeneration) {
        EntryId last = log.getLastId();
        if (!fork.mayHaveLostTail(last)) {
            return true;
        }
        long committedIndex = getCommittedId().index();
        if (committedIndex == last.index()) {
            fencingGeneration = newestGeneration;
            return false;
        }
        if (last.equals(savedTailEnd) || fork.generation() <= lineage.getGeneration()) {
            return true;
        }
        if (!last.equals(reportedTailEnd)) {
            reportedTailEnd = last;
            long keptIndex = log.contains(fork.base()) ? fork.base().index() : committedIndex;
            state.node.tailHandler.accept(
                    new AbandonedTail(state.group, fork.generation(), committedIndex, log.listEntriesAfter(keptIndex)));
        }
        return false;
    }

    void onTailSaved(AbandonedTail tail) {
        savedTailEnd = tail.getLastId();
    }

    /** Fences this replica if it has installed a checkpoint of a peer that was not yet fenced. */
    void checkCheckpoint(LogPosition checkpoint) {
        checkEntry(lineage, EntryId.of(checkpoint));
    }

    private void checkEntry(Lineage current, EntryId committed) {
        if (current.hasAbandoned(committed)) {
            fencingGeneration = current.getGeneration();
        }
    }

    /**
     * Fences this replica if {@code slice} contradicts its committed entries, and returns whether it may accept the slice. This
     * covers the time before the first entry of a generation commits, when no lineage contains it yet.
     */
    boolean checkSlice(LogSlice slice) {
        EntryId committed = getCommittedId();
        if (!Generations.startsGeneration(committed.term(), state.getTerm())) {
            return !isFenced();
        }
        if (contradictsLog(slice.previous(), committed)
                || slice.entries().stream().anyMatch(entry -> contradictsLog(EntryId.of(entry), committed))) {
            fencingGeneration = state.getTerm();
        }
        return !isFenced() && mayReplaceTail(slice);
    }

    private boolean mayReplaceTail(LogSlice slice) {
        EntryId previous = slice.previous();
        for (LogEntry entry : slice.entries()) {
            if (Generations.startsGeneration(previous.term(), entry.term())
                    && !checkTail(new Lineage.Fork(entry.term(), previous), state.getTerm())) {
                return false;
            }
            previous = EntryId.of(entry);
        }
        return true;
    }

    private boolean contradictsLog(EntryId id, EntryId committed) {
        return id.index() < log.getBaseIndex()
                ? id.term() > log.getTerm(log.getBaseIndex())
                : id.index() <= committed.index() && !log.contains(id);
    }

    /** Returns the last entry that this or an earlier process knew to be committed. */
    EntryId getCommittedId() {
        long index = Math.clamp(state.getCommitIndex(), log.getBaseIndex(), log.getLastIndex());
        return persisted.committed().index() > index && log.contains(persisted.committed())
                ? persisted.committed()
                : log.getId(index);
    }

    boolean hasUnpersistedChange() {
        return getCommittedId().index() > persisted.committed().index() || !lineage.equals(persisted.lineage());
    }

    /** Returns the current record, which the caller appends to the WAL. */
    CommitRecord takeCommitRecord() {
        persisted = new CommitRecord(state.group, getCommittedId(), lineage);
        return persisted;
    }

    FencedReplica createFencedReplica() {
        List<LogEntry> entries = log.listEntriesAfter(state.getCheckpointIndex());
        return new FencedReplica(
                state.group, fencingGeneration, getCommittedId().index(), entries);
    }
}
