package io.sagaledger.replica.host;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.ConsensusListener;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.TickRotation;
import io.sagaledger.replica.AdmissionStatus;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.admission.SurgeDetector;
import io.sagaledger.replica.channel.ChannelExchange;
import io.sagaledger.replica.checkpoint.Checkpointer;
import io.sagaledger.replica.checkpoint.InstallationPacer;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.cut.CutAdvancer;
import io.sagaledger.replica.cut.CutCoordinator;
import io.sagaledger.replica.cut.EqualQueryQueue;
import io.sagaledger.replica.cut.SnapshotQueryQueue;
import io.sagaledger.replica.endpoint.EndpointScheduler;
import io.sagaledger.replica.log.EntryDecoder;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WriteLookup;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.CallServer;
import io.sagaledger.replica.routing.CallbackClient;
import io.sagaledger.replica.routing.ClientSink;
import io.sagaledger.replica.routing.LookupClient;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyCollector;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.routing.ResolutionClient;
import io.sagaledger.replica.routing.Router;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.WorkerCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard worker: its replicas and the router for its clients. It owns no thread, clock, socket or file. One thread passes it
 * inputs and then calls {@link #flushOutput}.
 */
public final class ShardHost implements ConsensusListener {

    private static final long TICK_INTERVAL_NANOS = 20_000_000;
    private static final int TICKS_PER_TIMEOUT_SCAN = 50;
    private static final int TICKS_PER_DELAY_SAMPLE = 10;

    private final HostContext context;
    private final ReplicaTable replicas;
    private final ReplyDispatcher replies;
    private final Router router;
    private final CallServer callServer;
    private final CallbackClient callbackClient;
    private final LookupClient lookupClient;
    private final ResolutionClient resolutionClient;
    private final RequestRow forwardedRow = new RequestRow();
    private final EntryDecoder decoder;
    private final ChannelExchange channels;
    private final TickRotation ticks;
    private final EndpointScheduler endpoints;
    private final SurgeDetector surges = new SurgeDetector();
    private final InstallationPacer installations = new InstallationPacer();
    private final SnapshotQueryQueue snapshotQueries = new SnapshotQueryQueue(this::startCut);

    private final EqualQueryQueue equalQueries = new EqualQueryQueue(this::startCut);
    private long nextTickNanos = Long.MIN_VALUE;
    private long tickCount;

    /** The one that started the latest checkpoint. */
    private @Nullable Checkpointer checkpointer;

    public ShardHost(HostConfig config, Topology topology, MachineProtocol protocol, HostEnvironment environment) {
        context = new HostContext(config, topology, protocol, environment);
        replies = new ReplyDispatcher(protocol);
        replicas = new ReplicaTable(context, replies);
        decoder = new EntryDecoder(protocol);
        channels = new ChannelExchange(context);
        router = new Router(context, replicas, replies);
        callServer = new CallServer(protocol, replicas, replies);
        callbackClient = new CallbackClient(protocol, router);
        lookupClient = new LookupClient(protocol.getWriteLookup(), topology.sharding(), router);
        resolutionClient = new ResolutionClient(context, router, callbackClient, lookupClient);
        ticks = new TickRotation(TICK_INTERVAL_NANOS, context.getNowNanos());
        endpoints = new EndpointScheduler(context);
    }

    /** Starts a replica from the checkpoint in {@code store}. Precedes the consensus calls for {@code shard}. */
    public void addReplica(int shard, ShardStore store) {
        replicas.add(new ShardReplica(
                context, shard, store, router, replies, endpoints, installations, surges, decoder, channels));
        context.setReplicaCount(replicas.getAll().size());
    }

    /** Stops a replica. Its waiting calls fail over to other replicas. */
    public void removeReplica(int shard) {
        replicas.remove(shard);
        channels.removeReplica(shard);
        context.setReplicaCount(replicas.getAll().size());
    }

    /** Raises the least time between two entries of a shard to {@code intervalNanos}, which follows the node's load. */
    public void setBatchingIntervalNanos(long intervalNanos) {
        context.setBatchingIntervalNanos(intervalNanos);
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
    public void submitRequest(Principal principal, MachineRequest request, Consumer<MachineResponse> callback) {
        submitRequest(principal, request, RequestSource.SINGLE_REQUEST, callback);
    }

    public void submitRequest(
            Principal principal, MachineRequest request, RequestSource source, Consumer<MachineResponse> callback) {
        switch (request) {
            case CutRequest query when query.capturesSnapshot() -> snapshotQueries.addQuery(principal, query, callback);
            case CutRequest query -> equalQueries.addQuery(principal, query, callback);
            default -> routeRequest(principal, request, source, callback);
        }
    }

    private void startCut(Principal principal, CutRequest query, Consumer<MachineResponse> callback) {
        new CutCoordinator(context, router, principal, query, callback).startCut();
    }

    private void routeRequest(
            Principal principal, MachineRequest request, RequestSource source, Consumer<MachineResponse> callback) {
        int shard = request.getShard(context.getTopology().sharding());
        if (hasShard(shard)) {
            callbackClient.submitRequest(principal, request, shard, source, callback);
        } else {
            callback.accept(createShardNotFound(shard));
        }
    }

    /** Returns the number under which {@link #submitRow} knows {@code client}. */
    public int addClient(ClientSink client) {
        return router.addClient(client);
    }

    /** Like {@link #submitRequest}, for a request whose response goes to {@code requestId} of {@code client}. A write first gets its {@link WriteLookup}. */
    public void submitRow(RequestRow request, int client, long requestId) {
        if (context.getProtocol().getWriteLookup().needsResolution(request)) {
            resolutionClient.routeRequest(request, client, requestId);
        } else if (hasShard(request.getShard())) {
            lookupClient.routeRequest(request, client, requestId);
        } else {
            router.getClient(client)
                    .sendResponse(
                            requestId,
                            request.decodeRequest(context.getProtocol().getRequestFormat()),
                            createShardNotFound(request.getShard()));
        }
    }

    private boolean hasShard(int shard) {
        return shard >= 0 && shard < context.getTopology().sharding().getGroupCount();
    }

    private MachineResponse createShardNotFound(int shard) {
        return context.getProtocol()
                .createProblem(new Refusal(
                        Refusal.Kind.SHARD_NOT_FOUND, "id names shard=%d, which does not exist.".formatted(shard)));
    }

    /** Passes the statuses of this site's reachable replicas, except the control shard's, to {@code callback}. Needs no quorum. */
    public void collectSiteStatuses(Consumer<List<ShardStatus>> callback) {
        Topology topology = context.getTopology();
        Set<Integer> shards = new TreeSet<>(
                IntStream.range(0, topology.sharding().shardCount()).boxed().toList());
        BiConsumer<Integer, Consumer<Reply>> sender = (shard, onReply) ->
                router.callNode(topology.getNode(shard, context.getSite()), shard, new Call.GetStatus(), onReply);
        ReplyCollector.collectReplies(shards, sender, replies -> callback.accept(extractStatuses(replies)));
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
            if (reply instanceof Reply.Status(ShardStatus status)) {
                statuses.add(status);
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
            int end = reader.getPosition() + length;
            MessageType type = MessageType.readFrom(reader);
            int shard = reader.readVarInt();
            switch (type) {
                case REQUEST_ROW -> callServer.onRequestRow(link, reader);
                case RESPONSE_ROW -> router.onResponseRow(link, reader);
                case FORWARD -> onForwardedWrite(link, shard, reader);
                default -> {
                    int bodyLength = end - reader.getPosition();
                    dispatchMessage(link, type, shard, new ByteReader(frame, reader.skipBytes(bodyLength), bodyLength));
                }
            }
            reader.skipBytes(end - reader.getPosition());
        }
    }

    private void onForwardedWrite(PeerLink link, int shard, ByteReader message) {
        long requestId = message.readLong();
        long epoch = message.readVarLong();
        forwardedRow.readFrom(message);
        ShardReplica replica = replicas.findReplica(shard);
        if (replica != null) {
            replica.admitWrite(link.getNode(), requestId, epoch, forwardedRow);
        }
    }

    private void dispatchMessage(PeerLink link, MessageType type, int shard, ByteReader message) {
        if (type == MessageType.PROPOSE_CUT && shard == MessageType.ALL_SHARDS) {
            context.getCutClock().advanceTo(message.readVarLong());
            return;
        }
        switch (type) {
            case PING -> link.onPing(replicas.getCondition());
            case PONG -> link.onPong(message.readVarLong(), message.readVarLong(), WorkerCondition.readFrom(message));
            case CALL -> callServer.onCall(link, shard, message);
            case REPLY -> router.onReply(link, message);
            case CHANNEL_ROWS -> channels.onRows(link, message);
            default -> {
                ShardReplica replica = replicas.findReplica(shard);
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
        replicas.getReads().flushReads();
        long deadlineNanos = Math.min(nextTickNanos, endpoints.flushCalls());
        for (ShardReplica replica : replicas.getAll()) {
            deadlineNanos = Math.min(deadlineNanos, replica.flushOutput());
        }
        // A response above can have started a read of a replica that was flushed before.
        for (ShardReplica replica : replicas.getAll()) {
            deadlineNanos = replica.hasLocalReads() ? context.getNowNanos() : deadlineNanos;
        }
        deadlineNanos = replicas.getReads().getWaitingCount() > 0 ? context.getNowNanos() : deadlineNanos;
        channels.flushRows();
        context.sendFrames();
        return deadlineNanos;
    }

    private void onTick() {
        tickCount++;
        installations.onTick(context.getNowNanos());
        context.tickLinks();
        List<ShardReplica> all = replicas.getAll();
        List<ShardReplica> due = ticks.selectDueReplicas(all, context.getNowNanos());
        due.forEach(ShardReplica::onTick);
        for (int index = (int) (tickCount % TICKS_PER_TIMEOUT_SCAN);
                index < all.size();
                index += TICKS_PER_TIMEOUT_SCAN) {
            all.get(index).expireCalls();
        }
        if (checkpointer == null || !checkpointer.isWriting()) {
            checkpointer = Checkpointer.writeNextCheckpoint(
                    due.stream().map(ShardReplica::getCheckpointer).toList());
        }
        router.onTick();
        if (tickCount % TICKS_PER_DELAY_SAMPLE == 0) {
            context.setCommitDelayNanos(replicas.getAdmissionStatus().delayNanos());
        }
    }

    public AdmissionStatus getAdmissionStatus() {
        return replicas.getAdmissionStatus();
    }

    public List<ShardStatus> getReplicaStatuses() {
        context.readClock();
        return replicas.getAll().stream().map(ShardReplica::getStatus).toList();
    }

    /** See {@link CutAdvancer}. */
    public void advanceCut(Consumer<Boolean> callback) {
        new CutAdvancer(router, context.getTopology().sharding()).advanceCut(callback);
    }

    public @Nullable BackupSource findBackupSource(int shard) {
        ShardReplica replica = replicas.findReplica(shard);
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
        replicas.setStatus(group, status);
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
