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

/** Loses committed entries of the shards on one node of each site, and forces their recovery as an operator would. */
public final class ForcedRecoveryPhase {
    private static final long MAX_STAGE_NANOS = 3 * SECOND;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;

    public ForcedRecoveryPhase(SimulatedCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        scheduler = cluster.getScheduler();
    }

    /** Needs a healed cluster with undamaged disks, and leaves it healed. */
    public void loseEntries() {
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
        cluster.allowLostEntries();

        Runnable reconnect = cluster.getNetwork().cutLinks(cluster.listBoundaryLinks(lagging));
        runStage();
        wiped.wipeDisk();
        cluster.getNetwork().cutLinks(cluster.listBoundaryLinks(absent));
        if (random.nextBoolean()) {
            absent.forEach(SimulatedNode::crashProcess);
        }
        scheduler.runFor(SECOND);
        reconnect.run();
        wiped.startProcess();
        Invariant.LIVENESS.checkCondition(
                scheduler.runUntil(() -> isBlocked(wiped), SimulatedCluster.LIVENESS_TIMEOUT_NANOS),
                "node=%s reports no blocked recovery",
                wiped);
        cluster.getTrace().recordEvent(TraceEvent.RECOVERY_FORCED, wiped);
        Objects.requireNonNull(wiped.findProcess()).forceRecovery();

        runStage();
        if (random.nextBoolean()) {
            cluster.getLastLeader(
                            random.nextInt(cluster.getTopology().sharding().getGroupCount()))
                    .crashProcess();
            runStage();
        }
        cluster.healNodes(cluster.getNodes());
    }

    private void runStage() {
        scheduler.runFor(random.nextLong(MILLISECOND, MAX_STAGE_NANOS));
    }

    private static boolean isBlocked(SimulatedNode node) {
        NodeProcess process = node.findProcess();
        return process != null && !process.listBlockedRecoveries().isEmpty();
    }
}
