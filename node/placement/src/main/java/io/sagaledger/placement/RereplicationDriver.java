package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Settings;
import io.sagaledger.placement.wire.AgentFrame;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over the replicas of this site's dead nodes, one at a time and while this node has room. The site's nodes do not coordinate:
 * the compare-and-set of the cluster map decides between them.
 *
 * <p>A wrong suspicion costs a copy, never an answer. The new replica recovers from three peers before it votes, and its higher
 * incarnation fences the old one.
 */
final class RereplicationDriver {
    private static final Logger LOG = LoggerFactory.getLogger(RereplicationDriver.class);

    /** Limits the queries of a node that cannot take any replica. */
    private static final int TICKS_PER_ATTEMPT = 5;

    /** The emptiest node goes first. If it takes nothing for this long, it has no room. */
    private static final int MAX_YIELDED_TICKS = 50;

    private final int node;
    private final int site;
    private final Duration delay;
    private final FailureDetector failures;
    private final FootprintMeter meter;
    private final ControlClient control;
    private final PlacementEnvironment environment;
    private final Set<Integer> shardsWarnedOf = new HashSet<>();
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
    private long tickCount;

    /** For how long shards have been waiting while no emptier node received one. */
    private long yieldedTicks;

    RereplicationDriver(
            PlacementAgent.Config config,
            FailureDetector failures,
            FootprintMeter meter,
            ControlClient control,
            PlacementEnvironment environment) {
        node = config.node();
        site = NodeIds.getSite(node);
        delay = config.rereplicationDelay();
        this.failures = failures;
        this.meter = meter;
        this.control = control;
        this.environment = environment;
    }

    /** Asks the other sites for the size of one shard that needs a new node. A reply continues in {@link #onFootprint}. */
    void onTick(ClusterMap map) {
        PlacementException.rethrowUnexpected(attempt, "re-replication");
        List<Integer> emptierNodes = listEmptierNodes(map);
        boolean emptierNodesIdle = !listLostShards(map).isEmpty()
                && !emptierNodes.isEmpty()
                && emptierNodes.stream().noneMatch(peer -> isReceiving(map, peer));
        yieldedTicks = emptierNodesIdle ? yieldedTicks + 1 : 0;
        if (++tickCount % TICKS_PER_ATTEMPT != 0 || !attempt.isDone()) {
            return;
        }
        List<Integer> shards = listCandidates(map);
        shardsWarnedOf.retainAll(listLostShards(map));
        if (!shards.isEmpty()) {
            // The rotation passes over shards that do not fit, and the offset makes the site's nodes try different
            // ones.
            int shard =
                    shards.get((int) ((tickCount / TICKS_PER_ATTEMPT + NodeIds.getIndexInSite(node)) % shards.size()));
            byte[] query =
                    AgentFrame.newBuilder().setFootprintQuery(shard).build().toByteArray();
            Arrays.stream(map.topology().members()[shard])
                    .filter(member -> NodeIds.getSite(member) != site)
                    .forEach(member -> environment.sendFrame(member, query));
        }
    }

    void onFootprint(ClusterMap map, int shard, Footprint replica, Consumer<ClusterMap> onCommitted) {
        PlacementException.rethrowUnexpected(attempt, "re-replication");
        if (attempt.isDone() && listCandidates(map).contains(shard)) {
            attempt = meter.measureNode(map, replica)
                    .thenCompose(hosted -> checkRoom(shard, hosted, replica)
                            ? control.readSettings().thenCompose(settings -> takeReplica(settings, map, shard))
                            : CompletableFuture.completedFuture(map))
                    .thenAccept(onCommitted);
        }
    }

    private boolean checkRoom(int shard, Footprint hosted, Footprint replica) {
        Footprint capacity = environment.measureCapacity();
        boolean hasRoom = hosted.canAdd(replica, capacity);
        if (!hasRoom && shardsWarnedOf.add(shard)) {
            Footprint required = hosted.computeRequiredCapacity(replica);
            LOG.warn(
                    "No room to re-replicate shard={}: this node needs state_limit_bytes={} and has {}, and needs free_disk_bytes={} and has {}",
                    shard,
                    required.heapBytes(),
                    capacity.heapBytes(),
                    required.diskBytes(),
                    capacity.diskBytes());
        }
        return hasRoom;
    }

    /** Checks health between the read and the compare-and-set, so no other move can invalidate the check. */
    private CompletableFuture<ClusterMap> takeReplica(Settings settings, ClusterMap measuredMap, int shard) {
        ClusterMap map = control.selectNewestMap(settings);
        int source = map.topology().getNode(shard, site);
        return control.queryHealth(shard).thenCompose(health -> {
            if (!map.listShards(node).equals(measuredMap.listShards(node))
                    || !listCandidates(map).contains(shard)
                    || !health.canRebuildSite(site)) {
                return CompletableFuture.completedFuture(map);
            }
            // A dead source has nothing to hand over, so the move is recorded and switched at once.
            return control.commitChange(settings, builder -> builder.replaceVoter(shard, node))
                    .thenApply(changed -> {
                        LOG.warn(
                                "Re-replicating shard={}: node={} has been silent for delay={}",
                                shard,
                                NodeIds.format(source),
                                delay);
                        return changed;
                    });
        });
    }

    /** Returns the shards that this node may take now. */
    private List<Integer> listCandidates(ClusterMap map) {
        boolean hasTurn = listEmptierNodes(map).isEmpty() || yieldedTicks > MAX_YIELDED_TICKS;
        return hasTurn && listSiteNodes(map).contains(node) && !isReceiving(map, node)
                ? listLostShards(map)
                : List.of();
    }

    /** Returns the shards on this site's silent nodes, except those that another node is copying. */
    private List<Integer> listLostShards(ClusterMap map) {
        return listSiteNodes(map).stream()
                .filter(this::isDead)
                .flatMap(peer -> map.listShards(peer).stream()
                        .filter(shard ->
                                map.getCopyingNode(shard) == NodeIds.NONE || map.getCopyingNode(shard) == peer))
                .toList();
    }

    /** Returns the running nodes of this site that have fewer replicas than this one. */
    private List<Integer> listEmptierNodes(ClusterMap map) {
        int replicaCount = map.listShards(node).size();
        return listSiteNodes(map).stream()
                .filter(peer -> !isDead(peer) && map.listShards(peer).size() < replicaCount)
                .toList();
    }

    /** A drain marks planned work, so a drained node neither loses nor takes replicas. */
    private List<Integer> listSiteNodes(ClusterMap map) {
        return map.nodes().stream()
                .filter(peer ->
                        NodeIds.getSite(peer) == site && !map.drainedNodes().contains(peer))
                .toList();
    }

    private boolean isDead(int peer) {
        return !delay.isZero() && failures.isSilent(peer, delay);
    }

    private static boolean isReceiving(ClusterMap map, int destination) {
        return map.moves().keySet().stream().anyMatch(shard -> map.getCopyingNode(shard) == destination);
    }
}
