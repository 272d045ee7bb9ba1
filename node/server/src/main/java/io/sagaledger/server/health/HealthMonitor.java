package io.sagaledger.server.health;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LocalDelay;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.dispatch.RequestDispatcher;
import io.sagaledger.server.placement.Membership;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.upgrade.NodeDescriptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the state of the consensus and worker threads, so that probes and metrics never wait for those threads. */
public final class HealthMonitor {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final NodeConfig config;
    private final NodeThreads threads;
    private final NodeDescriptions descriptions;
    private final RequestDispatcher requests;
    private final Membership membership;
    private final Watchdog watchdog;
    private final @Nullable TlsReloader tls;
    private final Poller<Health> replicaHealth = new Poller<>(Health.ISOLATED, this::queryReplicaHealth);
    private final Poller<ClusterView> clusterView =
            new Poller<>(new ClusterView(false, List.of()), this::queryClusterView);
    private final Poller<List<ShardStatus>> replicas = new Poller<>(List.of(), this::queryReplicas);
    private final Poller<Boolean> anyGroupHasQuorum = new Poller<>(false, this::queryAnyGroupQuorum);
    private final Poller<Boolean> settingsCurrent = new Poller<>(false, this::refreshSettings);
    private final Poller<LocalDelay> localDelay = new Poller<>(LocalDelay.NONE, this::queryLocalDelay);
    private final Readiness readiness = new Readiness(System.nanoTime());

    private final Readiness catchUp = new Readiness(System.nanoTime());
    private final StartupGate startup = new StartupGate();
    private final long startMillis = System.currentTimeMillis();
    private final ShardProber shards;
    private boolean hadCurrentSettings;

    /** The shards that the cluster map assigned to this node at the latest sample of {@link #catchUp}. */
    private volatile List<Integer> sampledShards = List.of();

    private volatile Health processHealth = Health.HEALTHY;

    public HealthMonitor(
            NodeConfig config,
            NodeThreads threads,
            NodeDescriptions descriptions,
            RequestDispatcher requests,
            Membership membership,
            Watchdog watchdog,
            @Nullable TlsReloader tls) {
        this.tls = tls;
        this.watchdog = watchdog;
        this.config = config;
        this.threads = threads;
        this.descriptions = descriptions;
        this.requests = requests;
        this.membership = membership;
        shards = new ShardProber(requests, getControlShard());
    }

    public void pollHealth() {
        Health polledHealth = watchdog.pollComponents();
        if (polledHealth != processHealth) {
            processHealth = polledHealth;
            requests.setStalled(polledHealth == Health.THREAD_STALLED);
            threads.consensus.postTask(consensus -> consensus.setProcessHealth(polledHealth));
        }
        List.of(replicaHealth, clusterView, replicas, anyGroupHasQuorum, settingsCurrent, localDelay)
                .forEach(Poller::refreshResult);
        long nowNanos = System.nanoTime();
        shards.pollShards();
        if (!settingsCurrent.getLatestResult()
                || streamUnservedShards().anyMatch(shard -> shard == getControlShard())) {
            shards.pollControlShard();
        }
        startup.recordSample(
                isAnyShardAvailable(nowNanos),
                areAllShardsAvailable(nowNanos) && !shards.hasInterruptedSagas(startMillis),
                nowNanos);
        requests.setRecovering(!startup.isOpen());
        hadCurrentSettings |= settingsCurrent.getLatestResult();
        if (shards.isSiteCatchingUp()) {
            readiness.recordSiteCatchUp(nowNanos);
            catchUp.recordSiteCatchUp(nowNanos);
        }
        readiness.recordSample(anyGroupHasQuorum.getLatestResult(), servesAvailableShards(nowNanos), nowNanos);
        List<Integer> assignedShards = listAssignedShards();
        // The grace period that earlier samples started does not cover a replica that they did not include.
        catchUp.recordSample(
                getClusterView().hasQuorum() && areShardsSampled(assignedShards), servesAllShards(nowNanos), nowNanos);
        sampledShards = assignedShards;
        // An owner takes channel messages from the replicas in its own site, so one that is behind would delay it.
        if (shards.isSiteCatchingUp() || !isCaughtUp()) {
            threads.consensus.postTask(ConsensusNode::deferLeadershipRequests);
        }
    }

    /** Returns the worst state of this process and its replicas. */
    public Health getHealth() {
        return Health.selectWorse(processHealth, replicaHealth.getLatestResult());
    }

    public LocalDelay getLocalDelay() {
        return localDelay.getLatestResult();
    }

    public ClusterView getClusterView() {
        return clusterView.getLatestResult();
    }

    public List<ShardStatus> getReplicaStatuses() {
        return replicas.getLatestResult();
    }

    /** Returns whether every shard has answered recently. It keeps the control shard polled, and runs on the thread of {@link #pollHealth}. */
    public boolean pollShardAvailability() {
        shards.pollControlShard();
        long nowNanos = System.nanoTime();
        return areAllShardsAvailable(nowNanos)
                && Readiness.isShardAvailable(shards.getAnswerNanos(getControlShard()), nowNanos);
    }

    /** Returns whether this node is worth sending requests to. A fault that every node would meet does not count. */
    public boolean isReady() {
        return membership.isInService()
                && startup.isOpen()
                && processHealth.canServe()
                && readiness.isReady(System.nanoTime())
                && (tls == null || !tls.hasExpiredCertificate());
    }

    /** Returns whether this node is slow, while enough others of its site are not. */
    public boolean shouldShedClients() {
        return getLocalDelay().straggler() && shards.isHalfOfSiteHealthy();
    }

    /** Returns whether this node is ready, all its replicas are current and it reaches every shard. */
    public boolean isCaughtUp() {
        return isReady()
                && processHealth == Health.HEALTHY
                && areShardsSampled(listAssignedShards())
                && catchUp.isReady(System.nanoTime());
    }

    private boolean areShardsSampled(List<Integer> shards) {
        return shards.stream().allMatch(shard -> sampledShards.contains(shard) || isMoving(shard));
    }

    private List<Integer> listAssignedShards() {
        return membership.getMap().listShards(config.self().node());
    }

    /** Returns whether some account shard answers, and this node lacks nothing that another replica could give it. */
    private boolean servesAvailableShards(long nowNanos) {
        return streamUnservedShards()
                        .allMatch(
                                shard -> readiness.isShardUnavailableInAllSites(shards.getAnswerNanos(shard), nowNanos))
                && isAnyShardAvailable(nowNanos)
                && hasUsableSettings(nowNanos);
    }

    private boolean isAnyShardAvailable(long nowNanos) {
        return IntStream.range(0, getControlShard())
                .anyMatch(shard -> Readiness.isShardAvailable(shards.getAnswerNanos(shard), nowNanos));
    }

    private boolean areAllShardsAvailable(long nowNanos) {
        return IntStream.range(0, getControlShard())
                .allMatch(shard -> Readiness.isShardAvailable(shards.getAnswerNanos(shard), nowNanos));
    }

    private boolean servesAllShards(long nowNanos) {
        return streamUnservedShards().findAny().isEmpty()
                && areAllShardsAvailable(nowNanos)
                && settingsCurrent.getLatestResult();
    }

    /** Settings cannot change while the control shard is unavailable, and the log of every shard carries them too. */
    private boolean hasUsableSettings(long nowNanos) {
        return settingsCurrent.getLatestResult()
                || (readiness.isShardUnavailableInAllSites(shards.getAnswerNanos(getControlShard()), nowNanos)
                        && (hadCurrentSettings || getReplicaStatuses().stream().anyMatch(ShardProber::isServing)));
    }

    /** Returns the shards whose local replica should serve and does not, or is not open yet. */
    private IntStream streamUnservedShards() {
        List<Integer> servedShards = getReplicaStatuses().stream()
                .filter(ShardProber::isServing)
                .map(ShardStatus::shard)
                .toList();
        return listAssignedShards().stream()
                .filter(shard -> !servedShards.contains(shard) && !isMoving(shard))
                .mapToInt(Integer::intValue);
    }

    private int getControlShard() {
        return config.cluster().shardCount();
    }

    /** Other replicas serve a shard while it moves, so it does not count against this node's health. */
    private boolean isMoving(int shard) {
        ClusterMap map = membership.getMap();
        return map.isMovingTo(shard, config.self().node())
                || !map.hasReplica(shard, config.self().node());
    }

    private CompletableFuture<Health> queryReplicaHealth() {
        return threads.consensus.postQuery(ConsensusNode::getHealth);
    }

    private CompletableFuture<LocalDelay> queryLocalDelay() {
        return threads.consensus.postQuery(ConsensusNode::getLocalDelay);
    }

    private CompletableFuture<Boolean> queryAnyGroupQuorum() {
        return threads.consensus.postQuery(consensus -> consensus.getMetrics().isEmpty()
                || consensus.getMetrics().stream()
                        .anyMatch(group -> group.status().hasQuorum() || isMoving(group.group())));
    }

    private CompletableFuture<ClusterView> queryClusterView() {
        List<ClusterView.Node> nodes = descriptions.listNodes();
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
        return requests.executeRequest(
                        new GetSettings(confirmed, requests.getSettings().version()))
                .thenApply(response -> {
                    if (response instanceof Response.CurrentSettings(Settings settings)) {
                        requests.updateSettings(settings);
                    }
                    return ShardProber.isAnswered(response);
                });
    }

    private static <T> CompletableFuture<Stream<T>> collectResults(Stream<CompletableFuture<T>> queries) {
        List<CompletableFuture<T>> started = queries.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> started.stream().map(CompletableFuture::join));
    }
}
