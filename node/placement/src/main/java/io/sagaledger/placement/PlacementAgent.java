package io.sagaledger.placement;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Settings;
import io.sagaledger.placement.recovery.RecoveryAgent;
import io.sagaledger.placement.recovery.RecoveryFile;
import io.sagaledger.placement.recovery.RecoveryState;
import io.sagaledger.placement.wire.AgentFrame;
import io.sagaledger.placement.wire.FootprintReply;
import io.sagaledger.placement.wire.Gossip;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node in line with the cluster map. It owns no thread, clock or socket. One thread calls all methods but
 * {@link #getMap}, and results complete on that thread.
 *
 * <p>The control shard orders the map's versions. They reach a node with the settings, and also by gossip, because a node with
 * an old map may look for every replica at the wrong peers. Safety never depends on a current map: consensus counts only a
 * site's newest incarnation, whichever nodes act as its voter.
 */
public final class PlacementAgent {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    private static final Logger LOG = LoggerFactory.getLogger(PlacementAgent.class);

    /**
     * The agent's settings.
     *
     * @param recovery the result of {@link RecoveryFile#loadState}
     * @param rereplicationDelay how long a node of this site must be silent before this one takes its replicas; zero for never
     */
    public record Config(
            String clusterId,
            int node,
            long bootNonce,
            int workerCount,
            RecoveryState recovery,
            Duration rereplicationDelay) {}

    private final int node;
    /** From the configuration. A stored or received map has the count that applied when it was written. */
    private final int workerCount;

    private final PlacementEnvironment environment;
    private final ClusterMapFile file;
    private final ReplicaSet replicas;
    private final RemovedShardCleaner cleaner;
    private final ControlClient control;
    private final MoveDriver moves;
    private final RecoveryAgent recovery;
    private final FailureDetector failures;
    private final FootprintMeter meter;
    private final RereplicationDriver rereplication;
    private CompletableFuture<?> footprintReply = CompletableFuture.completedFuture(null);
    private volatile ClusterMap map;
    private MapRevision revision;
    private long settingsVersion;
    private int gossipIndex;

    public PlacementAgent(
            Config config, StorageFileSystem fileSystem, NodeStorage storage, PlacementEnvironment environment)
            throws IOException {
        node = config.node();
        workerCount = config.workerCount();
        this.environment = environment;
        file = new ClusterMapFile(fileSystem, config.recovery().identity());
        map = Objects.requireNonNullElse(file.readMap(), config.recovery().map())
                .withWorkerCount(workerCount);
        revision = MapRevision.of(map);
        control = new ControlClient(config.clusterId(), config.recovery().identity(), environment, this::getMap);
        cleaner = new RemovedShardCleaner(storage, control, environment);
        replicas = new ReplicaSet(node, storage, cleaner, environment, this::getMap);
        failures = new FailureDetector(node);
        moves = new MoveDriver(node, control, failures);
        recovery = new RecoveryAgent(
                node, config.bootNonce(), config.recovery(), new RecoveryFile(fileSystem), environment, this::getMap);
        meter = new FootprintMeter(node, control, environment);
        rereplication = new RereplicationDriver(config, failures, meter, control, environment);
        gossipIndex = node;
    }

    /** Returns the newest map that this node has stored. Thread-safe. */
    public ClusterMap getMap() {
        return map;
    }

    /** Must be called for each of this node's shards in the map before {@link #startReplicas}. Thread-safe, and independent of the WAL. */
    public void openReplica(int shard) throws IOException {
        replicas.openAssignedReplica(shard);
    }

    /** Starts {@code consensus}, which has replayed its WAL and has no thread yet. */
    public void startReplicas(ConsensusNode consensus, DiskState diskState) throws IOException {
        recovery.configureConsensus(consensus);
        replicas.startReplicas(consensus, diskState);
    }

    /** Commits {@code change}. The result fails with {@link PlacementException}. */
    public CompletableFuture<ClusterMap> changeMap(Consumer<ClusterMapBuilder> change) {
        return control.commitChange(change).thenApply(committed -> {
            adoptMap(committed);
            return committed;
        });
    }

    /** Records a move of the replica of {@code shard} in the site of {@code destination}, if the other four are healthy. */
    public CompletableFuture<ClusterMap> startMove(int shard, int destination) {
        return startMove(shard, destination, () -> {});
    }

    /** Runs {@code precondition} after it has read the map, and records nothing if that throws. */
    public CompletableFuture<ClusterMap> startMove(int shard, int destination, Runnable precondition) {
        int controlShard = map.topology().sharding().getControlShard();
        if (shard < 0 || shard > controlShard) {
            return CompletableFuture.failedFuture(new PlacementException(
                    ErrorCode.INVALID_REQUEST, "shard=%d must be from 0 to %d".formatted(shard, controlShard)));
        }
        return control.queryHealth(shard)
                .thenCompose(health -> changeMap(builder -> {
                    precondition.run();
                    List<String> unhealthySites = health.listOtherUnhealthySites(destination);
                    ClusterMap.Move unfinished = builder.getBase().moves().get(shard);
                    if (unfinished != null && health.isHealthyOn(unfinished.destination())) {
                        builder.finishMove(unfinished);
                    }
                    if (!builder.startMove(shard, destination)) {
                        return;
                    }
                    if (!unhealthySites.isEmpty()) {
                        throw new PlacementException(
                                ErrorCode.CONFLICT,
                                "a move needs four other healthy replicas, but shard=%d has none in sites=%s"
                                        .formatted(shard, unhealthySites));
                    }
                    int source = builder.getBase().topology().getNode(shard, NodeIds.getSite(destination));
                    if (health.isHealthyOn(source)) {
                        health.checkMajorityWithout(source, builder.getBase());
                    }
                }));
    }

    /** Thread-safe. */
    public RecoveryAgent getRecovery() {
        return recovery;
    }

    /** Receives committed settings from any shard, in any order. */
    public void onSettings(Settings settings) {
        if (settings.version() > settingsVersion) {
            settingsVersion = settings.version();
            adoptMap(control.selectNewestMap(settings));
        }
    }

    /** Handles a frame from the agent of {@code sourceNode}. */
    public void onFrame(int sourceNode, byte[] frame) {
        failures.recordFrame(sourceNode);
        AgentFrame message = decodeFrame(frame);
        switch (message.getKindCase()) {
            case GOSSIP -> onGossip(sourceNode, message.getGossip());
            case NEWER_MAP -> onMap(sourceNode, ClusterMapCodec.decodeBytes(message.getNewerMap()));
            case FOOTPRINT_QUERY -> sendFootprint(sourceNode, message.getFootprintQuery());
            case FOOTPRINT_REPLY -> {
                FootprintReply reply = message.getFootprintReply();
                rereplication.onFootprint(
                        map,
                        reply.getShard(),
                        new Footprint(reply.getHeapBytes(), reply.getDiskBytes()),
                        this::adoptMap);
            }
            case KIND_NOT_SET -> {}
        }
    }

    private static AgentFrame decodeFrame(byte[] frame) {
        try {
            return AgentFrame.parseFrom(frame);
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException("invalid placement frame: " + exception.getMessage());
        }
    }

    private void onGossip(int sourceNode, Gossip gossip) {
        failures.recordReport(gossip.getHeardNodesList());
        var peerRevision = new MapRevision(gossip.getMapVersion(), gossip.getMapChecksum());
        if (revision.isNewerThan(peerRevision)) {
            sendMap(sourceNode);
        } else if (peerRevision.isNewerThan(revision)) {
            sendGossip(sourceNode);
        }
    }

    private void onMap(int sourceNode, ClusterMap peerMap) {
        adoptMap(peerMap);
        if (!map.nodes().contains(sourceNode)) {
            // It was removed while it was down, and would otherwise keep its replicas.
            environment.addNonMember(sourceNode, peerMap);
            sendMap(sourceNode);
        }
    }

    /** Gossips with one peer, and starts and advances the moves to this node. Call it every {@link #TICK_INTERVAL}. */
    public void onTick() {
        if (recovery.isRestarting()) {
            return;
        }
        failures.onTick(map.nodes());
        recovery.onTick(this::isHeard);
        List<Integer> peers =
                map.nodes().stream().filter(other -> other != node).toList();
        gossipIndex = (gossipIndex + 1) % peers.size();
        int peer = peers.get(gossipIndex);
        sendGossip(peer);
        if (map.version() > 0 && !isHeard(peer)) {
            // A node whose map has no current address of any peer cannot ask for a newer one.
            sendMap(peer);
        }
        moves.advanceMoves(map, this::adoptMap);
        rereplication.onTick(map);
        cleaner.onTick();
    }

    private boolean isHeard(int peer) {
        return failures.listHeardNodes(NodeIds.getSite(peer)).contains(peer);
    }

    private void sendGossip(int peer) {
        sendFrame(
                peer,
                AgentFrame.newBuilder()
                        .setGossip(Gossip.newBuilder()
                                .setMapVersion(revision.version())
                                .setMapChecksum(revision.checksum())
                                .addAllHeardNodes(failures.listHeardNodes(NodeIds.getSite(peer)))));
    }

    private void sendMap(int peer) {
        sendFrame(peer, AgentFrame.newBuilder().setNewerMap(ClusterMapCodec.encodeBytes(map)));
    }

    private void sendFootprint(int peer, int shard) {
        PlacementException.rethrowUnexpected(footprintReply, "a footprint query");
        footprintReply = meter.measureReplica(shard)
                .thenAccept(result -> result.ifPresent(footprint -> sendFrame(
                        peer,
                        AgentFrame.newBuilder()
                                .setFootprintReply(FootprintReply.newBuilder()
                                        .setShard(shard)
                                        .setHeapBytes(footprint.heapBytes())
                                        .setDiskBytes(footprint.diskBytes())))));
    }

    private void sendFrame(int peer, AgentFrame.Builder frame) {
        environment.sendFrame(peer, frame.build().toByteArray());
    }

    private void adoptMap(ClusterMap candidate) {
        if (recovery.isRestarting() || !MapRevision.of(candidate).isNewerThan(revision)) {
            return;
        }
        try {
            // Stored first: a restart with the previous map would discard the replicas that this one adds.
            file.writeMap(candidate);
            map = candidate.withWorkerCount(workerCount);
            revision = MapRevision.of(map);
            LOG.info(
                    "Applying cluster map version={}: moving shards={} drained={}",
                    candidate.version(),
                    candidate.moves().keySet(),
                    candidate.drainedNodes().contains(node));
            environment.onMapChanged(candidate);
            replicas.applyMap();
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
        }
    }
}
