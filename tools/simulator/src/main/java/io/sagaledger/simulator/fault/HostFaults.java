package io.sagaledger.simulator.fault;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/** Crashes, power losses, pauses, overload and a wrong clock. */
final class HostFaults {
    private static final long MAX_TRIGGER_WAIT_NANOS = 400 * MILLISECOND;
    private static final long MAX_RESTART_SPREAD_NANOS = 500 * MILLISECOND;
    private static final long MAX_THROTTLE_PAUSE_NANOS = 400 * MILLISECOND;
    private static final long THROTTLE_EXTENSION_NANOS = 3_000 * MILLISECOND;
    private static final int MAX_TRIGGER_OPERATION_COUNT = 60;
    private static final long MAX_CLOCK_JUMP_MILLIS = 100 * 86_400_000L;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final TaskGroup timers;
    /** The design tolerates wrong clocks at two sites. */
    private final List<Integer> wrongClockSites;

    HostFaults(SimulatedCluster cluster, SplittableRandom random, TaskGroup timers) {
        this.cluster = cluster;
        this.random = random;
        this.timers = timers;
        wrongClockSites = Randoms.chooseElements(random, SimulatedCluster.SITES, 1 + random.nextInt(2));
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("crash-node", node -> stopNodes(node, List.of(node), SimulatedNode::crashProcess)),
                new Fault("crash-sites", node -> stopNodes(node, chooseSites(node), SimulatedNode::crashProcess)),
                new Fault("crash-at-startup", this::crashAtStartup),
                new Fault("reboot-node", node -> stopNodes(node, List.of(node), SimulatedNode::losePower)),
                new Fault("reboot-sites", node -> stopNodes(node, chooseSites(node), SimulatedNode::losePower)),
                new Fault("total-power-loss", node -> stopNodes(node, cluster.getNodes(), SimulatedNode::losePower)),
                new Fault("pause-node", node -> pauseNodes(List.of(node))),
                new Fault("pause-site", node -> pauseNodes(cluster.getNodesOfSites(List.of(node.getSite())))),
                new Fault(
                        "stall-thread",
                        node -> stallThread(node, process -> Randoms.chooseElement(random, process.getThreads()))),
                new Fault("stall-fsync", node -> stallThread(node, NodeProcess::getWalThread)),
                new Fault("straggler", node -> throttleNodes(List.of(node))),
                new Fault("straggler-sites", node -> throttleNodes(chooseSites(node))),
                new Fault("clock-jump", _ -> jumpClocks()));
    }

    /** Stops {@code nodes} at one instant: inside a file operation of {@code target}, unless its disk is idle. */
    private Runnable stopNodes(SimulatedNode target, List<SimulatedNode> nodes, Consumer<SimulatedNode> stopAction) {
        AtomicBoolean stopped = new AtomicBoolean();
        Runnable stopOnce = () -> {
            if (timers.isAlive() && !stopped.getAndSet(true)) {
                nodes.forEach(stopAction);
            }
        };
        target.getDisk().setTrigger(random.nextInt(1 + random.nextInt(MAX_TRIGGER_OPERATION_COUNT)), stopOnce);
        timers.scheduleTask(random.nextLong(MAX_TRIGGER_WAIT_NANOS), stopOnce);
        return () -> {
            stopOnce.run();
            nodes.forEach(node -> timers.scheduleTask(
                    Randoms.generateLogUniform(random, MILLISECOND, MAX_RESTART_SPREAD_NANOS), node::startProcess));
        };
    }

    private Runnable crashAtStartup(SimulatedNode node) {
        node.crashProcess();
        node.startProcess();
        return stopNodes(
                node, List.of(node), random.nextBoolean() ? SimulatedNode::crashProcess : SimulatedNode::losePower);
    }

    private static Runnable pauseNodes(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::pauseProcess);
        return () -> nodes.forEach(SimulatedNode::resumeProcess);
    }

    /** Pauses {@code nodes} in short cycles, for longer than other faults last, because a straggler is detected only after seconds. */
    private Runnable throttleNodes(List<SimulatedNode> nodes) {
        long maxPauseNanos = Randoms.generateLogUniform(random, 40 * MILLISECOND, MAX_THROTTLE_PAUSE_NANOS);
        AtomicBoolean active = new AtomicBoolean(true);
        nodes.stream().distinct().forEach(node -> runThrottleCycle(node, maxPauseNanos, active));
        return () -> timers.scheduleTask(THROTTLE_EXTENSION_NANOS, () -> active.set(false));
    }

    private void runThrottleCycle(SimulatedNode node, long maxPauseNanos, AtomicBoolean active) {
        if (active.get()) {
            node.pauseProcess();
            timers.scheduleTask(random.nextLong(maxPauseNanos / 3, maxPauseNanos), () -> {
                node.resumeProcess();
                timers.scheduleTask(
                        random.nextLong(maxPauseNanos / 10, maxPauseNanos / 2),
                        () -> runThrottleCycle(node, maxPauseNanos, active));
            });
        }
    }

    private static Runnable stallThread(SimulatedNode node, Function<NodeProcess, TaskGroup> selector) {
        NodeProcess process = node.findProcess();
        if (process != null) {
            selector.apply(process).suspendTasks();
        }
        return node::resumeProcess;
    }

    private Runnable jumpClocks() {
        long jumpMillis =
                Randoms.generateLogUniform(random, 100, MAX_CLOCK_JUMP_MILLIS) * (random.nextBoolean() ? 1 : -1);
        List<SimulatedNode> nodes = cluster.getNodesOfSites(wrongClockSites);
        cluster.getTrace().recordEvent(TraceEvent.CLOCK_JUMPED, nodes, jumpMillis, "ms");
        nodes.forEach(node -> node.getClock().setJumpMillis(jumpMillis));
        long finalJumpMillis = random.nextBoolean() ? 0 : jumpMillis;
        return () -> nodes.forEach(node -> node.getClock().setJumpMillis(finalJumpMillis));
    }

    private List<SimulatedNode> chooseSites(SimulatedNode node) {
        List<Integer> sites = new ArrayList<>(
                Randoms.chooseElements(random, SimulatedCluster.SITES, random.nextInt(NodeIds.SITE_COUNT + 1)));
        sites.add(node.getSite());
        return cluster.getNodesOfSites(sites);
    }
}
