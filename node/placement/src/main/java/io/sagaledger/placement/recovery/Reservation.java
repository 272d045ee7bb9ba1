package io.sagaledger.placement.recovery;

import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.ReplicaInventory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** A node's consent to the plan of one attempt. It is only in memory and expires, so that an old plan cannot replace a cluster that has resumed since. */
final class Reservation {
    /** Far longer than the interval between two queries. */
    private static final long EXCLUSIVE_NANOS = Duration.ofSeconds(2).toNanos();

    /** Lets a node that has missed the coordinator's frames get the plan from a participant that has restarted. */
    private static final long VALID_NANOS = Duration.ofSeconds(30).toNanos();

    final long attemptId;

    private final int coordinator;

    /** The shards of which the node has reported entries. */
    private final Set<Integer> reportedShards = new HashSet<>();

    private long queryNanos;

    Reservation(long attemptId, int coordinator, long nowNanos) {
        this.attemptId = attemptId;
        this.coordinator = coordinator;
        queryNanos = nowNanos;
    }

    void recordReply(Inventory inventory, long nowNanos) {
        queryNanos = nowNanos;
        inventory.replicas().stream()
                .filter(ReplicaInventory::hasEntries)
                .map(ReplicaInventory::group)
                .forEach(reportedShards::add);
    }

    /** Of two concurrent coordinators, the one with the lower node id continues. */
    boolean excludesCoordinator(int other, long nowNanos) {
        return coordinator < other && nowNanos - queryNanos < EXCLUSIVE_NANOS;
    }

    boolean coversPlan(RecoveryState plan, long nowNanos) {
        return plan.identity().id() == attemptId && nowNanos - queryNanos < VALID_NANOS;
    }

    /** Returns whether the assumptions of {@code plan} still hold for the node, which has stopped with {@code inventory}. */
    boolean isPlanCurrent(RecoveryState plan, Inventory inventory) {
        return inventory.isEligible(plan.identity())
                && plan.identity().continuesRecovery(inventory.identity().id())
                && Generations.startsGeneration(
                        inventory.getMaxTerm(), plan.identity().generation())
                && reportedShards.stream()
                        .filter(shard -> plan.map().hasReplica(shard, inventory.node()))
                        .allMatch(shard -> inventory.map().retainsReplica(shard, inventory.node()));
    }
}
