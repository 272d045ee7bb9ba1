package io.sagaledger.consensus;

import java.util.ArrayList;
import java.util.List;

/** The entries of one group that are in memory. They follow the base entry, which a checkpoint includes. */
final class RaftLog {
    /** The size limit of a slice with more than one entry. */
    static final long MAX_SLICE_BYTES = 1 << 20;

    /** Approximates the heap cost of an entry, so that byte bounds also limit the number of small entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 100;

    private record Slot(LogEntry entry, long walPosition, long endOffset) {}

    private final List<Slot> slots = new ArrayList<>();
    private EntryId base = new EntryId(0, 0);
    private long baseTimeMillis;
    private long baseOffset;

    static long getEntryBytes(LogEntry entry) {
        return (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
    }

    long getBaseIndex() {
        return base.index();
    }

    long getLastIndex() {
        return base.index() + slots.size();
    }

    EntryId getLastId() {
        return getId(getLastIndex());
    }

    EntryId getId(long index) {
        return new EntryId(getTerm(index), index);
    }

    long getTerm(long index) {
        return index == base.index() ? base.term() : getEntry(index).term();
    }

    long getTimeMillis(long index) {
        return index == base.index() ? baseTimeMillis : getEntry(index).timeMillis();
    }

    LogEntry getEntry(long index) {
        return getSlot(index).entry();
    }

    private Slot getSlot(long index) {
        return slots.get(Math.toIntExact(index - base.index() - 1));
    }

    /** Returns the WAL position of the first entry after {@code index}, or {@link Long#MAX_VALUE} if there is none. */
    long getWalPositionAfter(long index) {
        long next = Math.max(index, base.index()) + 1;
        return next > getLastIndex() ? Long.MAX_VALUE : getSlot(next).walPosition();
    }

    boolean contains(EntryId id) {
        return id.index() >= base.index() && id.index() <= getLastIndex() && getTerm(id.index()) == id.term();
    }

    /** Returns whether {@code slice} agrees with this log at the first index that both include. */
    boolean connectsTo(LogSlice slice) {
        long compactedCount = base.index() - slice.previous().index();
        if (compactedCount <= 0) {
            return contains(slice.previous());
        }
        return compactedCount > slice.entries().size()
                || slice.entries().get((int) compactedCount - 1).term() == base.term();
    }

    /** Returns the last entry that can match a log which contains {@code other}, or else the base entry. */
    EntryId findPossibleMatch(EntryId other) {
        long index = Math.clamp(other.index(), base.index(), getLastIndex());
        while (index > base.index() && getTerm(index) > other.term()) {
            index--;
        }
        return getId(index);
    }

    /** Returns the size of the entries in memory after {@code afterIndex}, up to and including {@code lastIndex}. */
    long countBytes(long afterIndex, long lastIndex) {
        return getEndOffset(lastIndex) - getEndOffset(afterIndex);
    }

    /** Returns the log time between the first entry after {@code afterIndex} and the entry at {@code lastIndex}. */
    long getTimeSpanMillis(long afterIndex, long lastIndex) {
        long first = Math.max(afterIndex, base.index()) + 1;
        return first >= lastIndex ? 0 : getTimeMillis(lastIndex) - getTimeMillis(first);
    }

    private long getEndOffset(long index) {
        return index <= base.index() ? baseOffset : getSlot(index).endOffset();
    }

    /** Returns entries after {@code afterIndex} within {@code maxBytes}, but at least one if any exists. */
    LogSlice getSlice(long afterIndex, long maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        for (long index = afterIndex + 1; index <= getLastIndex(); index++) {
            if (!entries.isEmpty() && countBytes(afterIndex, index) > maxBytes) {
                break;
            }
            entries.add(getEntry(index));
        }
        return new LogSlice(getId(afterIndex), entries, false);
    }

    /** Returns an empty slice that tests whether another log contains the entry at {@code index}. */
    LogSlice getProbe(long index) {
        return new LogSlice(getId(Math.max(index, base.index())), List.of(), index <= base.index());
    }

    void appendEntry(LogEntry entry, long walPosition) {
        long lastIndex = getLastIndex();
        if (entry.index() != lastIndex + 1) {
            throw new IllegalStateException(
                    "index=%d does not follow lastIndex=%d".formatted(entry.index(), lastIndex));
        }
        slots.add(new Slot(entry, walPosition, getEndOffset(lastIndex) + getEntryBytes(entry)));
    }

    void truncateAfter(long index) {
        slots.subList(Math.toIntExact(index - base.index()), slots.size()).clear();
    }

    void resetTo(EntryId newBase, long timeMillis) {
        slots.clear();
        base = newBase;
        baseTimeMillis = timeMillis;
    }

    /** Evicts the oldest entries until at most {@code retainedBytes} remain up to {@code checkpointIndex}. */
    void evictEntries(long checkpointIndex, long retainedBytes) {
        long index = base.index();
        while (countBytes(index, checkpointIndex) > retainedBytes) {
            index++;
        }
        EntryId newBase = getId(index);
        baseTimeMillis = getTimeMillis(index);
        baseOffset = getEndOffset(index);
        slots.subList(0, Math.toIntExact(index - base.index())).clear();
        base = newBase;
    }

    /** Returns the entries in memory that follow {@code index}. */
    List<LogEntry> listEntriesAfter(long index) {
        return getSlice(Math.clamp(index, getBaseIndex(), getLastIndex()), Long.MAX_VALUE)
                .entries();
    }
}
