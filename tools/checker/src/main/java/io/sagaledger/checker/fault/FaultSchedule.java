package io.sagaledger.checker.fault;

import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.checker.history.SiteFault;
import io.sagaledger.checker.workload.HttpApi;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Injects faults in a seeded order. Each starts on a recovered cluster, so that disk losses never add up. */
public final class FaultSchedule {
    /** A site that has recovered takes its shards back within this time, which belongs to its fault. */
    private static final Duration RETURN_DURATION = Duration.ofSeconds(13);

    private final LocalCluster cluster;
    private final HttpApi api;
    private final HistoryFile history;
    private final NodeSupervisor supervisor;
    private final List<String> sites;
    private final long seed;
    private final Random random;

    public FaultSchedule(LocalCluster cluster, HttpApi api, HistoryFile history, long seed) {
        this.cluster = cluster;
        this.api = api;
        this.history = history;
        this.supervisor = new NodeSupervisor(cluster, api, history);
        this.sites = api.listSites();
        this.seed = seed;
        // The first values of Random are similar for consecutive seeds.
        this.random = Random.from(new SplittableRandom(seed));
    }

    /** Runs rounds of all {@code faults} until {@code duration} has passed and {@code minRoundCount} are complete, and finishes the fault in progress. */
    public void injectFaults(List<Fault> faults, Duration duration, int minRoundCount, Consumer<String> progress)
            throws IOException, InterruptedException {
        Instant start = Instant.now();
        List<Fault> round = new ArrayList<>(faults);
        long healthySinceMicros = 0;
        Thread.sleep(FaultContext.SHORT_FAULT);
        for (int index = 0;
                index / round.size() < minRoundCount || Instant.now().isBefore(start.plus(duration));
                index++) {
            if (index % round.size() == 0) {
                Collections.shuffle(round, random);
            }
            FaultContext context = createContext(round.get(index % round.size()), index / round.size());
            progress.accept("%4d s  %s %s"
                    .formatted(Duration.between(start, Instant.now()).toSeconds(), context.fault(), context.sites()));
            long startMicros = Micros.readClock();
            injectFault(context);
            supervisor.waitUntilRecovered(sites);
            if (context.fault().isConfinedToOneSite()) {
                Thread.sleep(RETURN_DURATION);
                history.appendEvent(new SiteFault(
                        context.fault().name(),
                        context.sites().getFirst(),
                        healthySinceMicros,
                        startMicros,
                        Micros.readClock()));
            } else {
                healthySinceMicros = Micros.readClock();
            }
            Thread.sleep(context.generateDuration(500, 3_000));
        }
    }

    /** Records a failure if a node has exited by itself or has logged a divergence. */
    public void checkNodes() {
        try {
            supervisor.checkLogs();
            supervisor.checkProcesses();
        } catch (IOException exception) {
            history.appendEvent(new RunFailure(exception.toString()));
        }
    }

    /** The first target rotates, so five consecutive seeds or rounds aim a fault at five different sites. */
    private FaultContext createContext(Fault fault, int roundIndex) {
        List<String> targets = new ArrayList<>(sites);
        String firstTarget =
                targets.remove(Math.floorMod(seed + roundIndex + fault.name().hashCode(), sites.size()));
        Collections.shuffle(targets, random);
        targets.addFirst(firstTarget);
        return new FaultContext(fault, targets, random, cluster, supervisor, history);
    }

    private void injectFault(FaultContext context) throws IOException, InterruptedException {
        HostFaults hosts = new HostFaults(context);
        NetworkFaults network = new NetworkFaults(context);
        switch (context.fault()) {
            case SITE_AND_MACHINE_LOSS -> hosts.destroySiteAndMachine();
            case SITE_PARTITION -> network.isolateSites(1);
            case SITE_PAUSE -> hosts.pauseSite();
            case TWO_SITE_PARTITION -> network.isolateSites(2);
            case ONE_WAY_PARTITION -> network.cutOneDirection();
            case BRIDGE_PARTITION -> network.createBridge();
            case FLAPPING -> network.flapLinks();
            case PACKET_LOSS -> network.losePackets();
            case BANDWIDTH_LIMIT -> network.limitBandwidth();
            case TCP_FAILURE -> network.blockTcp();
            case UDP_FAILURE -> network.blockUdp();
            case MTU_LIMIT -> network.limitPacketSize();
            case SICK_NODE -> network.degradeNode();
            case FAILURE_DURING_TAKEOVER -> hosts.killDuringTakeover();
            case FAILURE_DURING_CATCH_UP -> hosts.killDuringCatchUp();
            case MAJORITY_KILL -> hosts.killMajority();
            case CLUSTER_KILL -> hosts.killCluster();
            case OLD_DISK_RESTORE -> hosts.restoreOldDisk();
            case CLOCK_JUMP -> hosts.shiftClock();
            case TWO_SITE_CLOCK_JUMP -> hosts.shiftTwoClocksInPartition();
            case POWER_LOSS_WITH_SITE_DOWN -> new RecoveryFaults(context).rebootWithSiteDown(4);
            case TWO_REBOOTS_WITH_SITE_DOWN -> new RecoveryFaults(context).rebootWithSiteDown(2);
            case FORCED_RECOVERY -> new RecoveryFaults(context).forceRecovery();
            case SITE_POWER_LOSS -> hosts.cutSitePower();
            case SITE_BANDWIDTH_LIMIT -> network.limitSiteBandwidth();
            case SITE_UDP_FAILURE -> network.blockSiteUdp();
            case LOSSY_LINK -> network.degradeOneLink();
            case WORKER_HANG -> new ResourceFaults(context).injectFault("hang-workers", "thread_stalled");
            case DISK_HANG -> new ResourceFaults(context).injectFault("hang-disk", "disk_stalled");
            case LOG_HANG -> new ResourceFaults(context).injectFault("hang-log", "log_stalled");
            case DISK_FULL -> new ResourceFaults(context).injectFault("fill-disk", "disk_full");
            case SHARD_MOVE -> new PlacementFaults(context).moveShards();
            case RUNAWAY_BANK -> new ParticipantFaults(context, api).floodCluster();
        }
    }
}
