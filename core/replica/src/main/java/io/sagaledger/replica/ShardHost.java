package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.ConsensusListener;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard worker: its replicas and the router for its clients. It owns no thread, clock, socket or file. One thread passes it
 * inputs and then calls {@link #flushOutput}.
 */
public final class ShardHost implements ConsensusListener {
    private static final MessageType[] MESSAGE_TYPES = MessageType.values();
    private static final long TICK_INTERVAL_NANOS = 20_000_000;
    private static final int TICKS_PER_TIMEOUT_SCAN = 50;

    /** Far above the time that a commit takes on a healthy network. */
    private static final long MAX_COMMIT_MILLIS = 1_000;

    private final HostContext context;
    private final ReplicaTable replicas;
    private final Router router;
    private final ApprovalScheduler approvals;

    private long nextTickNanos = Long.MIN_VALUE;
    private long tickCount;

    public ShardHost(HostConfig config, Topology topology, HostEnvironment environment) {
        context = new HostContext(config, topology, environment);
        replicas = new ReplicaTable(topology.sharding().getGroupCount());
        router = new Router(context, replicas);
        approvals = new ApprovalScheduler(context);
    }

    /** Starts a replica from the checkpoint in {@code store}. Precedes the consensus calls for {@code shard}. */
    public void addReplica(int shard, ShardStore store) {
        replicas.add(new Replica(context, shard, store, approvals));
    }

    /** Stops a replica. Its waiting calls fail over to other replicas. */
    public void removeReplica(int shard) {
        replicas.remove(shard);
    }

    public void setTopology(Topology topology) {
        for (int shard = 0; shard < topology.sharding().getGroupCount(); shard++) {
            if (isLocalShard(topology, shard) != isLocalShard(context.getTopology(), shard)) {
                replicas.setMoving(shard, true);
            }
        }
        context.setTopology(topology);
    }

    private boolean isLocalShard(Topology topology, int shard) {
        return topology.getNode(shard, context.getSite()) == context.getConfig().node();
    }

    /** Executes {@code request} wherever its shard is served, and calls {@code callback} exactly once. */
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        if (request instanceof Request.GetStatus) {
            collectSiteStatus(callback);
        } else if (request instanceof Request.GetAudit && !principal.isOperator()) {
            callback.accept(new Response.Problem(ErrorCode.FORBIDDEN, "Only the operator may audit."));
        } else if (request instanceof Request.GetAudit || request instanceof Request.GetAccounts) {
            new CutCoordinator(context, router, principal, request, callback).startCut();
        } else {
            routeRequest(principal, request, callback);
        }
    }

    private void routeRequest(Principal principal, Request request, Consumer<Response> callback) {
        int shard = context.getTopology().getShard(request);
        if (shard < 0 || shard >= context.getTopology().sharding().getGroupCount()) {
            callback.accept(new Response.Problem(
                    ErrorCode.TRANSFER_NOT_FOUND, "id names shard=%d, which does not exist.".formatted(shard)));
        } else {
            router.callShard(
                    shard,
                    new Call.Execute(principal, request),
                    reply -> callback.accept(((Reply.Executed) reply).response()));
        }
    }

    private void collectSiteStatus(Consumer<Response> callback) {
        Topology topology = context.getTopology();
        Set<Integer> shards = new TreeSet<>(
                IntStream.range(0, topology.sharding().shardCount()).boxed().toList());
        BiConsumer<Integer, Consumer<Reply>> sender = (shard, onReply) ->
                router.callNode(topology.getNode(shard, context.getSite()), shard, new Call.GetStatus(), onReply);
        ReplyCollector.collectReplies(
                shards, sender, replies -> callback.accept(new Response.SiteStatus(extractStatuses(replies))));
    }

    /** Passes the statuses of the reachable replicas of {@code shard}, in all sites, to {@code callback}. */
    public void collectReplicaStatuses(int shard, Consumer<List<ShardStatus>> callback) {
        Set<Integer> nodes = new TreeSet<>(
                IntStream.of(context.getTopology().members()[shard]).boxed().toList());
        ReplyCollector.collectReplies(
                nodes,
                (node, onReply) -> router.callNode(node, shard, new Call.GetStatus(), onReply),
                replies -> callback.accept(extractStatuses(replies)));
    }

    private static List<ShardStatus> extractStatuses(Map<Integer, Reply> replies) {
        List<ShardStatus> statuses = new ArrayList<>();
        for (Reply reply : replies.values()) {
            if (reply instanceof Reply.Executed(Response.SiteStatus status)) {
                statuses.addAll(status.shards());
            }
        }
        return statuses;
    }

    /** Processes a frame that a worker of {@code fromNode} passed to {@link HostEnvironment#sendFrame}. */
    public void onFrame(int fromNode, byte[] frame) {
        context.readClock();
        ByteReader reader = new ByteReader(frame);
        int worker = reader.readVarInt();
        if (worker >= context.getTopology().workerCount()) {
            throw new MalformedDataException("frame names worker=%d, but workerCount=%d"
                    .formatted(worker, context.getTopology().workerCount()));
        }
        PeerLink link = context.getLink(fromNode, worker);
        if (!link.acceptFrame(reader.readLong(), reader.readVarLong())) {
            return;
        }
        while (reader.hasRemaining()) {
            int length = reader.readInt();
            ByteReader message = new ByteReader(frame, reader.skipBytes(length), length);
            dispatchMessage(link, message.readEnum(MESSAGE_TYPES), message.readVarInt(), message);
        }
    }

    private void dispatchMessage(PeerLink link, MessageType type, int shard, ByteReader message) {
        switch (type) {
            case PING -> link.onPing();
            case PONG -> link.onPong(message.readVarLong());
            case CALL -> router.onCall(link, shard, message);
            case REPLY -> router.onReply(link, message);
            default -> {
                Replica replica = replicas.findReplica(shard);
                if (replica != null) {
                    replica.onMessage(link, type, message);
                }
            }
        }
    }

    /** Runs due timers, proposes entries and sends frames. Returns the monotonic time at which to call again without input. */
    public long flushOutput() {
        if (context.readClock() >= nextTickNanos) {
            nextTickNanos = context.getNowNanos() + TICK_INTERVAL_NANOS;
            onTick();
        }
        long deadlineNanos = Math.min(nextTickNanos, approvals.flushCalls());
        for (Replica replica : replicas.getAll()) {
            deadlineNanos = Math.min(deadlineNanos, replica.flushOutput());
        }
        context.sendFrames();
        return deadlineNanos;
    }

    private void onTick() {
        tickCount++;
        context.getInstallations().onTick(context.getNowNanos());
        context.tickLinks();
        for (Replica replica : replicas.getAll()) {
            replica.onTick();
            if ((tickCount + replica.getShard()) % TICKS_PER_TIMEOUT_SCAN == 0) {
                replica.expireCalls();
            }
        }
        Checkpointer.writeNextCheckpoint(replicas.getAll());
        router.onTick();
    }

    /** Returns how long, at least, the oldest entry that a serving replica applied since the previous call had been committed. */
    public long takeApplyLagNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.max(0, context.takeMaxEntryAgeMillis() - MAX_COMMIT_MILLIS));
    }

    public List<ShardStatus> getReplicaStatuses() {
        context.readClock();
        return replicas.getAll().stream().map(Replica::getStatus).toList();
    }

    public @Nullable BackupSource findBackupSource(int shard) {
        Replica replica = replicas.findReplica(shard);
        return replica == null ? null : replica.getBackupSource();
    }

    public long getAppliedIndex(int shard) {
        return getState(shard).getPosition().index();
    }

    public long getStateHash(int shard) {
        return getState(shard).computeHash();
    }

    private ShardState getState(int shard) {
        return Objects.requireNonNull(replicas.findReplica(shard), () -> "no replica of shard=" + shard)
                .getState();
    }

    @Override
    public void onCommitted(int group, LogEntry entry) {
        replicas.runIfPresent(group, replica -> replica.onCommitted(entry));
    }

    @Override
    public void onStatusChanged(int group, GroupStatus status) {
        if (status.hasQuorum() && isLocalShard(context.getTopology(), group)) {
            replicas.setMoving(group, false);
        }
        replicas.runIfPresent(group, replica -> replica.onStatusChanged(status));
    }

    @Override
    public void onReadBarrier(int group, long token) {
        replicas.runIfPresent(group, replica -> replica.onReadBarrier(token));
    }

    @Override
    public void onSnapshotNeeded(int group, int sourceNode) {
        replicas.runIfPresent(group, replica -> replica.onSnapshotNeeded(sourceNode));
    }

    @Override
    public void onClusterTime(long offsetMillis) {
        context.setClusterTimeOffsetMillis(offsetMillis);
    }
}
