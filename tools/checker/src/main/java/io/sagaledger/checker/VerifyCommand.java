package io.sagaledger.checker;

import io.sagaledger.checker.check.CheckResult;
import io.sagaledger.checker.check.HistoryChecker;
import io.sagaledger.checker.fault.Fault;
import io.sagaledger.checker.fault.FaultSchedule;
import io.sagaledger.checker.history.Event;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.workload.HttpApi;
import io.sagaledger.checker.workload.Workload;
import io.sagaledger.checker.workload.WorkloadOptions;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code verify} command. */
@Command(
        name = "verify",
        description = "Checks every promise from outside, on a local cluster under faults.",
        showDefaultValues = true,
        sortOptions = false)
public final class VerifyCommand implements Callable<Integer> {
    private static final String HISTORY_FILE_NAME = "history.ndjson";
    /** Far above what the clients open, and low enough for runaway_bank to reach its share. */
    private static final String SAGA_LIMIT_SETTING = "tuning: {max_in_flight_sagas_per_shard: 3000}\n";

    /** The load is low, so small JVMs without the optimizing compiler let several runs share a host. */
    private static final List<String> NODE_JAVA_OPTIONS =
            List.of("-Xms64m", "-Xmx768m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1");

    @Option(names = "--seed", description = "Seeds the fault schedule and the clients.")
    long seed = 1;

    @Option(names = "--duration-s", description = "How long the clients run; a fault in progress is finished.")
    int durationSeconds = 120;

    @Option(names = "--rounds", description = "Continues past the duration until every fault has run this many times.")
    int minRoundCount;

    @Option(names = "--rate", description = "Client scenarios started per second; each has about three requests.")
    int scenariosPerSecond = 60;

    @Option(names = "--nodes-per-site", description = "Nodes in each of the five sites.")
    int nodesPerSite = 2;

    @Option(names = "--shards", description = "The shard count.")
    int shardCount = 10;

    @Option(names = "--aged", description = "Starts a generation before the clients, so that all ids are long.")
    boolean aged;

    @Option(names = "--network", description = "wan, wan-rtt or none.")
    NetworkProfile network = NetworkProfile.WAN;

    @Option(names = "--faults", split = ",", description = "The faults of the schedule.")
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));

    @Option(names = "--delivery", description = "How the approving bank gets its messages: push, pull or alternating.")
    WorkloadOptions.Delivery delivery = WorkloadOptions.Delivery.ALTERNATING;

    @Option(
            names = "--output-directory",
            description = "Receives the history and node logs. Default: a new temporary directory.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--history", description = "Checks this saved history instead of recording one.")
    @Nullable
    Path savedHistory;

    @Option(
            names = "--cluster",
            description = "Records against the cluster of this cluster.json and injects no faults.")
    @Nullable
    Path clusterFile;

    @Option(
            names = "--approval-host",
            description = "The address of this host at which the nodes reach the approval endpoint.")
    String approvalHost = "127.0.0.1";

    @Option(
            names = "--outage-s",
            description = "With --cluster: the longest time for which faults remove the majority.")
    int outageSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        Path historyPath = savedHistory == null ? recordHistory() : savedHistory;
        List<Event> events = HistoryFile.readEvents(historyPath);
        List<CheckResult> results = HistoryChecker.checkEvents(events);
        System.out.print(Report.formatReport(events, results));
        boolean passed = results.stream().allMatch(CheckResult::hasPassed);
        System.out.printf("%s. History: %s%n", passed ? "PASSED" : "FAILED", historyPath);
        return passed ? 0 : 1;
    }

    private void validateOptions() {
        if (durationSeconds < 1 || scenariosPerSecond < 1) {
            throw new IllegalArgumentException(
                    "--duration-s=%d and --rate=%d must be positive".formatted(durationSeconds, scenariosPerSecond));
        }
        if (minRoundCount < 0 || (minRoundCount > 0 && clusterFile != null)) {
            throw new IllegalArgumentException(
                    "--rounds=%d must not be negative, and excludes --cluster".formatted(minRoundCount));
        }
        if (aged && clusterFile != null) {
            throw new IllegalArgumentException("--aged excludes --cluster");
        }
        if (outageSeconds < 0 || (outageSeconds > 0 && clusterFile == null)) {
            throw new IllegalArgumentException(
                    "--outage-s=%d must not be negative, and needs --cluster".formatted(outageSeconds));
        }
    }

    private Path recordHistory() throws IOException, InterruptedException {
        Path directory = outputDirectory == null
                ? Files.createTempDirectory("sagaledger-verify-" + seed + "-")
                : Files.createDirectories(outputDirectory);
        WorkloadOptions options = new WorkloadOptions(seed, scenariosPerSecond, approvalHost, outageSeconds, delivery);
        System.out.printf("Recording seed %d for %d s in %s%n", seed, durationSeconds, directory);
        try (HistoryFile history = new HistoryFile(directory.resolve(HISTORY_FILE_NAME))) {
            if (clusterFile == null) {
                recordLocalCluster(history, options, directory);
            } else {
                try (HttpApi api = new HttpApi(ClusterFile.readFrom(clusterFile))) {
                    new Workload(api, history, options).recordHistory(() -> {
                        System.out.println("Clients started");
                        Thread.sleep(Duration.ofSeconds(durationSeconds));
                    });
                }
            }
        }
        return directory.resolve(HISTORY_FILE_NAME);
    }

    private void recordLocalCluster(HistoryFile history, WorkloadOptions options, Path directory)
            throws IOException, InterruptedException {
        try (LocalCluster cluster =
                LocalCluster.createTemporary(new ClusterOptions(nodesPerSite, shardCount, network))) {
            cluster.addNodeJavaOptions(NODE_JAVA_OPTIONS);
            Files.writeString(cluster.getConfigFile(), SAGA_LIMIT_SETTING, StandardOpenOption.APPEND);
            cluster.enableClockOffsets();
            cluster.enableResourceFaults();
            cluster.startNodes();
            if (aged) {
                cluster.getFaults().startGeneration();
            }
            try (HttpApi api = new HttpApi(cluster.readClusterFile())) {
                FaultSchedule schedule = new FaultSchedule(cluster, api, history, seed);
                new Workload(api, history, options)
                        .recordHistory(() -> schedule.injectFaults(
                                faults, Duration.ofSeconds(durationSeconds), minRoundCount, System.out::println));
                schedule.checkNodes();
            } finally {
                for (ClusterFile.Node node : cluster.getNodes()) {
                    cluster.copyLog(node.id(), directory.resolve(node.id() + ".log"));
                }
            }
        }
    }
}
