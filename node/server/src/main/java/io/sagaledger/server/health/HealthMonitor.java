package io.sagaledger.server.health;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.ShardStatus;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.replica.ShardHost;
import io.sagaledger.server.admission.RequestDispatcher;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.placement.Membership;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.transport.PeerTransport;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Samples the state of the consensus and worker threads, so that probes and metrics never wait for those threads. */
public final class HealthMonitor {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final NodeConfig config;
    private final NodeThreads threads;
    private final PeerTransport transport;
    private final RequestDispatcher requests;
    private final Membership membership;
    private final Poller<List<Integer>> blockedShards = new Poller<>(List.of(), this::queryBlockedShards);
    private final Poller<ClusterView> clusterView =
            new Poller<>(new ClusterView(false, List.of()), this::queryClusterView);
    private final Poller<List<ShardStatus>> replicas = new Poller<>(List.of(), this::queryReplicas);
    private final Poller<Boolean> allShardsReachable = new Poller<>(false, this::probeShards);
    private final Poller<Boolean> settingsCurrent = new Poller<>(false, this::refreshSettings);
    private final Readiness readiness = new Readiness(System.nanoTime());

    /** Whether a reachable replica in this site does not serve yet. */
    private volatile boolean siteCatchingUp;

    public HealthMonitor(
            NodeConfig config,
            NodeThreads threads,
            PeerTransport transport,
            RequestDispatcher requests,
            Membership membership) {
        this.config = config;
        this.threads = threads;
        this.transport = transport;
        this.requests = requests;
        this.membership = membership;
    }

    public void pollHealth() {
        List.of(clusterView, replicas, allShardsReachable, settingsCurrent, blockedShards)
                .forEach(Poller::refreshResult);
        if (siteCatchingUp) {
            readiness.recordSiteCatchUp(System.nanoTime());
        }
        readiness.recordSample(getClusterView().hasQuorum(), servesAllShards(), System.nanoTime());
        // An owner takes channel messages from the replicas in its own site, so one that is behind would delay it.
        if (siteCatchingUp || !isReady()) {
            threads.consensus.postTask(ConsensusNode::deferLeadershipRequests);
        }
    }

    public ClusterView getClusterView() {
        return clusterView.getLatestResult();
    }

    public List<ShardStatus> getReplicaStatuses() {
        return replicas.getLatestResult();
    }

    /** Returns the local shards whose recovery waits for absent sites or for the operator. */
    List<Integer> getBlockedShards() {
        return blockedShards.getLatestResult();
    }

    public boolean isReady() {
        return membership.isInService() && readiness.isReady(System.nanoTime());
    }

    /** Returns whether all local replicas serve, and every other shard is served in this site or another. */
    private boolean servesAllShards() {
        return getReplicaStatuses().stream().allMatch(status -> isServing(status) || isMoving(status.shard()))
                && allShardsReachable.getLatestResult()
                && settingsCurrent.getLatestResult();
    }

    /** Other replicas serve a shard while it moves, so it does not count against this node's health. */
    private boolean isMoving(int shard) {
        ClusterMap map = membership.getMap();
        return map.isMovingTo(shard, config.self().node())
                || !map.hasReplica(shard, config.self().node());
    }

    private CompletableFuture<List<Integer>> queryBlockedShards() {
        return threads.consensus.postQuery(ConsensusNode::listBlockedRecoveries);
    }

    private static boolean isServing(ShardStatus status) {
        return status.serving() && status.ownerSite() != NodeIds.NONE;
    }

    private CompletableFuture<ClusterView> queryClusterView() {
        List<ClusterView.Node> nodes = membership.getMap().nodes().stream()
                .map(node -> new ClusterView.Node(node, node == config.self().node() || transport.isConnected(node)))
                .toList();
        return threads.consensus.postQuery(consensus -> new ClusterView(
                consensus.getMetrics().stream()
                        .allMatch(group -> group.status().hasQuorum() || isMoving(group.group())),
                nodes));
    }

    private CompletableFuture<List<ShardStatus>> queryReplicas() {
        return collectResults(threads.workers.stream().map(worker -> worker.postQuery(ShardHost::getReplicaStatuses)))
                .thenApply(lists -> lists.flatMap(List::stream).toList());
    }

    /** Reads the control shard's settings, which a node without replicas would otherwise never learn. */
    private CompletableFuture<Boolean> refreshSettings() {
        // One confirmed read after each outage keeps a restarted node from rejecting recent tokens once it is ready.
        boolean confirmed = !settingsCurrent.getLatestResult();
        return requests.executeRequest(new Request.GetSettings(confirmed)).thenApply(response -> {
            if (response instanceof Response.CurrentSettings(Settings settings)) {
                requests.updateSettings(settings);
            }
            return isAnswered(response);
        });
    }

    private CompletableFuture<Boolean> probeShards() {
        return requests.executeRequest(new Request.GetStatus())
                .thenCompose(response -> response instanceof Response.SiteStatus(List<ShardStatus> statuses)
                        ? probeOtherSites(statuses)
                        : CompletableFuture.completedFuture(isAnswered(response)));
    }

    /** Sends an empty confirmed read to each shard that this site does not serve. */
    private CompletableFuture<Boolean> probeOtherSites(List<ShardStatus> siteStatuses) {
        siteCatchingUp = !siteStatuses.stream().allMatch(ShardStatus::serving);
        BitSet unservedShards = new BitSet();
        unservedShards.set(0, config.cluster().shardCount());
        siteStatuses.stream().filter(HealthMonitor::isServing).forEach(status -> unservedShards.clear(status.shard()));
        return collectResults(unservedShards.stream()
                        .mapToObj(shard -> requests.executeRequest(Request.ListEvents.createEndQuery(shard))))
                .thenApply(responses -> responses.allMatch(HealthMonitor::isAnswered));
    }

    /** Counts overload as an answer: a load balancer that removed busy nodes would overload the remaining ones. */
    private static boolean isAnswered(Response response) {
        return !(response instanceof Response.Problem problem) || problem.code() == ErrorCode.OVERLOADED;
    }

    private static <T> CompletableFuture<Stream<T>> collectResults(Stream<CompletableFuture<T>> queries) {
        List<CompletableFuture<T>> started = queries.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> started.stream().map(CompletableFuture::join));
    }
}
