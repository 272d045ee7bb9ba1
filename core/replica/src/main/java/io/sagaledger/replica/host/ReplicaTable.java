package io.sagaledger.replica.host;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.replica.AdmissionStatus;
import io.sagaledger.replica.admission.ReadScheduler;
import io.sagaledger.replica.admission.WriteForwarder;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.LocalReplicas;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.WorkerCondition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas that one worker hosts. */
final class ReplicaTable implements LocalReplicas {
    private final @Nullable ShardReplica[] replicasByShard;
    private final ReplyDispatcher replies;
    private final ReadScheduler reads;
    private final List<ShardReplica> replicas = new ArrayList<>();
    /** The shards that have moved away from this node, or have moved to it and not had a quorum since. */
    private final BitSet movingShards = new BitSet();

    /** The router tests these for every call, which must not read every replica. */
    private final BitSet quorumShards = new BitSet();

    private final BitSet undegradedShards = new BitSet();
    private final BitSet unbypassedShards = new BitSet();
    private final BitSet stationaryShards = new BitSet();

    ReplicaTable(HostContext context, ReplyDispatcher replies) {
        this.replies = replies;
        replicasByShard = new ShardReplica[context.getTopology().sharding().getGroupCount()];
        reads = new ReadScheduler(context, replies, this::startRequest);
    }

    ReadScheduler getReads() {
        return reads;
    }

    AdmissionStatus getAdmissionStatus() {
        List<WriteForwarder> writes =
                replicas.stream().map(ShardReplica::getWrites).toList();
        return new AdmissionStatus(
                writes.stream()
                        .mapToLong(WriteForwarder::getDelayNanos)
                        .sorted()
                        .skip(writes.size() / 2)
                        .findFirst()
                        .orElse(0),
                reads.getWaitingCount()
                        + writes.stream()
                                .mapToInt(WriteForwarder::getWaitingCount)
                                .sum());
    }

    void add(ShardReplica replica) {
        replicasByShard[replica.getShard()] = replica;
        replicas.add(replica);
        stationaryShards.set(replica.getShard(), !movingShards.get(replica.getShard()));
    }

    void remove(int shard) {
        ShardReplica replica = replicasByShard[shard];
        if (replica != null) {
            replicasByShard[shard] = null;
            replicas.remove(replica);
            quorumShards.clear(shard);
            undegradedShards.clear(shard);
            unbypassedShards.clear(shard);
            stationaryShards.clear(shard);
            replica.close();
        }
    }

    @Nullable
    ShardReplica findReplica(int shard) {
        return shard < replicasByShard.length ? replicasByShard[shard] : null;
    }

    /** Runs {@code action} unless the replica was removed while its input was queued. */
    void runIfPresent(int shard, Consumer<ShardReplica> action) {
        ShardReplica replica = findReplica(shard);
        if (replica != null) {
            action.accept(replica);
        }
    }

    List<ShardReplica> getAll() {
        return replicas;
    }

    @Override
    public void executeCall(int shard, Call call, Consumer<Reply> callback) {
        ShardReplica replica = findReplica(shard);
        if (replica == null) {
            callback.accept(Reply.Failed.NOT_SERVING);
        } else {
            replica.executeCall(call, callback);
        }
    }

    @Override
    public void executeRequest(RequestRow request, int sink, long callId) {
        if (request.getWorkClass() == WorkClass.READ) {
            reads.submitRead(request, sink, callId);
        } else {
            startRequest(request, sink, callId);
        }
    }

    private void startRequest(RequestRow request, int sink, long callId) {
        ShardReplica replica = findReplica(request.getShard());
        if (replica == null) {
            replies.sendReply(sink, callId, Reply.Failed.NOT_SERVING);
        } else {
            replica.executeRequest(request, sink, callId);
        }
    }

    void setMoving(int shard, boolean moving) {
        movingShards.set(shard, moving);
        stationaryShards.set(shard, !moving && findReplica(shard) != null);
    }

    void setStatus(int shard, GroupStatus status) {
        ShardReplica replica = findReplica(shard);
        if (replica != null) {
            quorumShards.set(shard, status.hasQuorum());
            undegradedShards.set(shard, status.health().compareTo(Health.DEGRADED) < 0);
            unbypassedShards.set(shard, !status.bypassed());
            replica.onStatusChanged(status);
        }
    }

    /** A moving replica does not show that the node is cut off, because its peers may not yet, or no longer, send to this node. */
    @Override
    public boolean hasQuorum() {
        return !quorumShards.isEmpty() || stationaryShards.isEmpty();
    }

    @Override
    public boolean hasServingReplica() {
        return replicas.stream().anyMatch(ShardReplica::isServing);
    }

    @Override
    public WorkerCondition getCondition() {
        if (!undegradedShards.isEmpty() || replicas.isEmpty()) {
            return WorkerCondition.HEALTHY;
        }
        return unbypassedShards.isEmpty() ? WorkerCondition.BYPASSED : WorkerCondition.SLOW;
    }
}
