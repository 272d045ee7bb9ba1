package io.sagaledger.placement.recovery;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.ReplicaInventory;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.ClusterMapCodec;
import io.sagaledger.placement.wire.InventoryReply;
import io.sagaledger.placement.wire.ReplicaInventoryMessage;
import java.util.List;

/**
 * What one node can contribute to a forced recovery.
 *
 * @param replicas includes those that the node retains as the source of a move
 * @param activePeers the nodes that it has recently heard
 */
record Inventory(
        int node,
        RecoveryIdentity identity,
        ClusterMap map,
        List<ReplicaInventory> replicas,
        List<Integer> activePeers,
        long wallMillis) {
    boolean isEmpty() {
        return replicas.stream().noneMatch(ReplicaInventory::hasEntries);
    }

    long getMaxTerm() {
        return replicas.stream().mapToLong(ReplicaInventory::term).reduce(identity.generation(), Math::max);
    }

    /** Returns whether the node may keep its data in a recovery that continues {@code base}. Data that an established recovery has omitted never counts again. */
    boolean isEligible(RecoveryIdentity base) {
        return identity.continuesRecovery(base.baseId()) || (isEmpty() && base.continuesRecovery(identity.id()));
    }

    static Inventory fromMessage(int node, InventoryReply message) {
        return new Inventory(
                node,
                RecoveryIdentity.fromMessage(message.getIdentity()),
                ClusterMapCodec.decodeBytes(message.getMap()),
                message.getReplicasList().stream()
                        .map(replica -> new ReplicaInventory(
                                replica.getShard(),
                                new LogPosition(
                                        replica.getLastIndex(), replica.getLastTerm(), replica.getLastTimeMillis()),
                                replica.getTerm(),
                                replica.getGeneration(),
                                replica.getBlocked()))
                        .toList(),
                message.getActivePeersList(),
                message.getWallMillis());
    }

    InventoryReply toMessage(long attemptId) {
        InventoryReply.Builder message = InventoryReply.newBuilder()
                .setAttemptId(attemptId)
                .setIdentity(identity.toMessage())
                .setMap(ClusterMapCodec.encodeBytes(map))
                .addAllActivePeers(activePeers)
                .setWallMillis(wallMillis);
        for (ReplicaInventory replica : replicas) {
            message.addReplicas(ReplicaInventoryMessage.newBuilder()
                    .setShard(replica.group())
                    .setLastIndex(replica.last().index())
                    .setLastTerm(replica.last().term())
                    .setLastTimeMillis(replica.last().timeMillis())
                    .setTerm(replica.term())
                    .setGeneration(replica.generation())
                    .setBlocked(replica.blocked()));
        }
        return message.build();
    }
}
