package io.sagaledger.engine.history;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The offsets and participants of the events in a contiguous, recent part of one shard's history. The feeds' reads fill it as they scan,
 * so no other feed scans those records again, and neither do the many streams that resume after the loss of a site. It is not replicated
 * state. Thread-safe.
 */
public final class RecentEventIndex {
    /** The parties of a record that every reader must examine itself. */
    static final long UNKNOWN_PARTIES = -1;

    private static final long MAX_AGE_MILLIS = 20_000;
    private static final int MAX_CHUNK_COUNT = 256;
    private static final int EVENTS_PER_CHUNK = 512;

    /** A feed that starts beyond the indexed part replaces it only if no other feed has extended it for this long. */
    private static final long MAX_IDLE_MILLIS = 2_000;

    /** {@code offsets} are those of all records before {@code endOffset} that may be selected. */
    record Candidates(LongArrayList offsets, long endOffset) {}

    /** {@code events} has the offset and the parties of each event. A scan creates no chunk unless it finds one. */
    private record Chunk(long startOffset, long timeMillis, LongArrayList events) {}

    private final List<Chunk> chunks = new ArrayList<>();
    private long startOffset;
    private long endOffset;
    private long extendedMillis = Long.MIN_VALUE;

    static long packParties(int payerParticipantId, int payeeParticipantId) {
        return (long) payerParticipantId << Integer.SIZE | Integer.toUnsignedLong(payeeParticipantId);
    }

    static boolean maySelect(EventSubscribers subscribers, long parties) {
        return parties == UNKNOWN_PARTIES || subscribers.selectsOutcome((int) (parties >> Integer.SIZE), (int) parties);
    }

    /** {@code events} has the offset and the parties of each event in the scanned range, whose bounds are record boundaries. */
    synchronized void addScan(long scanStartOffset, long scanEndOffset, LongArrayList events, long timeMillis) {
        if (scanStartOffset > endOffset && extendedMillis < timeMillis - MAX_IDLE_MILLIS) {
            chunks.clear();
            startOffset = scanStartOffset;
            endOffset = scanStartOffset;
        }
        if (scanStartOffset > endOffset || scanEndOffset <= endOffset) {
            return;
        }
        for (int index = 0; index < events.size(); index += 2) {
            long offset = events.get(index);
            if (offset >= endOffset) {
                if (chunks.isEmpty() || chunks.getLast().events().size() == 2 * EVENTS_PER_CHUNK) {
                    chunks.add(new Chunk(offset, timeMillis, new LongArrayList(2 * EVENTS_PER_CHUNK)));
                }
                chunks.getLast().events().add(offset, events.get(index + 1));
            }
        }
        endOffset = scanEndOffset;
        extendedMillis = timeMillis;
        while (chunks.size() > MAX_CHUNK_COUNT
                || (chunks.size() > 1 && chunks.get(1).timeMillis() < timeMillis - MAX_AGE_MILLIS)) {
            chunks.removeFirst();
            startOffset = chunks.getFirst().startOffset();
        }
    }

    /** Returns at most {@code maxCount} candidates from {@code offset} to before {@code maxOffset}, or null if {@code offset} is not indexed. */
    synchronized @Nullable Candidates findCandidates(
            long offset, long maxOffset, EventSubscribers subscribers, int maxCount) {
        if (offset < startOffset || offset >= endOffset) {
            return null;
        }
        var offsets = new LongArrayList();
        long limitOffset = Math.min(endOffset, maxOffset);
        int firstChunk = chunks.size() - 1;
        while (firstChunk > 0 && chunks.get(firstChunk).startOffset() > offset) {
            firstChunk--;
        }
        for (Chunk chunk : chunks.subList(Math.max(0, firstChunk), chunks.size())) {
            long[] events = chunk.events().buffer;
            for (int index = 0; index < chunk.events().size() && events[index] < limitOffset; index += 2) {
                if (events[index] >= offset && maySelect(subscribers, events[index + 1])) {
                    if (offsets.size() == maxCount) {
                        return new Candidates(offsets, events[index]);
                    }
                    offsets.add(events[index]);
                }
            }
        }
        return new Candidates(offsets, limitOffset);
    }
}
