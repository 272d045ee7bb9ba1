package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.WorkClass;

/**
 * Finds the participant that dominates a shard's log while others use it too. Every replica applies the writes of all sites, so all find
 * the same one without a message.
 */
final class DominanceDetector {
    private static final int NONE = -1;
    private static final long INTERVAL_NANOS = 100_000_000;

    /** Participants that together send less than this part of the dominant one's writes do not justify idle capacity. */
    private static final double MIN_PROTECTED_FRACTION = 0.02;

    /** The weight that the counts keep from one interval to the next. */
    private static final double COUNT_DECAY = 0.5;

    /** A majority vote (Boyer and Moore) names the only participant that can dominate, and the next interval counts its writes. */
    private int candidateId = NONE;

    private int voteCount;
    private int countedId = NONE;
    private int intervalCount;
    private int intervalCountOfCountedId;
    private int intervalDecisionCountOfCountedId;
    private long intervalStartNanos;
    private double ownCount;
    private double otherCount;
    private int dominantId = NONE;

    DominanceDetector(long nowNanos) {
        intervalStartNanos = nowNanos;
    }

    void countAppliedWrite(int participantId, WorkClass workClass) {
        intervalCount++;
        intervalCountOfCountedId += participantId == countedId ? 1 : 0;
        intervalDecisionCountOfCountedId += participantId == countedId && workClass == WorkClass.DECISION ? 1 : 0;
        candidateId = voteCount == 0 ? participantId : candidateId;
        voteCount += participantId == candidateId ? 1 : -1;
    }

    void onTick(long nowNanos) {
        if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
            return;
        }
        // The votes that remain are a lower bound of a new candidate's writes.
        boolean sameCandidate = candidateId == countedId;
        int count = sameCandidate ? intervalCountOfCountedId : voteCount;
        // A payment and a decision count once together, because only a bank that pulls submits verdicts.
        int pairCount = sameCandidate
                ? Math.min(intervalDecisionCountOfCountedId, count - intervalDecisionCountOfCountedId)
                : 0;
        ownCount = (sameCandidate ? COUNT_DECAY * ownCount : 0) + count - pairCount;
        otherCount = (sameCandidate ? COUNT_DECAY * otherCount : 0) + intervalCount - count;
        dominantId = ownCount > SurgeDetector.MIN_EXCESS_FACTOR * otherCount
                        && otherCount > MIN_PROTECTED_FRACTION * ownCount
                ? candidateId
                : NONE;
        countedId = candidateId;
        voteCount = 0;
        intervalCount = 0;
        intervalCountOfCountedId = 0;
        intervalDecisionCountOfCountedId = 0;
        intervalStartNanos = nowNanos;
    }

    boolean isDominant(int participantId) {
        return participantId == dominantId;
    }
}
