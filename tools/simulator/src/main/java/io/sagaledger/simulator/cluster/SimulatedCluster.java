package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.Topology;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.network.SimulatedNetwork;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Five sites of production nodes on one thread, with virtual time, network and disks. */
public final class SimulatedCluster {
    public static final List<Integer> SITES =
            IntStream.range(0, NodeIds.SITE_COUNT).boxed().toList();
    /** The time within which the product promises progress once a majority is up. */
    public static final long LIVENESS_TIMEOUT_NANOS = 30 * SECOND;

    /** Short enough for the faults of a random run to outlast it. */
    public static final Duration REREPLICATION_DELAY = Duration.ofSeconds(3);

    private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND;

    private final ClusterContext context;

    /** Formats and starts the nodes. {@code traceOutput} receives one line per event, unless it is null. */
    public SimulatedCluster(ClusterConfig config, SplittableRandom random, @Nullable Consumer<String> traceOutput) {
        this(config, FeatureLevelConfig.DEFAULT, random, traceOutput);
    }

    /** Starts every node with a release that has {@code featureLevels}. */
    public SimulatedCluster(
            ClusterConfig config,
            FeatureLevelConfig featureLevels,
            SplittableRandom random,
            @Nullable Consumer<String> traceOutput) {
        Scheduler scheduler = new Scheduler();
        Trace trace = new Trace(scheduler, traceOutput);
        Topology topology = Topology.createUniform(config.shardCount(), config.nodesPerSite(), config.workerCount());
        var network = new SimulatedNetwork(
                scheduler,
                random.split(),
                config.getNodeCount(),
                config.delays().maxSiteNanos());
        var checker = new ReplicationChecker(
                scheduler, trace, network, topology.sharding().getGroupCount());
        List<SimulatedNode> nodes = new ArrayList<>();
        context = new ClusterContext(
                config,
                topology,
                scheduler,
                trace,
                network,
                new ChannelStalls(topology, scheduler),
                nodes,
                checker,
                new ApprovalEndpoint(scheduler, random.split(), trace),
                new MemoryObjectStore());
        for (int id = 0; id < config.getNodeCount(); id++) {
            nodes.add(new SimulatedNode(context, id, random.split()));
        }
        nodes.forEach(node -> node.setFeatureLevels(featureLevels));
        nodes.forEach(SimulatedNode::startProcess);
    }

    public Scheduler getScheduler() {
        return context.scheduler();
    }

    public MemoryObjectStore getArchive() {
        return context.archive();
    }

    public Trace getTrace() {
        return context.trace();
    }

    public Topology getTopology() {
        return context.topology();
    }

    /** Returns roughly how long a write takes until it has committed. */
    public long getCommitNanos() {
        ClusterConfig.Delays delays = context.config().delays();
        return 2 * delays.maxSiteNanos() + delays.batchNanos() + delays.diskNanos() + delays.queueNanos();
    }

    public SimulatedNetwork getNetwork() {
        return context.network();
    }

    public ChannelStalls getChannelStalls() {
        return context.channelStalls();
    }

    public ApprovalEndpoint getApprovalEndpoint() {
        return context.approvalEndpoint();
    }

    /** Returns the nodes, indexed by id. */
    public List<SimulatedNode> getNodes() {
        return context.nodes();
    }

    public List<SimulatedNode> getNodesOfSites(List<Integer> sites) {
        return getNodes().stream()
                .filter(node -> sites.contains(node.getSite()))
                .toList();
    }

    /** Returns the node that won the latest election of {@code shard}. */
    public SimulatedNode getLastLeader(int shard) {
        return getNodes().get(context.checker().getLastLeader(shard));
    }

    /** Returns both directions of the links between {@code nodes} and all other nodes. */
    public List<Link> listBoundaryLinks(List<SimulatedNode> nodes) {
        return Link.listBothWays(
                getIds(nodes),
                getIds(getNodes().stream().filter(node -> !nodes.contains(node)).toList()));
    }

    public static List<Integer> getIds(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::getId).toList();
    }

    /** Lets the first entry of a generation replace committed entries. */
    public void allowLostEntries() {
        context.checker().allowLostEntries();
    }

    /** Lets log time follow a majority of clocks that are {@code clockLeadMillis} ahead. */
    public void allowLogTimeLead(long clockLeadMillis) {
        context.checker().allowLogTimeLead(clockLeadMillis);
    }

    /** Starts, resumes and connects {@code nodes}. */
    public void healNodes(List<SimulatedNode> nodes) {
        getNetwork().connectNodes(getIds(nodes));
        nodes.forEach(SimulatedNode::clearFaults);
    }

    /** Runs until all moves have finished and every replica of every node serves. */
    public void awaitServing() {
        long deadlineNanos = getScheduler().getNowNanos() + LIVENESS_TIMEOUT_NANOS;
        for (List<Object> unready = listUnready(); !unready.isEmpty(); unready = listUnready()) {
            Invariant.LIVENESS.checkCondition(
                    getScheduler().getNowNanos() < deadlineNanos,
                    "replicas of a healed cluster do not serve: %s",
                    unready);
            getScheduler().runFor(POLL_INTERVAL_NANOS);
        }
    }

    private long getNewestMapVersion() {
        return getNodes().stream()
                .flatMap(node -> Stream.ofNullable(node.findProcess()))
                .mapToLong(process -> process.getClusterMap().version())
                .max()
                .orElse(0);
    }

    private boolean hasCommonRecovery(NodeProcess process) {
        return process.getRecoveryIdentity().isEstablished()
                && getNodes().stream()
                        .allMatch(node -> node.getStartupRecovery().id()
                                == process.getRecoveryIdentity().id());
    }

    private List<Object> listUnready() {
        List<Object> unready = new ArrayList<>();
        for (SimulatedNode node : getNodes()) {
            NodeProcess process = node.findProcess();
            if (process == null
                    || !process.isPlacementApplied()
                    || !hasCommonRecovery(process)
                    || process.getClusterMap().version() < getNewestMapVersion()) {
                unready.add(node);
            } else {
                process.getReplicaStatuses().stream()
                        .filter(status -> !status.serving())
                        .forEach(unready::add);
            }
        }
        return unready;
    }
}
