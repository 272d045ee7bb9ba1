package io.sagaledger.simulator.fault;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Loses committed entries of the shards on one node of each site, and forces a recovery as an operator would. Participants fail and the absent nodes
 * return with their disks at any step, one clock can be wrong, and a second recovery can follow.
 */
public final class ForcedRecoveryPhase {
    private static final long MAX_STAGE_NANOS = 3 * SECOND;

    /** The plan follows the request by up to 5 s, and the recovery takes about 2 s more. */
    private static final long MAX_FAULT_DELAY_NANOS = 9 * SECOND;

    private static final long MAX_CLOCK_ERROR_MILLIS = 3_600_000;

    /** Lets a recovery finish, or count as blocked again. */
    private static final long REQUEST_INTERVAL_NANOS = 15 * SECOND;

    /** The faults end during the first request, and can interrupt that one only. */
    private static final int MAX_REPEATED_REQUESTS = 2;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;

    /** The faults during the current recovery. Without one, the first request must suffice. */
    private int faultCount;

    public ForcedRecoveryPhase(SimulatedCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        scheduler = cluster.getScheduler();
    }

    /** Needs a healed cluster with undamaged disks, and leaves it healed. */
    public void loseEntries() {
        cluster.allowLostEntries();
        runRecovery();
        if (random.nextInt(3) == 0) {
            cluster.awaitServing();
            runRecovery();
        }
    }

    private void runRecovery() {
        int shard = random.nextInt(cluster.getTopology().sharding().getGroupCount());
        int[] memberIds = Objects.requireNonNull(cluster.getNodes().getFirst().findProcess())
                .getClusterMap()
                .topology()
                .members()[shard];
        List<SimulatedNode> members = Randoms.chooseElements(
                random,
                Arrays.stream(memberIds).mapToObj(cluster.getNodes()::get).toList(),
                NodeIds.SITE_COUNT);
        List<SimulatedNode> lagging = members.subList(0, 2);
        List<SimulatedNode> absent = members.subList(2, 4);
        SimulatedNode wiped = members.getLast();

        Runnable reconnect = cluster.getNetwork().cutLinks(cluster.listBoundaryLinks(lagging));
        // A closure needs the takeovers and then a barrier, which one stage seldom outlasts.
        runStage();
        if (random.nextBoolean()) {
            scheduler.runFor(MAX_STAGE_NANOS);
        }
        wiped.wipeDisk();
        cluster.getNetwork().cutLinks(cluster.listBoundaryLinks(absent));
        if (random.nextBoolean()) {
            absent.forEach(SimulatedNode::crashProcess);
        }
        scheduler.runFor(SECOND);
        reconnect.run();
        wiped.startProcess();
        Invariant.LIVENESS.checkCondition(
                scheduler.runUntil(
                        () -> isBlocked(wiped) && hasSameRecovery(wiped, lagging.getFirst()),
                        SimulatedCluster.LIVENESS_TIMEOUT_NANOS),
                "node=%s reports no blocked recovery",
                wiped);

        List<SimulatedNode> present = cluster.getNodes().stream()
                .filter(node -> !absent.contains(node))
                .toList();
        Randoms.chooseElements(random, present, random.nextInt(1, 3)).forEach(this::requestRecovery);
        faultCount = 0;
        scheduleFaults(present, absent);
        scheduler.runFor(MAX_FAULT_DELAY_NANOS);
        runStage();
        if (random.nextBoolean()) {
            cluster.getLastLeader(
                            random.nextInt(cluster.getTopology().sharding().getGroupCount()))
                    .crashProcess();
            runStage();
        }
        cluster.healNodes(cluster.getNodes());
        repeatInterruptedRequest();
    }

    private void scheduleFaults(List<SimulatedNode> present, List<SimulatedNode> absent) {
        if (random.nextBoolean()) {
            SimulatedNode target = chooseNodeForClockJump(present);
            cluster.getNodes().forEach(node -> node.getClock().setJumpMillis(0));
            target.getClock().setJumpMillis(random.nextLong(-MAX_CLOCK_ERROR_MILLIS, MAX_CLOCK_ERROR_MILLIS));
        }
        for (SimulatedNode node : Randoms.chooseElements(random, present, random.nextInt(3))) {
            boolean losesPower = random.nextBoolean();
            scheduleFault(() -> {
                if (losesPower) {
                    node.losePower();
                } else {
                    node.crashProcess();
                }
                scheduler.scheduleTask(random.nextLong(SECOND), node::startProcess);
            });
        }
        for (SimulatedNode node : Randoms.chooseElements(random, absent, random.nextInt(3))) {
            scheduleFault(() -> cluster.healNodes(
                    Stream.concat(present.stream(), Stream.of(node)).toList()));
        }
    }

    /** A corrected clock's last sample counts for 10 s more. After wrong clocks at two sites, one at a third would therefore move log time. */
    private SimulatedNode chooseNodeForClockJump(List<SimulatedNode> present) {
        SimulatedNode chosen = Randoms.chooseElement(random, present);
        List<SimulatedNode> wrongNodes = cluster.getNodes().stream()
                .filter(node -> node.getClock().hasJumped())
                .toList();
        long wrongSiteCount = wrongNodes.stream()
                .map(node -> NodeIds.getSite(node.getId()))
                .distinct()
                .count();
        return wrongSiteCount < 2 || wrongNodes.contains(chosen)
                ? chosen
                : wrongNodes.stream().filter(present::contains).findFirst().orElse(wrongNodes.getFirst());
    }

    private void scheduleFault(Runnable fault) {
        faultCount++;
        long earliestNanos = random.nextInt(4) == 0 ? 0 : 5 * SECOND;
        scheduler.scheduleTask(random.nextLong(earliestNanos, MAX_FAULT_DELAY_NANOS), fault);
    }

    private void repeatInterruptedRequest() {
        for (int requestCount = 0; !scheduler.runUntil(this::isRecovered, REQUEST_INTERVAL_NANOS); requestCount++) {
            Invariant.LIVENESS.checkCondition(
                    requestCount < (faultCount == 0 ? 0 : MAX_REPEATED_REQUESTS),
                    "the recovery is unfinished after requestCount=%s repetitions and faultCount=%s",
                    requestCount,
                    faultCount);
            requestRecovery(Randoms.chooseElement(random, cluster.getNodes()));
        }
    }

    private boolean isRecovered() {
        return cluster.getNodes().stream().allMatch(node -> {
            NodeProcess process = node.findProcess();
            return process != null
                    && process.getRecoveryIdentity().isEstablished()
                    && hasSameRecovery(node, cluster.getNodes().getFirst())
                    && !process.isRecovering();
        });
    }

    private void requestRecovery(SimulatedNode coordinator) {
        NodeProcess process = coordinator.findProcess();
        if (process != null) {
            cluster.getTrace().recordEvent(TraceEvent.RECOVERY_FORCED, coordinator);
            var _ = process.forceRecovery();
        }
    }

    private void runStage() {
        scheduler.runFor(random.nextLong(MILLISECOND, MAX_STAGE_NANOS));
    }

    private static boolean hasSameRecovery(SimulatedNode node, SimulatedNode other) {
        return node.getStartupRecovery().id() == other.getStartupRecovery().id();
    }

    private static boolean isBlocked(SimulatedNode node) {
        NodeProcess process = node.findProcess();
        return process != null && !process.listBlockedRecoveries().isEmpty();
    }
}
