package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongPredicate;

/**
 * Bounds the concurrent rounds with which the pools of one shard confirm declines. A declined payment is cheap for its sender, and a round
 * costs three messages per shard. The other pools wait in order, and each round serves all debits that have arrived by its start.
 */
final class RoundLimiter {
    private static final int MAX_TARGETS_IN_FLIGHT = 1_024;

    private final int maxRoundCount;
    private final SequencedSet<Long> runningCapIds = new LinkedHashSet<>();
    private final SequencedSet<Long> waitingCapIds = new LinkedHashSet<>();

    RoundLimiter(int shardCount) {
        maxRoundCount = Math.max(1, MAX_TARGETS_IN_FLIGHT / shardCount);
    }

    void requestRound(long capId) {
        waitingCapIds.add(capId);
    }

    /** Follows the last confirmation of any round of {@code capId}, or the removal of its pool. */
    void endRound(long capId) {
        runningCapIds.remove(capId);
    }

    /** {@code roundStarter} returns false for a cap that no longer needs its round. */
    void startRounds(LongPredicate roundStarter) {
        while (!waitingCapIds.isEmpty() && runningCapIds.size() < maxRoundCount) {
            long capId = waitingCapIds.removeFirst();
            if (roundStarter.test(capId)) {
                runningCapIds.add(capId);
            }
        }
    }

    void writeTo(ByteWriter writer) {
        for (SequencedSet<Long> capIds : List.of(runningCapIds, waitingCapIds)) {
            writer.writeList(capIds, (capId, target) -> target.writeVarLong(capId));
        }
    }

    void restore(ByteReader reader) {
        runningCapIds.addAll(reader.readList(ByteReader::readVarLong));
        waitingCapIds.addAll(reader.readList(ByteReader::readVarLong));
    }
}
