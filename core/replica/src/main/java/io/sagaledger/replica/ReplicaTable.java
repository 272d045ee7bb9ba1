package io.sagaledger.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas that one worker hosts. */
final class ReplicaTable {
    private final @Nullable Replica[] replicasByShard;
    private final List<Replica> replicas = new ArrayList<>();
    /** The shards that have moved away from this node, or have moved to it and not had a quorum since. */
    private final BitSet movingShards = new BitSet();

    ReplicaTable(int groupCount) {
        replicasByShard = new Replica[groupCount];
    }

    void add(Replica replica) {
        replicasByShard[replica.getShard()] = replica;
        replicas.add(replica);
    }

    void remove(int shard) {
        Replica replica = replicasByShard[shard];
        if (replica != null) {
            replicasByShard[shard] = null;
            replicas.remove(replica);
            replica.close();
        }
    }

    @Nullable
    Replica findReplica(int shard) {
        return shard < replicasByShard.length ? replicasByShard[shard] : null;
    }

    /** Runs {@code action} unless the replica was removed while its input was queued. */
    void runIfPresent(int shard, Consumer<Replica> action) {
        Replica replica = findReplica(shard);
        if (replica != null) {
            action.accept(replica);
        }
    }

    List<Replica> getAll() {
        return replicas;
    }

    void executeCall(int shard, Call call, Consumer<Reply> callback) {
        Replica replica = findReplica(shard);
        if (replica == null) {
            callback.accept(Reply.Failed.NOT_SERVING);
        } else {
            replica.getCalls().executeCall(call, callback);
        }
    }

    void setMoving(int shard, boolean moving) {
        movingShards.set(shard, moving);
    }

    /**
     * Returns false if this node knows that it is cut off from the majority. A moving replica does not show that, because its peers
     * may not yet, or no longer, send to this node.
     */
    boolean hasQuorum() {
        boolean cutOff = false;
        for (Replica replica : replicas) {
            if (replica.getGroupStatus().hasQuorum()) {
                return true;
            }
            cutOff |= !movingShards.get(replica.getShard());
        }
        return !cutOff;
    }
}
