package io.sagaledger.placement;

import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.RemovedReplica;
import io.sagaledger.storage.NodeStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of the replicas that have left this node, unless the shard has started a generation without them. Peers tell only their
 * members of a generation, so this asks for the shard's epoch.
 */
final class RemovedShardCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(RemovedShardCleaner.class);

    private final NodeStorage storage;
    private final ControlClient control;
    private final PlacementEnvironment environment;
    private final List<NodeStorage.RemovedShard> removedShards = new ArrayList<>();
    private final Set<NodeStorage.RemovedShard> queriedShards = new HashSet<>();

    RemovedShardCleaner(NodeStorage storage, ControlClient control, PlacementEnvironment environment)
            throws IOException {
        this.storage = storage;
        this.control = control;
        this.environment = environment;
        removedShards.addAll(storage.listRemovedShards());
    }

    /** Frees the directory name of {@code shard}. {@code replica} is null if it has no entry. */
    void removeShard(int shard, @Nullable RemovedReplica replica) throws IOException {
        if (replica == null) {
            storage.deleteShard(shard);
        } else {
            removedShards.add(storage.removeShard(replica));
        }
    }

    void onTick() {
        for (NodeStorage.RemovedShard removed : List.copyOf(removedShards)) {
            if (queriedShards.add(removed)) {
                var _ = control.queryHealth(removed.shard()).thenAccept(health -> {
                    queriedShards.remove(removed);
                    health.findServingEpoch().ifPresent(epoch -> deleteOrSetAside(removed, epoch));
                });
            }
        }
    }

    private void deleteOrSetAside(NodeStorage.RemovedShard removed, long epoch) {
        try {
            if (Generations.startsGeneration(
                    Math.min(removed.knownTerm(), epoch), Math.max(removed.knownTerm(), epoch))) {
                LOG.error(
                        "The replica of shard={} was replaced after it missed a recovery without all sites, and may hold committed entries that the cluster lost. "
                                + "Its data is kept in directory={}",
                        removed.shard(),
                        storage.setRemovedShardAside(removed, epoch));
            } else {
                storage.deleteRemovedShard(removed);
                LOG.info("Deleted the replica of shard={}", removed.shard());
            }
            removedShards.remove(removed);
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
        }
    }
}
