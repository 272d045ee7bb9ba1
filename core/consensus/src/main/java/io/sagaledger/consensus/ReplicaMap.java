package io.sagaledger.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's replicas by group. Every message looks one up, so they are in an array. */
final class ReplicaMap {
    private @Nullable RaftReplica[] replicasByGroup = new RaftReplica[0];
    private @Nullable List<RaftReplica> cachedValues;

    @Nullable
    RaftReplica get(int group) {
        return group < replicasByGroup.length ? replicasByGroup[group] : null;
    }

    boolean containsKey(int group) {
        return get(group) != null;
    }

    void put(int group, RaftReplica replica) {
        if (group >= replicasByGroup.length) {
            replicasByGroup = Arrays.copyOf(replicasByGroup, 2 * group + 1);
        }
        replicasByGroup[group] = replica;
        cachedValues = null;
    }

    @Nullable
    RaftReplica remove(int group) {
        RaftReplica replica = get(group);
        if (replica != null) {
            replicasByGroup[group] = null;
            cachedValues = null;
        }
        return replica;
    }

    /** Returns the replicas in the order of their groups. Later changes do not affect the list. */
    List<RaftReplica> values() {
        if (cachedValues == null) {
            cachedValues =
                    Arrays.stream(replicasByGroup).filter(Objects::nonNull).toList();
        }
        return cachedValues;
    }
}
