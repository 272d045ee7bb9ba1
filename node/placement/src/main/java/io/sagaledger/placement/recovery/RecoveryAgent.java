package io.sagaledger.placement.recovery;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.consensus.ReplicaInventory;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.PlacementEnvironment;
import io.sagaledger.placement.wire.DataDisposal;
import io.sagaledger.placement.wire.InventoryQuery;
import io.sagaledger.placement.wire.RecoveryAnnouncement;
import io.sagaledger.placement.wire.RecoveryFrame;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides to which forced recovery one node belongs. It runs on the placement agent's thread.
 *
 * <p>The recovery id is constant while the node runs, and changes only by a restart, in two ways. A participant of a plan keeps its data. Any other node
 * joins once that recovery is established, and only without its data. So no term, incarnation or map that the participants have not seen can reach them.
 */
public final class RecoveryAgent {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryAgent.class);
    private static final int ANNOUNCEMENT_INTERVAL_TICKS = 5;

    private final int node;
    private final RecoveryFile file;
    private final PlacementEnvironment environment;
    private final Supplier<ClusterMap> currentMap;
    private final RecoveryCoordinator coordinator;

    /** While the recovery is pending, the shards that are known to have committed its generation. */
    private final Set<Integer> startedShards = new TreeSet<>();

    private final Set<Long> reportedUnrelatedIds = new HashSet<>();

    private volatile RecoveryState state;
    private @Nullable Reservation reservation;
    private boolean mayHaveEntryOfGeneration = true;
    private boolean restarting;
    private long tickCount;

    public RecoveryAgent(
            int node,
            long bootNonce,
            RecoveryState state,
            RecoveryFile file,
            PlacementEnvironment environment,
            Supplier<ClusterMap> currentMap) {
        this.node = node;
        this.state = state;
        this.file = file;
        this.environment = environment;
        this.currentMap = currentMap;
        coordinator = new RecoveryCoordinator(node, bootNonce, environment, this::sendFrame);
    }

    /** Thread-safe. */
    public RecoveryIdentity getIdentity() {
        return state.identity();
    }

    /** Returns whether the node is about to restart, so that its replicas must not change any more. */
    public boolean isRestarting() {
        return restarting;
    }

    /** Call after {@code consensus} has replayed its WAL, and before it starts. */
    public void configureConsensus(ConsensusNode consensus) throws IOException {
        if (!getIdentity().continuesRecovery(consensus.getReplayedRecoveryId())) {
            throw new IOException(
                    "the WAL belongs to recovery_id=%016x, but files=%s are missing, damaged or older. Restore them, or start the node with an empty data directory"
                            .formatted(consensus.getReplayedRecoveryId(), RecoveryFile.FILE_NAMES));
        }
        consensus.setPlannedRecovery(state.toPlannedRecovery());
    }

    /**
     * Plans a recovery with all nodes that answer, and starts it unless {@code dryRun}. The result is empty if no shard is blocked. If it fails with
     * {@code PlacementException}, nothing has changed.
     */
    public CompletableFuture<Optional<RecoveryPlan>> forceRecovery(boolean dryRun) {
        return coordinator.startAttempt(dryRun, restarting);
    }

    /** {@code isHeard} tells whether a peer has recently sent a frame under this node's recovery id. */
    public void onTick(IntPredicate isHeard) {
        coordinator.onTick(currentMap.get().nodes());
        boolean pending = !getIdentity().isEstablished();
        if (pending) {
            readInventory(this::recordProgress);
        }
        if (tickCount++ % ANNOUNCEMENT_INTERVAL_TICKS == 0) {
            announceState(peer -> pending || !isHeard.test(peer));
        }
    }

    /** Handles a frame from the agent of {@code sourceNode}, which may have another recovery id. */
    public void onFrame(int sourceNode, byte[] frame) {
        try {
            handleFrame(sourceNode, RecoveryFrame.parseFrom(frame));
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException("invalid recovery frame: " + exception.getMessage());
        }
    }

    private void handleFrame(int sourceNode, RecoveryFrame frame) {
        if (restarting) {
            return;
        }
        switch (frame.getKindCase()) {
            case QUERY -> onQuery(sourceNode, frame.getQuery());
            case REPLY -> coordinator.onReply(sourceNode, frame.getReply());
            case REFUSED_ATTEMPT_ID -> coordinator.onRefusal(frame.getRefusedAttemptId());
            case ANNOUNCEMENT -> onAnnouncement(sourceNode, frame.getAnnouncement());
            case KIND_NOT_SET -> {}
        }
    }

    private void onQuery(int sourceNode, InventoryQuery query) {
        long attemptId = query.getAttemptId();
        long nowNanos = environment.getNanoTime();
        if (!query.getDryRun() && (reservation == null || reservation.attemptId != attemptId)) {
            if (reservation != null && reservation.excludesCoordinator(sourceNode, nowNanos)) {
                sendFrame(
                        sourceNode,
                        RecoveryFrame.newBuilder()
                                .setRefusedAttemptId(attemptId)
                                .build());
                return;
            }
            reservation = new Reservation(attemptId, sourceNode, nowNanos);
        }
        readInventory(inventory -> {
            if (reservation != null && reservation.attemptId == attemptId) {
                reservation.recordReply(inventory, nowNanos);
            }
            sendFrame(
                    sourceNode,
                    RecoveryFrame.newBuilder()
                            .setReply(inventory.toMessage(attemptId))
                            .build());
        });
    }

    private void onAnnouncement(int sourceNode, RecoveryAnnouncement announcement) {
        RecoveryState announced = RecoveryState.fromMessage(announcement.getState());
        RecoveryIdentity peer = announced.identity();
        RecoveryIdentity local = getIdentity();
        if (!local.isEstablished() && peer.baseId() == local.id()) {
            establishRecovery();
        } else if (!local.isEstablished() && peer.id() == local.id()) {
            recordStartedShards(announcement.getStartedShardsList());
        }
        if (reservation != null
                && announced.participants().contains(node)
                && reservation.coversPlan(announced, environment.getNanoTime())) {
            joinAsParticipant(announced, reservation);
        } else if (isReplacedBy(peer)) {
            joinWithoutData(announced);
        } else if (!peer.equals(local)) {
            reportIfUnrelated(sourceNode, peer);
            if (local.isEstablished() && !announcement.getIsReply()) {
                if (!currentMap.get().nodes().contains(sourceNode)) {
                    // The recovery can have lost the sender's registration.
                    environment.addNonMember(sourceNode, announced.map());
                }
                sendFrame(sourceNode, createAnnouncement(true));
            }
        }
    }

    /** A pending recovery that has written nothing here also gives way to one that replaced its base without learning of it. */
    private boolean isReplacedBy(RecoveryIdentity peer) {
        RecoveryIdentity local = getIdentity();
        return peer.isEstablished()
                && !local.continuesRecovery(peer.id())
                && (peer.continuesRecovery(local.id())
                        || (!mayHaveEntryOfGeneration && peer.continuesRecovery(local.baseId())));
    }

    private void reportIfUnrelated(int sourceNode, RecoveryIdentity peer) {
        RecoveryIdentity local = getIdentity();
        if (!local.continuesRecovery(peer.id())
                && !peer.continuesRecovery(local.id())
                && reportedUnrelatedIds.add(peer.id())) {
            LOG.error(
                    "node={} has recovery_id={}, which is unrelated to this node's recovery_id={}. The two do not replicate to each other; see 'Nodes that return' in docs/recovery.md",
                    NodeIds.format(sourceNode),
                    peer.formatId(),
                    local.formatId());
        }
    }

    private void recordProgress(Inventory inventory) {
        if (restarting || getIdentity().isEstablished()) {
            return;
        }
        long generation = getIdentity().generation();
        mayHaveEntryOfGeneration =
                inventory.replicas().stream().anyMatch(replica -> replica.last().term() >= generation);
        recordStartedShards(inventory.replicas().stream()
                .filter(replica -> replica.generation() >= generation)
                .map(ReplicaInventory::group)
                .toList());
    }

    private void recordStartedShards(List<Integer> shards) {
        if (!startedShards.addAll(shards)) {
            return;
        }
        // At once, so that the recovery is known as established when the first client's write commits.
        tickCount = 0;
        if (startedShards.size() == currentMap.get().topology().sharding().getGroupCount()) {
            establishRecovery();
        }
    }

    private void establishRecovery() {
        var established = new RecoveryState(getIdentity().toEstablished(), Set.of(), state.map());
        if (tryStoreState(established, DataDisposal.DATA_DISPOSAL_KEEP)) {
            state = established;
            mayHaveEntryOfGeneration = true;
            LOG.info(
                    "Every shard has started the generation of recovery_id={}. Nodes that were not in it now join without their data",
                    getIdentity().formatId());
            announceState(_ -> true);
        }
    }

    private void joinAsParticipant(RecoveryState plan, Reservation consent) {
        stopReplicas(inventory -> {
            if (!consent.isPlanCurrent(plan, inventory)) {
                LOG.warn(
                        "Declining recovery_id={}, because this node's replicas have changed since the plan. Repeat force-recovery",
                        plan.identity().formatId());
                environment.restartNode();
            } else if (tryStoreState(plan, DataDisposal.DATA_DISPOSAL_KEEP)) {
                LOG.warn(
                        "The operator forces a recovery. Restarting with recovery_id={} generation={} participants={}",
                        plan.identity().formatId(),
                        plan.identity().generation(),
                        plan.participants().stream().map(NodeIds::format).toList());
                environment.restartNode();
            }
        });
    }

    private void joinWithoutData(RecoveryState established) {
        stopReplicas(inventory -> {
            RecoveryIdentity identity = established.identity();
            if (!tryStoreState(
                    established,
                    inventory.isEmpty() ? DataDisposal.DATA_DISPOSAL_DELETE : DataDisposal.DATA_DISPOSAL_SET_ASIDE)) {
                return;
            }
            if (inventory.isEmpty()) {
                LOG.info("Restarting this empty node with the cluster's recovery_id={}", identity.formatId());
            } else {
                LOG.error(
                        "The cluster continues from recovery_id={}, which was forced without this node's data. That data may hold writes that the cluster lost. "
                                + "The node restarts and is rebuilt from its peers, and its data is kept in directories=set-aside-*-{}-*",
                        identity.formatId(),
                        identity.generation());
            }
            environment.restartNode();
        });
    }

    private void stopReplicas(Consumer<Inventory> onStopped) {
        restarting = true;
        coordinator.cancelAttempt();
        environment.postToConsensus(ConsensusNode::ignoreFrames);
        readInventory(onStopped);
    }

    private boolean tryStoreState(RecoveryState changed, DataDisposal disposal) {
        try {
            file.storeState(changed, disposal);
            return true;
        } catch (IOException exception) {
            environment.onStorageFailed(exception);
            return false;
        }
    }

    private void readInventory(Consumer<Inventory> callback) {
        environment.postToConsensus(consensus -> {
            List<ReplicaInventory> replicas = consensus.listInventories();
            List<Integer> activePeers = List.copyOf(consensus.listActivePeers(RecoveryAttempt.MIN_SILENCE_NANOS));
            long wallMillis = consensus.getWallMillis();
            environment.postToAgent(() -> callback.accept(
                    new Inventory(node, getIdentity(), currentMap.get(), replicas, activePeers, wallMillis)));
        });
    }

    private void announceState(IntPredicate isReceiver) {
        currentMap.get().nodes().stream()
                .filter(peer -> peer != node && isReceiver.test(peer))
                .forEach(peer -> sendFrame(peer, createAnnouncement(false)));
    }

    private RecoveryFrame createAnnouncement(boolean isReply) {
        return RecoveryFrame.newBuilder()
                .setAnnouncement(RecoveryAnnouncement.newBuilder()
                        .setState(new RecoveryState(getIdentity(), state.participants(), currentMap.get()).toMessage())
                        .addAllStartedShards(startedShards)
                        .setIsReply(isReply))
                .build();
    }

    private void sendFrame(int destination, RecoveryFrame frame) {
        if (destination == node) {
            environment.postToAgent(() -> handleFrame(node, frame));
        } else {
            environment.sendRecoveryFrame(destination, frame.toByteArray());
        }
    }
}
