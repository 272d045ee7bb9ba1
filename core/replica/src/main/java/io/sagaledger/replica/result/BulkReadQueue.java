package io.sagaledger.replica.result;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets each participant run one large {@link ApplyResult.BulkRead} of a replica at a time, or several small ones. The store's read threads
 * also look up keys and single records, which then wait behind a few pages at most, however many a participant has asked for. Bounded by the
 * gateways' memory budgets.
 */
final class BulkReadQueue {
    /** A read ends in a later cycle, which takes up to 100 ms on a busy node. This is half of the largest page. */
    static final int MAX_RUNNING_RECORD_COUNT = 512;

    private record Read(int recordCount, Runnable start) {}

    private static final class ParticipantReads {
        final ArrayDeque<Read> waitingReads = new ArrayDeque<>(0);
        long runningRecordCount;

        boolean hasRoom(Read read) {
            return runningRecordCount == 0 || runningRecordCount + read.recordCount() <= MAX_RUNNING_RECORD_COUNT;
        }
    }

    /** Has a participant while one of its reads runs. */
    private final Map<Integer, ParticipantReads> readsByParticipantId = new HashMap<>();

    /** Runs {@code startRead} now or after an {@link #onReadEnded} of the same participant. */
    void addRead(int participantId, int recordCount, Runnable startRead) {
        ParticipantReads reads = readsByParticipantId.computeIfAbsent(participantId, _ -> new ParticipantReads());
        reads.waitingReads.add(new Read(Math.max(1, recordCount), startRead));
        startReads(reads);
    }

    void onReadEnded(int participantId, int recordCount) {
        ParticipantReads reads = readsByParticipantId.get(participantId);
        if (reads == null) {
            return;
        }
        reads.runningRecordCount -= Math.max(1, recordCount);
        startReads(reads);
        if (reads.runningRecordCount == 0) {
            readsByParticipantId.remove(participantId, reads);
        }
    }

    private static void startReads(ParticipantReads reads) {
        while (!reads.waitingReads.isEmpty() && reads.hasRoom(reads.waitingReads.element())) {
            Read read = reads.waitingReads.remove();
            reads.runningRecordCount += read.recordCount();
            read.start().run();
        }
    }

    /** Forgets all reads, whose callers have been told so. */
    void clear() {
        readsByParticipantId.clear();
    }
}
