package io.sagaledger.checker.fault;

import io.sagaledger.checker.history.Micros;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.FileTrees;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Faults of processes, disks and clocks. None loses or rolls back more than two disks of a shard. */
final class HostFaults {
    private static final List<Duration> CLOCK_OFFSETS =
            List.of(Duration.ofSeconds(20), Duration.ofHours(1), Duration.ofDays(400));

    private final FaultContext context;
    private final LocalCluster cluster;
    private final NodeSupervisor supervisor;
    private final List<String> sites;

    HostFaults(FaultContext context) {
        this.context = context;
        this.cluster = context.cluster();
        this.supervisor = context.supervisor();
        this.sites = context.sites();
    }

    void destroySiteAndMachine() throws IOException, InterruptedException {
        List<ClusterFile.Node> candidates = cluster.resolveTargets(context.getSite(1));
        List<String> targets = List.of(
                sites.getFirst(),
                candidates.get(context.random().nextInt(candidates.size())).id());
        supervisor.destroyNodes(targets);
        context.waitForFaultDuration(FaultContext.LONG_FAULT, List.of());
        supervisor.startNodes(targets);
    }

    /** Stops a site, and starts it again without the witnesses that a reboot deletes. */
    void cutSitePower() throws IOException, InterruptedException {
        supervisor.killNodes(context.getSite(0));
        cluster.getFaults().deleteWitnesses(context.getSite(0));
        context.waitForFaultDuration(FaultContext.LONG_FAULT, List.of());
        supervisor.startNodes(context.getSite(0));
    }

    void pauseSite() throws IOException, InterruptedException {
        cluster.getFaults().pauseNodes(context.getSite(0));
        context.waitForFaultDuration(FaultContext.LONG_FAULT, context.getSite(0));
        cluster.getFaults().resumeNodes(context.getSite(0));
    }

    void killDuringTakeover() throws IOException, InterruptedException {
        supervisor.killNodes(context.getSite(0));
        Thread.sleep(context.generateDuration(500, 1_500));
        supervisor.killNodes(context.getSite(1));
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, List.of());
        supervisor.startNodes(sites.subList(0, 2));
    }

    /** Kills a site that is being rebuilt, or one of the sites that it copies from. */
    void killDuringCatchUp() throws IOException, InterruptedException {
        supervisor.destroyNodes(context.getSite(0));
        supervisor.startNodes(context.getSite(0));
        Thread.sleep(context.generateDuration(1_000, 3_500));
        List<String> secondTarget = context.getSite(context.random().nextInt(2));
        supervisor.killNodes(secondTarget);
        context.waitForFaultDuration(context.generateDuration(100, 2_000), List.of());
        supervisor.startNodes(secondTarget);
    }

    /** Kills three sites, and requires service from the two others plus one that restarts. */
    void killMajority() throws IOException, InterruptedException {
        long startMicros = Micros.readClock();
        supervisor.killNodes(sites.subList(0, 3));
        Thread.sleep(FaultContext.SHORT_FAULT);
        supervisor.startNodes(context.getSite(2));
        context.recordOutage(startMicros);
        supervisor.waitUntilRecovered(sites.subList(2, sites.size()));
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, List.of());
        supervisor.startNodes(sites.subList(0, 2));
    }

    /** Kills every node; in half of the cases the witnesses are lost too, as in a reboot. */
    void killCluster() throws IOException, InterruptedException {
        long startMicros = Micros.readClock();
        supervisor.killNodes(sites);
        if (context.random().nextBoolean()) {
            cluster.getFaults().deleteWitnesses(sites);
        }
        supervisor.startNodes(sites);
        context.recordOutage(startMicros);
    }

    /**
     * Sites 0, 1 and 2 commit alone. Then site 0 restarts from an earlier copy and reaches only sites 3 and 4. If it
     * voted, these three would elect a leader without the commits.
     */
    void restoreOldDisk() throws IOException, InterruptedException {
        List<String> target = context.getSite(0);
        supervisor.killNodes(target);
        for (ClusterFile.Node node : cluster.resolveTargets(target)) {
            FileTrees.copyTree(node.dataDirectory(), getCopyDirectory(node));
        }
        supervisor.startNodes(target);
        supervisor.waitUntilRecovered(target);
        cluster.getFaults().partitionNodes(sites.subList(3, 5));
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, sites.subList(3, 5));

        long startMicros = Micros.readClock();
        supervisor.killNodes(target);
        cluster.getFaults().partitionNodes(sites.subList(1, 3));
        for (ClusterFile.Node node : cluster.resolveTargets(target)) {
            FileTrees.deleteTree(node.dataDirectory());
            Files.move(getCopyDirectory(node), node.dataDirectory());
        }
        supervisor.startNodes(target);
        Thread.sleep(FaultContext.SHORT_FAULT.multipliedBy(2));
        cluster.getFaults().setCutLinks(Set.of());
        context.recordOutage(startMicros);
    }

    /** Moves one site's wall clock forward and backward. */
    void shiftClock() throws IOException, InterruptedException {
        Duration offset = CLOCK_OFFSETS.get(context.random().nextInt(CLOCK_OFFSETS.size()));
        for (Duration signedOffset : List.of(offset, offset.negated())) {
            cluster.setClockOffset(context.getSite(0), signedOffset);
            context.waitForFaultDuration(FaultContext.SHORT_FAULT, List.of());
        }
        cluster.setClockOffset(context.getSite(0), Duration.ZERO);
    }

    /** Puts two clocks an hour ahead while two other sites are cut off for longer than their clock samples live. */
    void shiftTwoClocksInPartition() throws IOException, InterruptedException {
        cluster.getFaults().partitionNodes(sites.subList(3, 5));
        cluster.setClockOffset(sites.subList(0, 2), Duration.ofHours(1));
        context.waitForFaultDuration(Duration.ofSeconds(15), sites.subList(3, 5));
        cluster.setClockOffset(sites.subList(0, 2), Duration.ZERO);
        cluster.getFaults().setCutLinks(Set.of());
    }

    private static Path getCopyDirectory(ClusterFile.Node node) {
        return node.dataDirectory().resolveSibling("data-copy");
    }
}
