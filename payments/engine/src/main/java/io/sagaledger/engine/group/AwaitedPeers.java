package io.sagaledger.engine.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.model.Reason;
import io.sagaledger.model.TransferId;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The account shards that have not reported since this shard's forced recovery, and the aborts that wait for them. It is empty before level 4. */
public final class AwaitedPeers {
    private final MachineContext context;
    private final BitSet peers = new BitSet();
    private final Map<Long, Reason> sagaAbortsBySequence = new TreeMap<>();
    private final Map<Long, OpenGroup.Outcome> groupAbortsBySequence = new TreeMap<>();
    private long generation;

    public AwaitedPeers(MachineContext context) {
        this.context = context;
    }

    /** Returns the newest forced generation, or 0. Only a saga or group that is older can have lost a step. */
    public long getGeneration() {
        return generation;
    }

    public boolean isEmpty() {
        return peers.isEmpty();
    }

    public boolean containsPeer(int peer) {
        return peers.get(peer);
    }

    public void addPeer(int peer, long forcedGeneration) {
        peers.set(peer);
        generation = forcedGeneration;
        context.getStateHash().add(peer, forcedGeneration);
    }

    /** Removes {@code peer}, and runs {@code abortApplier} while the deferred aborts are still stored. */
    public void removePeer(int peer, Runnable abortApplier) {
        peers.clear(peer);
        abortApplier.run();
        if (peers.isEmpty()) {
            sagaAbortsBySequence.clear();
            groupAbortsBySequence.clear();
        }
    }

    /** Keeps the first {@code reason} of the saga with {@code id}. */
    public void deferSagaAbort(TransferId id, Reason reason) {
        sagaAbortsBySequence.putIfAbsent(id.sequence(), reason);
        context.getStateHash().add(id.sequence(), reason.getCode());
    }

    public @Nullable Reason findSagaAbort(TransferId id) {
        return sagaAbortsBySequence.get(id.sequence());
    }

    /** Keeps the first {@code outcome} of the group with {@code id}. */
    public void deferGroupAbort(TransferId id, OpenGroup.Outcome outcome) {
        groupAbortsBySequence.putIfAbsent(id.sequence(), outcome);
        context.getStateHash().add(id.sequence(), outcome.failedLegIndex());
    }

    public OpenGroup.@Nullable Outcome findGroupAbort(TransferId id) {
        return groupAbortsBySequence.get(id.sequence());
    }

    public void writeTo(ByteWriter writer) {
        if (!context.getRules().defersAborts()) {
            return;
        }
        writer.writeVarLong(generation);
        writer.writeBytes(peers.toByteArray());
        writer.writeList(sagaAbortsBySequence.entrySet(), (abort, target) -> {
            target.writeVarLong(abort.getKey());
            target.writeCode(abort.getValue());
        });
        writer.writeList(groupAbortsBySequence.entrySet(), (abort, target) -> {
            target.writeVarLong(abort.getKey());
            abort.getValue().writeTo(target);
        });
    }

    public void restore(ByteReader reader) {
        if (!context.getRules().defersAborts()) {
            return;
        }
        generation = reader.readVarLong();
        peers.or(BitSet.valueOf(reader.readBytes()));
        reader.readList(source -> Map.entry(source.readVarLong(), source.readCode(Reason.CODES)))
                .forEach(abort -> sagaAbortsBySequence.put(abort.getKey(), abort.getValue()));
        reader.readList(source -> Map.entry(source.readVarLong(), OpenGroup.Outcome.readFrom(source)))
                .forEach(abort -> groupAbortsBySequence.put(abort.getKey(), abort.getValue()));
    }
}
