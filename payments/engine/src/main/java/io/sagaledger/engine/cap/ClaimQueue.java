package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.TransferId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sagas of one shard that wait for allowance of one cap, oldest first. A claim is queued until it is sent to the pool. */
final class ClaimQueue {
    record Claim(TransferId id, long amount) {}

    private final NavigableMap<Long, Claim> queuedBySequence = new TreeMap<>();
    private final NavigableMap<Long, Claim> sentBySequence = new TreeMap<>();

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
    }

    void requeueSentClaims() {
        queuedBySequence.putAll(sentBySequence);
        sentBySequence.clear();
    }

    void writeTo(ByteWriter writer) {
        for (NavigableMap<Long, Claim> claims : List.of(queuedBySequence, sentBySequence)) {
            writer.writeList(claims.values(), (claim, target) -> {
                claim.id.writeTo(target);
                target.writeVarLong(claim.amount);
            });
        }
    }

    static ClaimQueue readFrom(ByteReader reader) {
        var queue = new ClaimQueue();
        for (NavigableMap<Long, Claim> claims : List.of(queue.queuedBySequence, queue.sentBySequence)) {
            reader.readList(source -> new Claim(TransferId.readFrom(source), source.readVarLong()))
                    .forEach(claim -> claims.put(claim.id.sequence(), claim));
        }
        return queue;
    }
}
