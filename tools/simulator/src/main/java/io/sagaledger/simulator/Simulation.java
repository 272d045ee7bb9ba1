package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedGateway;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.fault.ArchiveOutages;
import io.sagaledger.simulator.fault.FaultInjector;
import io.sagaledger.simulator.fault.ForcedRecoveryPhase;
import io.sagaledger.simulator.fault.RollingUpgrade;
import io.sagaledger.simulator.history.HistoryChecker;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.Trace;
import io.sagaledger.simulator.runtime.TraceEvent;
import io.sagaledger.simulator.workload.ClosureProbe;
import io.sagaledger.simulator.workload.LivenessProbe;
import io.sagaledger.simulator.workload.RandomWorkload;
import io.sagaledger.simulator.workload.TailConflicts;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One seeded run: a random cluster under a random workload and random faults, then the liveness and history checks. */
public final class Simulation {
    private static final long MIN_FAULT_PHASE_NANOS = 3 * SECOND;
    private static final long MAX_FAULT_PHASE_NANOS = 25 * SECOND;
    private static final long MAX_LOADED_RECOVERY_NANOS = 2 * SECOND;
    private static final int MIN_COMPLETED_TRANSFERS = 3;

    private static final int RUNS_PER_UPGRADE = 3;

    private final long seed;
    private final SplittableRandom random;
    private final ClusterConfig config;
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Trace trace;
    private final RecordingClient client;
    private final RandomWorkload workload;
    private final LivenessProbe probe;
    private final ClosureProbe closures;
    private final HistoryChecker historyChecker;
    private final RollingUpgrade upgrade;
    private final boolean upgrades;
    private final SplittableRandom archiveRandom;

    private Simulation(long seed, @Nullable Consumer<String> traceOutput) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        config = ClusterConfig.createRandom(random.split());
        SplittableRandom upgradeRandom = new SplittableRandom(~seed);
        upgrades = upgradeRandom.nextInt(RUNS_PER_UPGRADE) == 0;
        cluster = new SimulatedCluster(
                config,
                upgrades ? RollingUpgrade.OLD_RELEASE : FeatureLevelConfig.DEFAULT,
                random.split(),
                traceOutput);
        scheduler = cluster.getScheduler();
        trace = cluster.getTrace();
        var gateway = new SimulatedGateway(random.split());
        client = new RecordingClient(cluster, gateway);
        workload = new RandomWorkload(cluster, client, random.split());
        probe = new LivenessProbe(cluster.getTopology().sharding(), client);
        closures = new ClosureProbe(cluster, client, gateway, probe, random.split());
        historyChecker = new HistoryChecker(cluster, client);
        archiveRandom = new SplittableRandom(Long.reverse(seed));
        upgrade = new RollingUpgrade(cluster, client, upgradeRandom);
    }

    /** Runs {@code seed} on the calling thread. {@code traceOutput} receives one line per event, unless it is null. */
    public static SimulationResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        return new Simulation(seed, traceOutput).runPhases(false);
    }

    /** Like {@link #runSeed}, but a generation precedes the workload, so participants, tokens and transfers have large ids. */
    public static SimulationResult runAgedSeed(long seed, @Nullable Consumer<String> traceOutput) {
        return new Simulation(seed, traceOutput).runPhases(true);
    }

    private SimulationResult runPhases(boolean isAged) {
        Throwable failure = null;
        try {
            if (isAged) {
                runAgingPhase();
            }
            runStartupPhase();
            FaultInjector faults = new FaultInjector(cluster, random.split());
            runFaultPhase(faults);
            runMajorityPhase(faults.getMovingSites());
            runHealedPhase();
            if (random.nextBoolean() && cluster.getNodes().stream().noneMatch(SimulatedNode::isDamaged)) {
                runForcedRecoveryPhase();
            }
        } catch (RuntimeException | AssertionError | StackOverflowError error) {
            failure = error;
        }
        return new SimulationResult(
                seed,
                trace.getDigest(),
                scheduler.getNowNanos(),
                scheduler.getEventCount(),
                trace.getCounts(),
                failure);
    }

    /** Reboots every site and starts one late, so the others cannot prove that they have every entry. */
    private void runAgingPhase() {
        trace.recordEvent(TraceEvent.PHASE_STARTED, "aging");
        cluster.awaitServing();
        // Every shard confirms this write, and so has its feature level. Below level 5, a generation can count as
        // forced.
        client.executeRequest(
                cluster.getNodes().getFirst(),
                new PutParticipant("founder", Patch.ofAbsent(), "secret"),
                Response.SettingsExcerpt.class);
        cluster.getNodes().forEach(SimulatedNode::losePower);
        List<SimulatedNode> majority = cluster.getNodesOfSites(SimulatedCluster.SITES.subList(1, NodeIds.SITE_COUNT));
        cluster.healNodes(majority);
        long version = client.executeRequest(
                        majority.getFirst(),
                        new PutParticipant("aged", Patch.ofAbsent(), "secret"),
                        Response.SettingsExcerpt.class)
                .excerpt()
                .version();
        Invariant.WORKLOAD_COVERAGE.checkCondition(
                version >= Settings.FIRST_RECOVERED_VERSION, "no generation precedes settings version=%s", version);
        cluster.healNodes(cluster.getNodes());
    }

    private void runStartupPhase() {
        trace.recordEvent(TraceEvent.PHASE_STARTED, "startup", config);
        cluster.awaitServing();
        if (archiveRandom.nextBoolean()) {
            ArchiveOutages.enableArchive(cluster, client);
        }
        probe.createAccounts(cluster.getNodes().getFirst());
        closures.createAccounts();
        workload.startClients();
        boolean productive = scheduler.runUntil(
                () -> workload.getCompletedCount() >= MIN_COMPLETED_TRANSFERS, SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        Invariant.WORKLOAD_COVERAGE.checkCondition(
                productive, "the workload completed only %s transfers", workload.getCompletedCount());
    }

    private void runFaultPhase(FaultInjector faults) {
        trace.recordEvent(TraceEvent.PHASE_STARTED, "faults");
        faults.startFaults();
        workload.startRaces();
        ArchiveOutages.startOutages(cluster, archiveRandom);
        if (upgrades) {
            upgrade.startUpgrade();
        }
        scheduler.runFor(Randoms.generateLogUniform(random, MIN_FAULT_PHASE_NANOS, MAX_FAULT_PHASE_NANOS));
        faults.stopFaults();
        ArchiveOutages.stopOutages(cluster);
        upgrade.stopUpgrade();
        cluster.getApprovalEndpoint().setFailureProbability(0);
    }

    /**
     * Heals three recovered sites and requires progress there, while the other two keep their faults. If too many sites have rebooted for
     * that, it requires the same of four sites with undamaged disks while the fifth stays down.
     */
    private void runMajorityPhase(List<Integer> movingSites) {
        List<Integer> recoveredSites = listSites(movingSites, node -> node.isRecovered() && !node.isDamaged());
        List<Integer> undamagedSites = listSites(movingSites, node -> !node.isDamaged());
        if (recoveredSites.size() >= NodeIds.QUORUM_SIZE) {
            checkMajority(cluster.getNodesOfSites(Randoms.chooseElements(random, recoveredSites, NodeIds.QUORUM_SIZE)));
        } else if (undamagedSites.size() > NodeIds.QUORUM_SIZE) {
            List<SimulatedNode> majority =
                    cluster.getNodesOfSites(Randoms.chooseElements(random, undamagedSites, NodeIds.QUORUM_SIZE + 1));
            cluster.getNodes().stream().filter(node -> !majority.contains(node)).forEach(SimulatedNode::losePower);
            checkMajority(majority);
            trace.recordEvent(TraceEvent.REBOOTED_MAJORITY_CHECKED);
        }
    }

    private List<Integer> listSites(List<Integer> excludedSites, Predicate<SimulatedNode> condition) {
        return SimulatedCluster.SITES.stream()
                .filter(site -> !excludedSites.contains(site))
                .filter(site -> cluster.getNodesOfSites(List.of(site)).stream().allMatch(condition))
                .toList();
    }

    private void checkMajority(List<SimulatedNode> majority) {
        trace.recordEvent(TraceEvent.PHASE_STARTED, "majority", majority);
        cluster.healNodes(majority);
        checkLiveness(majority);
        trace.recordEvent(TraceEvent.MAJORITY_CHECKED);
    }

    private void runHealedPhase() {
        trace.recordEvent(TraceEvent.PHASE_STARTED, "healed");
        cluster.healNodes(cluster.getNodes());
        workload.setRunning(true);
        cluster.awaitServing();
        checkLiveness(cluster.getNodes());
        closures.checkClosures();
        trace.recordEvent(TraceEvent.PHASE_STARTED, "history check");
        historyChecker.checkHistory();
        if (upgrades) {
            upgrade.checkFeatureLevels();
        }
    }

    /** Comes last, because the promises do not hold for the entries that it loses. */
    private void runForcedRecoveryPhase() {
        trace.recordEvent(TraceEvent.PHASE_STARTED, "forced recovery");
        workload.setRunning(true);
        new TailConflicts(cluster, client, probe, random.split()).scheduleConflicts();
        closures.scheduleChanges();
        new ForcedRecoveryPhase(cluster, random.split()).loseEntries();
        cluster.awaitServing();
        checkLiveness(cluster.getNodes());
        historyChecker.awaitFinalState(cluster.getNodes().getFirst());
        closures.checkClosures();
        closures.checkLostAccounts();
        workload.getAliases().checkPayments();
        historyChecker.checkLosses();
    }

    private void checkLiveness(List<SimulatedNode> nodes) {
        scheduler.runFor(random.nextLong(MAX_LOADED_RECOVERY_NANOS));
        workload.setRunning(false);
        probe.checkProgress(Randoms.chooseElement(random, nodes));
        historyChecker.awaitAllOutcomes(Randoms.chooseElement(random, nodes));
    }
}
