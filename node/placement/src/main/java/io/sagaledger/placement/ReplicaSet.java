package io.sagaledger.placement;

import io.sagaledger.consensus.AbandonedTail;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.FencedReplica;
import io.sagaledger.consensus.GroupSpec;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.consensus.RemovedReplica;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.storage.NodeStorage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the files, state machines and consensus groups of one node match the cluster map. */
final class ReplicaSet {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSet.class);

    private final int node;
    private final NodeStorage storage;
    private final RemovedShardCleaner cleaner;
    private final PlacementEnvironment environment;
    private final Supplier<ClusterMap> currentMap;
    private final Set<Integer> openShards = ConcurrentHashMap.newKeySet();

    /** Shards whose removal is still passing through the threads. They cannot be opened again until it ends. */
    private final Set<Integer> closingShards = new HashSet<>();

    /** Replicas that consensus fenced before their removal reached it. */
    private final Map<Integer, FencedReplica> fencedReplicasByShard = new HashMap<>();

    private final Queue<GroupSpec> unstartedGroups = new ConcurrentLinkedQueue<>();

    ReplicaSet(
            int node,
            NodeStorage storage,
            RemovedShardCleaner cleaner,
            PlacementEnvironment environment,
            Supplier<ClusterMap> currentMap) {
        this.node = node;
        this.storage = storage;
        this.cleaner = cleaner;
        this.environment = environment;
        this.currentMap = currentMap;
    }

    /** Opens a replica that the map assigns to this node, and queues the loading of its checkpoint. Thread-safe. */
    void openAssignedReplica(int shard) throws IOException {
        unstartedGroups.add(openReplica(shard, _ -> {}));
    }

    /** Opens the retained replicas too, and starts {@code consensus} with all groups. */
    void startReplicas(ConsensusNode consensus, DiskState diskState) throws IOException {
        ClusterMap map = currentMap.get();
        Set<Integer> replayedShards = consensus.getReplayedMembers().keySet();
        for (int shard : storage.listShards()) {
            if (!map.hasReplica(shard, node)) {
                if (map.retainsReplica(shard, node) && replayedShards.contains(shard)) {
                    unstartedGroups.add(openReplica(shard, _ -> {}));
                } else {
                    cleaner.removeShard(shard, consensus.describeReplayedReplica(shard));
                }
            }
        }

        List<GroupSpec> resumedGroups = new ArrayList<>();
        List<GroupSpec> addedGroups = new ArrayList<>();
        for (GroupSpec group : unstartedGroups) {
            // Consensus takes an empty WAL for a new cluster, in which a moved replica would vote without its entries.
            boolean resumed = map.version() == 0 || replayedShards.contains(group.group());
            (resumed ? resumedGroups : addedGroups).add(group);
        }
        unstartedGroups.clear();
        consensus.setFenceHandler(replica -> environment.postToAgent(() -> rebuildReplica(replica)));
        consensus.setTailHandler(tail -> environment.postToAgent(() -> saveTail(tail)));
        consensus.startGroups(diskState, resumedGroups);
        addedGroups.forEach(consensus::addGroup);
        configureGroups(consensus, map);
    }

    /** Queues the changes that the current map requires. */
    void applyMap() throws IOException {
        ClusterMap map = currentMap.get();
        for (int worker = 0; worker < map.topology().workerCount(); worker++) {
            environment.postToWorker(worker, host -> host.setTopology(map.topology()));
        }
        environment.postToConsensus(consensus -> configureGroups(consensus, currentMap.get()));
        for (int shard = 0; shard < map.topology().sharding().getGroupCount(); shard++) {
            reconcileReplica(shard);
        }
    }

    private void configureGroups(ConsensusNode consensus, ClusterMap map) {
        consensus.setDrained(map.drainedNodes());
        for (int shard : map.listShards(node)) {
            ClusterMap.Move move = map.moves().get(shard);
            consensus.setMembers(shard, map.topology().members()[shard]);
            consensus.setGroupDrained(shard, move != null && move.source() == node);
        }
    }

    private void reconcileReplica(int shard) throws IOException {
        if (!currentMap.get().retainsReplica(shard, node)) {
            if (openShards.remove(shard)) {
                closeReplica(shard);
            }
        } else if (currentMap.get().hasReplica(shard, node)
                && !openShards.contains(shard)
                && !closingShards.contains(shard)) {
            LOG.info("Adding a replica of shard={}", shard);
            openReplica(
                    shard,
                    group -> environment.postToConsensus(consensus -> {
                        consensus.addGroup(group);
                        // The map may have changed while the worker created the replica.
                        configureGroups(consensus, currentMap.get());
                    }));
        }
    }

    /** Calls {@code onLoaded} on the shard's worker once it has the replica. */
    private GroupSpec openReplica(int shard, Consumer<GroupSpec> onLoaded) throws IOException {
        Supplier<int[]> members = () -> currentMap.get().topology().members()[shard];
        ShardStore store = storage.openShard(shard, callback -> postToWorker(shard, _ -> callback.run()), members);
        // A retained replica is no longer in the map, so its peers ignore it.
        int[] groupMembers = members.get().clone();
        groupMembers[NodeIds.getSite(node)] = node;
        GroupSpec group = new GroupSpec(shard, groupMembers, storage.getCheckpointPosition(shard));
        openShards.add(shard);
        postToWorker(shard, host -> {
            host.addReplica(shard, store);
            onLoaded.accept(group);
        });
        return group;
    }

    /** Removes each part after its producer, so that nothing queued for this replica reaches a later one. */
    private void closeReplica(int shard) {
        closingShards.add(shard);
        Consumer<ConsensusNode> stopGroup = consensus -> {
            RemovedReplica replica = consensus.stopGroup(shard);
            postToWorker(shard, host -> {
                host.removeReplica(shard);
                environment.postToAgent(() -> removeFiles(shard, replica));
            });
        };
        // An addition reaches consensus through the worker, and its removal must not overtake it.
        postToWorker(shard, _ -> environment.postToConsensus(stopGroup));
    }

    private void removeFiles(int shard, @Nullable RemovedReplica replica) {
        FencedReplica fenced = fencedReplicasByShard.remove(shard);
        if (fenced != null) {
            setFilesAside(fenced);
            return;
        }
        try {
            cleaner.removeShard(shard, replica);
            removeGroup(shard);
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
        }
    }

    /** Consensus has stopped {@code replica}. Its WAL records are removed last, when the set-aside files hold them. */
    private void rebuildReplica(FencedReplica replica) {
        int shard = replica.group();
        if (openShards.remove(shard)) {
            closingShards.add(shard);
            postToWorker(shard, host -> {
                host.removeReplica(shard);
                environment.postToAgent(() -> setFilesAside(replica));
            });
        } else {
            fencedReplicasByShard.put(shard, replica);
        }
    }

    private void setFilesAside(FencedReplica replica) {
        int shard = replica.group();
        try {
            LOG.error(
                    "The replica of shard={} holds committed entries that generation={} does not contain, up to index={}. They are lost to the cluster. "
                            + "The replica is rebuilt from its peers, and its data is kept in directory={}",
                    shard,
                    replica.generation(),
                    replica.committedIndex(),
                    storage.setShardAside(replica));
            removeGroup(shard);
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
        }
    }

    private void saveTail(AbandonedTail tail) {
        try {
            LOG.warn(
                    "The replica of shard={} ends with entries from={} to={} that generation={} does not contain. They were never acknowledged, "
                            + "unless two other machines were restored from snapshots. They are kept in file={}",
                    tail.group(),
                    Instant.ofEpochMilli(tail.entries().getFirst().timeMillis()),
                    Instant.ofEpochMilli(tail.entries().getLast().timeMillis()),
                    tail.generation(),
                    storage.saveAbandonedTail(tail));
            environment.postToConsensus(consensus -> consensus.onTailSaved(tail));
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
        }
    }

    private void removeGroup(int shard) {
        environment.postToConsensus(consensus -> {
            consensus.removeGroup(shard);
            environment.postToAgent(() -> finishClosing(shard));
        });
    }

    private void finishClosing(int shard) {
        try {
            closingShards.remove(shard);
            reconcileReplica(shard);
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
        }
    }

    private void postToWorker(int shard, Consumer<ShardHost> task) {
        environment.postToWorker(currentMap.get().topology().getWorker(shard), task);
    }
}
