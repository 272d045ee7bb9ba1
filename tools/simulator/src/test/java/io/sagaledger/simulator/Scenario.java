package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.placement.recovery.RecoveryPlan;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.HistoryChecker;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.workload.LivenessProbe;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A scripted run of a simulated cluster. Closing it heals the cluster and checks the whole history. */
final class Scenario implements AutoCloseable {
    static final long TIMEOUT_NANOS = SimulatedCluster.LIVENESS_TIMEOUT_NANOS;
    static final long OPENING_BALANCE = 10_000;
    /** Node 1 of each site hosts shards 0 to 4, and node 2 hosts shards 5 to 9. */
    static final ClusterConfig TWO_NODES_PER_SITE =
            new ClusterConfig(2, 10, 2, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);

    private static final long TRANSFER_TIMEOUT_MILLIS = 25_000;

    final SimulatedCluster cluster;
    final RecordingClient client;
    private long lastAccount;
    private int keyCount;

    Scenario(long seed) {
        this(seed, ClusterConfig.DEFAULT);
    }

    Scenario(long seed, ClusterConfig config) {
        this(seed, config, FeatureLevelConfig.DEFAULT);
    }

    Scenario(long seed, ClusterConfig config, FeatureLevelConfig featureLevels) {
        cluster = new SimulatedCluster(config, featureLevels, new SplittableRandom(seed), null);
        client = new RecordingClient(cluster);
        cluster.awaitServing();
    }

    /** Returns a node by its name, such as "s1n1". Site 1 leads shard 0 at first, site 2 shard 1, and so on. */
    SimulatedNode getNode(String name) {
        return cluster.getNodes().get(NodeIds.parse(name));
    }

    List<SimulatedNode> getNodes(String... names) {
        return Stream.of(names).map(this::getNode).toList();
    }

    long createAccount(int shard) {
        return createAccount(shard, null);
    }

    long createAccount(int shard, String participant) {
        lastAccount = LivenessProbe.findAccountInShard(cluster.getTopology().sharding(), shard, lastAccount + 1);
        executeRequest("s1n1", new CreateAccount(lastAccount, "EUR", participant, OPENING_BALANCE, Limits.NONE));
        return lastAccount;
    }

    CreateTransfer createTransfer(long payer, long payee, long amount) {
        return new CreateTransfer(
                payer, "key-" + ++keyCount, payee, amount, TRANSFER_TIMEOUT_MILLIS, null, false, true);
    }

    CreateTransfer createHold(long payer, long payee, long amount, long timeoutMillis) {
        return new CreateTransfer(payer, "key-" + ++keyCount, payee, amount, timeoutMillis, null, true, true);
    }

    Operation submitRequest(String node, Request request) {
        return client.submitRequest(getNode(node), request);
    }

    Response awaitResponse(Operation operation) {
        runUntil(operation::isDone, TIMEOUT_NANOS);
        return operation.getResponse();
    }

    ErrorCode awaitError(Operation operation) {
        assertThat(awaitResponse(operation)).isInstanceOf(Response.Problem.class);
        return ((Response.Problem) operation.getResponse()).code();
    }

    /** Repeats {@code request} until it has a result. */
    Response executeRequest(String node, Request request) {
        return client.executeRequest(getNode(node), request, Response.class);
    }

    Response.Transfer executeTransfer(String node, Request request) {
        return client.executeRequest(getNode(node), request, Response.Transfer.class);
    }

    long getBalance(String node, long account) {
        return ((Response.Account) executeRequest(node, new GetAccount(account, true))).balance();
    }

    ShardStatus getStatus(String node, int shard) {
        return getNode(node).findProcess().getReplicaStatuses().stream()
                .filter(status -> status.shard() == shard)
                .findFirst()
                .orElseThrow();
    }

    /** Cuts the nodes off from all others, and returns the action that reconnects them. */
    Runnable isolateNodes(String... names) {
        return cluster.getNetwork().cutLinks(cluster.listBoundaryLinks(getNodes(names)));
    }

    /** Drops the frames from {@code source}, and returns the action that ends this. */
    Runnable cutOneWay(String source, String... destinations) {
        return cluster.getNetwork()
                .cutLinks(Link.listOneWay(
                        List.of(NodeIds.parse(source)), SimulatedCluster.getIds(getNodes(destinations))));
    }

    void runFor(long durationNanos) {
        cluster.getScheduler().runFor(durationNanos);
    }

    void runUntil(BooleanSupplier condition, long timeoutNanos) {
        assertThat(cluster.getScheduler().runUntil(condition, timeoutNanos))
                .as("condition within timeoutNanos=%d", timeoutNanos)
                .isTrue();
    }

    void healCluster() {
        cluster.healNodes(cluster.getNodes());
        cluster.awaitServing();
    }

    @Override
    public void close() {
        cluster.getApprovalEndpoint().setFailureProbability(0);
        healCluster();
        new HistoryChecker(cluster, client).checkHistory();
    }

    void forceRecoveryWithout(Runnable reconnect, String... absentNodes) {
        getNodes(absentNodes).forEach(SimulatedNode::crashProcess);
        SimulatedNode wiped = getNode("s5n1");
        wiped.wipeDisk();
        cluster.allowLostEntries();
        runFor(SECOND);
        reconnect.run();
        wiped.startProcess();
        runFor(6 * SECOND);
        assertThat(wiped.findProcess().listBlockedRecoveries())
                .isNotEmpty()
                .isEqualTo(wiped.findProcess().getClusterMap().listShards(wiped.getId()));
        forceRecovery("s5n1");
    }

    /**
     * Cuts the second node of each site off after its shards have started the generation of the recovery that {@link #forceRecoveryWithout} has just
     * forced, and before the first nodes' shards have. Returns once shard 0 has an owner, with the action that reconnects them.
     */
    Runnable isolateSecondNodesBeforeReconciliation() {
        Runnable resumeFirstNodes = cutOneWay("s5n1", "s3n1", "s4n1");
        runFor(3 * SECOND);
        Runnable reconnect = isolateNodes("s1n2", "s2n2", "s3n2", "s4n2", "s5n2");
        resumeFirstNodes.run();
        runUntil(
                () -> getStatus("s3n1", 0).serving() && getStatus("s3n1", 0).ownerSite() != NodeIds.NONE,
                TIMEOUT_NANOS);
        return reconnect;
    }

    /** Returns once every participant has restarted with the plan. */
    RecoveryPlan forceRecovery(String coordinator) {
        RecoveryPlan plan = planRecovery(coordinator);
        runUntil(
                () -> plan.state().participants().stream()
                        .allMatch(node -> runsRecovery(cluster.getNodes().get(node), plan)),
                TIMEOUT_NANOS);
        return plan;
    }

    /** Returns when {@code coordinator} has made the plan, which no node has stored yet. */
    RecoveryPlan planRecovery(String coordinator) {
        CompletableFuture<Optional<RecoveryPlan>> result =
                getNode(coordinator).findProcess().forceRecovery();
        runUntil(result::isDone, TIMEOUT_NANOS);
        return result.join().orElseThrow();
    }

    static boolean runsRecovery(SimulatedNode node, RecoveryPlan plan) {
        return node.findProcess() != null
                && node.getStartupRecovery().id() == plan.state().identity().id();
    }
}
