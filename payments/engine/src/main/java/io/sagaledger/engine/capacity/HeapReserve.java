package io.sagaledger.engine.capacity;

import io.sagaledger.settings.ReplicatedSettings;
import java.util.function.IntToLongFunction;

/**
 * Keeps the last part of the heap for light participants, which have less of one table than an equal part of what is free. Without it, each
 * further flood halves what remains for them. It applies only while some participant has reached its share of that table, so it refuses
 * nothing on a heap that follows the sizing rule.
 */
final class HeapReserve {
    private final ReplicatedSettings settings;
    private final IntToLongFunction getUsedBytes;

    /** Saves the search for each refused request of a flood. It changes no result, so no snapshot has it. */
    private int lastFullParticipantId;

    /** {@code getUsedBytes} takes a participant's id. */
    HeapReserve(ReplicatedSettings settings, IntToLongFunction getUsedBytes) {
        this.settings = settings;
        this.getUsedBytes = getUsedBytes;
    }

    /** Returns whether a participant with {@code ownBytes} may grow, if {@code freeBytes} include {@code reserveBytes}. */
    boolean allowsGrowth(long ownBytes, long freeBytes, long reserveBytes) {
        return ownBytes < freeBytes - reserveBytes
                || ownBytes * settings.getSettings().participants().size() < freeBytes
                || !hasFullParticipant(freeBytes);
    }

    private boolean hasFullParticipant(long freeBytes) {
        var participantsById = settings.getSettings().participantsById();
        if (participantsById.containsKey(lastFullParticipantId)
                && getUsedBytes.applyAsLong(lastFullParticipantId) >= freeBytes) {
            return true;
        }
        for (int participantId : participantsById.keySet()) {
            if (getUsedBytes.applyAsLong(participantId) >= freeBytes) {
                lastFullParticipantId = participantId;
                return true;
            }
        }
        return false;
    }
}
