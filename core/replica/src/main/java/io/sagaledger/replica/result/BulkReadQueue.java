package io.sagaledger.replica.result;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets each participant run one {@link ApplyResult.BulkRead} of a replica at a time. The store's read threads also look up keys and
 * single records, which then wait behind a few pages at most, however many a participant has asked for.
 */
final class BulkReadQueue {
    /** Has a participant while one of its reads runs. Bounded by the gateways' memory budgets. */
    private final Map<Integer, ArrayDeque<Runnable>> waitingReadsByParticipantId = new HashMap<>();

    /** Runs {@code startRead} now or after an {@link #onReadEnded} of the same participant. */
    void addRead(int participantId, Runnable startRead) {
        ArrayDeque<Runnable> waitingReads = waitingReadsByParticipantId.putIfAbsent(participantId, new ArrayDeque<>(0));
        if (waitingReads == null) {
            startRead.run();
        } else {
            waitingReads.add(startRead);
        }
    }

    void onReadEnded(int participantId) {
        ArrayDeque<Runnable> waitingReads = waitingReadsByParticipantId.get(participantId);
        if (waitingReads == null || waitingReads.isEmpty()) {
            waitingReadsByParticipantId.remove(participantId);
        } else {
            waitingReads.remove().run();
        }
    }

    /** Forgets all reads, whose callers have been told so. */
    void clear() {
        waitingReadsByParticipantId.clear();
    }
}
