package io.sagaledger.replica.ownership;

import java.util.HashMap;
import java.util.Map;

/** Admits a low rate of each participant's writes while an owner is at its limit, so that only the heavy participants are refused. */
final class WriteReserve {
    private static final long INTERVAL_NANOS = 100_000_000;
    private static final int MAX_WEIGHT_PER_INTERVAL = 128;

    private final Map<Integer, Integer> weightsByParticipantId = new HashMap<>();
    private long intervalEndNanos = Long.MIN_VALUE;

    boolean tryAdmitWrite(int participantId, int weight, long nowNanos) {
        if (nowNanos >= intervalEndNanos) {
            intervalEndNanos = nowNanos + INTERVAL_NANOS;
            weightsByParticipantId.clear();
        }
        // The last write may exceed the limit, or a group above it would never be admitted.
        if (weightsByParticipantId.getOrDefault(participantId, 0) >= MAX_WEIGHT_PER_INTERVAL) {
            return false;
        }
        weightsByParticipantId.merge(participantId, weight, Integer::sum);
        return true;
    }
}
