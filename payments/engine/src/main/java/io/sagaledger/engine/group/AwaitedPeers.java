package io.sagaledger.engine.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.model.Reason;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The account shards that have not reported since this shard's forced recovery, and the aborts and messages that wait for them. It is empty before level 4. */
public final class AwaitedPeers {
    private final MachineContext context;
    private final BitSet peers = new BitSet();
    private final Map<Long, Reason> sagaAbortsBySequence = new TreeMap<>();
    private final Map<Long, OpenGroup.Outcome> groupAbortsBySequence = new TreeMap<>();

    /** The refusals of the payees of legs that may have voted, which apply only if the group is aborted. */
    private final Map<Long, Reason> legRefusalsBySequence = new TreeMap<>();

    /** By group, the shards that have not answered its {@link GroupMessage.ReconciliationQuery}. */
    private final Map<Long, BitSet> queriedShardsBySequence = new TreeMap<>();

    /** In the order of arrival. */
    private final Map<TransferId, List<GroupMessage>> messagesByGroupId = new LinkedHashMap<>();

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

    /** Keeps the first {@code reason} of the leg with {@code id}, until {@link #removeLegRefusal}. */
    void deferLegRefusal(TransferId id, Reason reason) {
        legRefusalsBySequence.putIfAbsent(id.sequence(), reason);
        context.getStateHash().add(id.sequence(), reason.getCode());
    }

    public @Nullable Reason findLegRefusal(TransferId id) {
        return legRefusalsBySequence.get(id.sequence());
    }

    void removeLegRefusal(long sequence) {
        if (!legRefusalsBySequence.isEmpty()) {
            legRefusalsBySequence.remove(sequence);
        }
    }

    /** Keeps the first {@code outcome} of the group with {@code id}. */
    public void deferGroupAbort(TransferId id, OpenGroup.Outcome outcome) {
        groupAbortsBySequence.putIfAbsent(id.sequence(), outcome);
        context.getStateHash().add(id.sequence(), outcome.failedLegIndex());
    }

    public OpenGroup.@Nullable Outcome findGroupAbort(TransferId id) {
        return groupAbortsBySequence.get(id.sequence());
    }

    public void addQuery(TransferId groupId, int shard) {
        queriedShardsBySequence
                .computeIfAbsent(groupId.sequence(), _ -> new BitSet())
                .set(shard);
        context.getStateHash().add(groupId.sequence(), shard);
    }

    public void removeQuery(TransferId groupId, int shard) {
        BitSet shards = queriedShardsBySequence.get(groupId.sequence());
        if (shards != null) {
            shards.clear(shard);
        }
    }

    public boolean containsQuery(TransferId groupId, int shard) {
        BitSet shards = queriedShardsBySequence.get(groupId.sequence());
        return shards != null && shards.get(shard);
    }

    /** Removes the abort and the queries of the decided group with {@code id}. */
    public void removeGroup(TransferId id) {
        groupAbortsBySequence.remove(id.sequence());
        queriedShardsBySequence.remove(id.sequence());
    }

    public void deferMessage(GroupMessage message) {
        appendMessage(message);
        context.getStateHash()
                .add(message.groupId().sequence(), message.groupId().shard());
    }

    private void appendMessage(GroupMessage message) {
        messagesByGroupId
                .computeIfAbsent(message.groupId(), _ -> new ArrayList<>())
                .add(message);
    }

    public boolean hasMessages() {
        return !messagesByGroupId.isEmpty();
    }

    public boolean containsMessages(TransferId groupId) {
        return !messagesByGroupId.isEmpty() && messagesByGroupId.containsKey(groupId);
    }

    /** Removes all deferred messages, and returns one list for each group. */
    public List<List<GroupMessage>> removeMessages() {
        List<List<GroupMessage>> messageLists = List.copyOf(messagesByGroupId.values());
        messagesByGroupId.clear();
        return messageLists;
    }

    /** Treats the deferred messages of {@code coordinatorShard} as a reset of the channels treats the unapplied ones. */
    public void discardMessages(int coordinatorShard) {
        messagesByGroupId.keySet().removeIf(id -> id.shard() == coordinatorShard);
    }

    public void writeTo(ByteWriter writer) {
        if (!context.getRules().defersAborts()) {
            return;
        }
        writer.writeVarLong(generation);
        writer.writeBytes(peers.toByteArray());
        writeReasons(sagaAbortsBySequence, writer);
        writeReasons(legRefusalsBySequence, writer);
        writer.writeList(groupAbortsBySequence.entrySet(), (abort, target) -> {
            target.writeVarLong(abort.getKey());
            abort.getValue().writeTo(target);
        });
        writer.writeList(queriedShardsBySequence.entrySet(), (query, target) -> {
            target.writeVarLong(query.getKey());
            target.writeBytes(query.getValue().toByteArray());
        });
        writer.writeList(
                messagesByGroupId.values().stream().flatMap(List::stream).toList(), GroupMessage::writeTo);
    }

    private static void writeReasons(Map<Long, Reason> reasonsBySequence, ByteWriter writer) {
        writer.writeList(reasonsBySequence.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeCode(entry.getValue());
        });
    }

    private static void readReasons(ByteReader reader, Map<Long, Reason> reasonsBySequence) {
        reader.readList(source -> Map.entry(source.readVarLong(), source.readCode(Reason.CODES)))
                .forEach(entry -> reasonsBySequence.put(entry.getKey(), entry.getValue()));
    }

    public void restore(ByteReader reader) {
        if (!context.getRules().defersAborts()) {
            return;
        }
        generation = reader.readVarLong();
        peers.or(BitSet.valueOf(reader.readBytes()));
        readReasons(reader, sagaAbortsBySequence);
        readReasons(reader, legRefusalsBySequence);
        reader.readList(source -> Map.entry(source.readVarLong(), OpenGroup.Outcome.readFrom(source)))
                .forEach(abort -> groupAbortsBySequence.put(abort.getKey(), abort.getValue()));
        reader.readList(source -> Map.entry(source.readVarLong(), BitSet.valueOf(source.readBytes())))
                .forEach(query -> queriedShardsBySequence.put(query.getKey(), query.getValue()));
        reader.readList(source -> GroupMessage.readBody(source.readByte(), source))
                .forEach(this::appendMessage);
    }
}
