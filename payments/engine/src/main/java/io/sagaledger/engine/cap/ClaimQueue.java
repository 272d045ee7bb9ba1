package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.TransferId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sagas of one shard that wait for allowance of one cap, oldest first. A claim is queued until it is sent to the pool. */
final class ClaimQueue {
    record Claim(TransferId id, long amount) {}

    private final NavigableMap<Long, Claim> queuedBySequence = new TreeMap<>();
    private final NavigableMap<Long, Claim> sentBySequence = new TreeMap<>();

    /** The pool's round when it first answered each claim. Only a later round can decline that. */
    private final NavigableMap<Long, Long> arrivalRoundsBySequence = new TreeMap<>();

    /** Derived: the sent claims without an arrival round. */
    private final Set<Long> unansweredSequences = new HashSet<>();

    boolean isEmpty() {
        return queuedBySequence.isEmpty() && sentBySequence.isEmpty();
    }

    void addClaim(TransferId id, long amount) {
        queuedBySequence.put(id.sequence(), new Claim(id, amount));
    }

    boolean containsClaim(long sequence) {
        return queuedBySequence.containsKey(sequence) || sentBySequence.containsKey(sequence);
    }

    void removeClaim(long sequence) {
        queuedBySequence.remove(sequence);
        sentBySequence.remove(sequence);
        arrivalRoundsBySequence.remove(sequence);
        unansweredSequences.remove(sequence);
    }

    @Nullable
    Claim findSentClaim(long sequence) {
        return sentBySequence.get(sequence);
    }

    List<Claim> listQueuedClaims() {
        return List.copyOf(queuedBySequence.values());
    }

    void markSent(Claim claim) {
        queuedBySequence.remove(claim.id.sequence());
        sentBySequence.put(claim.id.sequence(), claim);
        if (!arrivalRoundsBySequence.containsKey(claim.id.sequence())) {
            unansweredSequences.add(claim.id.sequence());
        }
    }

    /** Follows a grant, which the pool has sent in {@code round}. */
    void recordArrivals(long round) {
        unansweredSequences.forEach(sequence -> arrivalRoundsBySequence.put(sequence, round));
        unansweredSequences.clear();
    }

    long getArrivalRound(long sequence) {
        return arrivalRoundsBySequence.getOrDefault(sequence, CapMessage.NO_ROUND);
    }

    /** A new or recovered pool can use the numbers of earlier rounds again. */
    void clearArrivals() {
        arrivalRoundsBySequence.clear();
        unansweredSequences.addAll(sentBySequence.keySet());
    }

    void requeueSentClaims() {
        queuedBySequence.putAll(sentBySequence);
        sentBySequence.clear();
        unansweredSequences.clear();
    }

    void writeTo(ByteWriter writer, LevelRules rules) {
        for (NavigableMap<Long, Claim> claims : List.of(queuedBySequence, sentBySequence)) {
            writer.writeList(claims.values(), (claim, target) -> {
                claim.id.writeTo(target);
                target.writeVarLong(claim.amount);
            });
        }
        if (rules.declinesAfterNewRound()) {
            writer.writeList(arrivalRoundsBySequence.entrySet(), (entry, target) -> {
                target.writeVarLong(entry.getKey());
                target.writeVarLong(entry.getValue());
            });
        }
    }

    static ClaimQueue readFrom(ByteReader reader, LevelRules rules) {
        var queue = new ClaimQueue();
        for (NavigableMap<Long, Claim> claims : List.of(queue.queuedBySequence, queue.sentBySequence)) {
            reader.readList(source -> new Claim(TransferId.readFrom(source), source.readVarLong()))
                    .forEach(claim -> claims.put(claim.id.sequence(), claim));
        }
        if (rules.declinesAfterNewRound()) {
            reader.readList(source -> Map.entry(source.readVarLong(), source.readVarLong()))
                    .forEach(entry -> queue.arrivalRoundsBySequence.put(entry.getKey(), entry.getValue()));
        }
        queue.unansweredSequences.addAll(queue.sentBySequence.keySet());
        queue.unansweredSequences.removeAll(queue.arrivalRoundsBySequence.keySet());
        return queue;
    }
}
