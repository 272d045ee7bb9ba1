package io.sagaledger.simulator.fault;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.network.SimulatedNetwork;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Partitions of every shape, and unreliable links. */
final class NetworkFaults {
    private static final double MAX_FRAME_FAULT_PROBABILITY = 0.3;
    private static final long MIN_BYTES_PER_SECOND = 500;
    private static final long MAX_BYTES_PER_SECOND = 100_000;

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final TaskGroup timers;

    NetworkFaults(SimulatedCluster cluster, SplittableRandom random, TaskGroup timers) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = random;
        this.timers = timers;
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("isolate-node", node -> interruptLinks(cluster.listBoundaryLinks(List.of(node)))),
                new Fault("isolate-site", node -> interruptLinks(cluster.listBoundaryLinks(getSiteNodes(node)))),
                new Fault("partition-2-3", node -> interruptLinks(cluster.listBoundaryLinks(chooseTwoSites(node)))),
                new Fault("partition-one-way", this::cutOneWay),
                new Fault("partition-bridge", this::cutAroundBridge),
                new Fault("partition-random-links", _ -> cutRandomLinks()),
                new Fault("partition-flapping", this::startFlapping),
                new Fault("bandwidth-limit", this::limitBandwidth),
                new Fault("frame-loss", _ -> setProbability(network::setLossProbability, MAX_FRAME_FAULT_PROBABILITY)),
                new Fault(
                        "frame-reordering",
                        _ -> setProbability(network::setReorderProbability, MAX_FRAME_FAULT_PROBABILITY)),
                new Fault(
                        "approval-failures",
                        _ -> setProbability(cluster.getApprovalEndpoint()::setFailureProbability, 1)));
    }

    private Runnable interruptLinks(List<Link> links) {
        boolean held = random.nextInt(3) == 0;
        cluster.getTrace().recordEvent(TraceEvent.LINKS_INTERRUPTED, held ? "held" : "cut", links);
        return held ? network.holdLinks(links) : network.cutLinks(links);
    }

    private Runnable cutOneWay(SimulatedNode node) {
        List<SimulatedNode> side = random.nextBoolean() ? getSiteNodes(node) : chooseTwoSites(node);
        List<Integer> ids = SimulatedCluster.getIds(side);
        boolean outbound = random.nextBoolean();
        return interruptLinks(cluster.listBoundaryLinks(side).stream()
                .filter(link -> ids.contains(link.source()) == outbound)
                .toList());
    }

    /** Separates two pairs of sites, both of which still reach the fifth. */
    private Runnable cutAroundBridge(SimulatedNode bridge) {
        List<Integer> sites = chooseOtherSites(bridge);
        return interruptLinks(Link.listBothWays(
                SimulatedCluster.getIds(cluster.getNodesOfSites(sites.subList(0, 2))),
                SimulatedCluster.getIds(cluster.getNodesOfSites(sites.subList(2, 4)))));
    }

    private Runnable cutRandomLinks() {
        List<Integer> ids = SimulatedCluster.getIds(cluster.getNodes());
        double probability = random.nextDouble(0.1, 0.6);
        return interruptLinks(Link.listOneWay(ids, ids).stream()
                .filter(link -> link.source() != link.destination() && random.nextDouble() < probability)
                .toList());
    }

    private Runnable limitBandwidth(SimulatedNode node) {
        return network.limitBandwidth(
                cluster.listBoundaryLinks(random.nextBoolean() ? getSiteNodes(node) : chooseTwoSites(node)),
                Randoms.generateLogUniform(random, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
    }

    private Runnable startFlapping(SimulatedNode node) {
        AtomicBoolean active = new AtomicBoolean(true);
        flapLinks(
                cluster.listBoundaryLinks(random.nextBoolean() ? getSiteNodes(node) : chooseTwoSites(node)),
                Randoms.generateLogUniform(random, 50 * MILLISECOND, SECOND),
                active);
        return () -> active.set(false);
    }

    private void flapLinks(List<Link> links, long periodNanos, AtomicBoolean active) {
        if (active.get()) {
            timers.scheduleTask(periodNanos, interruptLinks(links));
            timers.scheduleTask(
                    periodNanos + random.nextLong(periodNanos), () -> flapLinks(links, periodNanos, active));
        }
    }

    private Runnable setProbability(Consumer<Double> setter, double maxProbability) {
        setter.accept(random.nextDouble(maxProbability));
        return () -> setter.accept(0.0);
    }

    private List<SimulatedNode> getSiteNodes(SimulatedNode node) {
        return cluster.getNodesOfSites(List.of(node.getSite()));
    }

    private List<SimulatedNode> chooseTwoSites(SimulatedNode node) {
        return cluster.getNodesOfSites(
                List.of(node.getSite(), chooseOtherSites(node).getFirst()));
    }

    private List<Integer> chooseOtherSites(SimulatedNode node) {
        return Randoms.chooseElements(random, SimulatedCluster.SITES, NodeIds.SITE_COUNT).stream()
                .filter(site -> site != node.getSite())
                .toList();
    }
}
