package io.sagaledger.bench;

import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.client.HistoryFile;
import io.sagaledger.bench.cluster.TargetCluster;
import io.sagaledger.bench.metrics.ViolationLog;
import io.sagaledger.bench.process.ChildGenerators;
import io.sagaledger.bench.process.GeneratorProcesses;
import io.sagaledger.bench.report.Report;
import io.sagaledger.bench.report.ReportMerger;
import io.sagaledger.bench.report.ReportWriter;
import io.sagaledger.bench.report.SummaryPrinter;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.NodeCache;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Measures a cluster under an open-loop workload or a recorded trace, and checks every answer.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:No violation",
            "1:A violation",
            "2:Invalid options or files, or the run could not be completed"
        })
public final class BenchCommand implements Callable<Integer> {
    private static final int EXIT_VIOLATION = 1;
    private static final int EXIT_ERROR = 2;
    private static final int MIN_TRAINED_RUN_SECONDS = 60;
    /** Roughly how many accounts a run creates and checks per second. */
    private static final int ACCOUNTS_PER_SECOND = 500_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BenchOptions options;

    private final Duration sagaLimit;

    public BenchCommand() {
        this(DeadlineChecker.PROMISED_LIMIT);
    }

    /** A shorter {@code sagaLimit} lets a test observe an overdue hold without waiting 30 s. */
    BenchCommand(Duration sagaLimit) {
        this.sagaLimit = sagaLimit;
    }

    @Override
    public Integer call() throws InterruptedException {
        options.validateOptions(spec.commandLine());
        PrintWriter output = spec.commandLine().getOut();
        PrintWriter progress = spec.commandLine().getErr();
        try {
            if (!options.mergedReportFiles.isEmpty()) {
                output.println(ReportWriter.formatJson(ReportMerger.mergeReports(options.mergedReportFiles)));
                return 0;
            }
            Files.createDirectories(options.outputFile.toAbsolutePath().resolveSibling(""));
            new ProcessDivision(options).divideLoad();
            Report report = runScenario(options.createScenario(), progress);
            new SummaryPrinter(output).printSummary(report);
            Path htmlFile = ReportWriter.writeReport(report, options.outputFile);
            output.println("Wrote " + options.outputFile + " and " + htmlFile);
            return report.violationCount() == 0 ? 0 : EXIT_VIOLATION;
        } catch (NoSuchFileException exception) {
            progress.println("error: no such file or directory: " + exception.getFile());
        } catch (IOException | IllegalArgumentException exception) {
            progress.println("error: " + exception.getMessage());
        }
        return EXIT_ERROR;
    }

    private Report runScenario(Scenario scenario, PrintWriter progress) throws IOException, InterruptedException {
        Path violationFile = Path.of(options.outputFile + ".violations.log");
        var violationWriter = new PrintWriter(Files.newBufferedWriter(violationFile), true);
        var violationLog = new ViolationLog(violationWriter::println);
        try (violationWriter;
                HistoryFile history = options.historyFile == null ? null : new HistoryFile(options.historyFile);
                TargetCluster cluster = openCluster(scenario, progress);
                var children = new ChildGenerators(violationLog)) {
            try {
                for (List<String> arguments : new ProcessDivision(options)
                        .createChildArguments(spec.commandLine().getParseResult(), cluster.getClusterFile())) {
                    children.startChild(ChildGeneratorMain.class, arguments);
                }
                return new Benchmark(
                                options,
                                scenario,
                                cluster,
                                sagaLimit,
                                violationLog,
                                progress,
                                new GeneratorProcesses(children, null))
                        .runBenchmark(history);
            } catch (IOException | InterruptedException exception) {
                if (!children.hasFailed()) {
                    throw exception;
                }
                var _ = Thread.interrupted();
                throw new IOException("a generator process has exited with an error", exception);
            }
        } finally {
            violationLog
                    .getCountsByKind()
                    .forEach((kind, count) -> progress.printf("%d violations of the kind: %s%n", count, kind));
            if (violationLog.getViolationCount() == 0) {
                Files.delete(violationFile);
            } else {
                progress.println((violationWriter.checkError()
                                ? "warning: cannot write every violation to "
                                : "Every violation is in ")
                        + violationFile);
            }
        }
    }

    /** A short run would take more than twice as long with the training. */
    private static void trainMissingCache(Scenario scenario, PrintWriter progress) throws InterruptedException {
        NodeCache cache = NodeCache.findCurrent();
        int runSeconds = scenario.getPhases().getLast().endSecond()
                + scenario.getAccounts().count() / ACCOUNTS_PER_SECOND;
        if (cache == null || cache.exists() || runSeconds < MIN_TRAINED_RUN_SECONDS) {
            return;
        }
        try {
            CacheTrainer.trainCache(cache, progress);
        } catch (IOException exception) {
            progress.println("warning: the nodes start without an ahead-of-time cache: " + exception.getMessage());
        }
    }

    private TargetCluster openCluster(Scenario scenario, PrintWriter progress)
            throws IOException, InterruptedException {
        if (options.clusterFile != null) {
            return TargetCluster.openExisting(options.clusterFile);
        }
        trainMissingCache(scenario, progress);
        progress.println("Starting a local cluster");
        return TargetCluster.startTemporary(
                new ClusterOptions(options.nodesPerSite, options.shardCount, options.network, 0, options.usesTls()),
                options.computeNodeHeapMebibytes(),
                options.localHistorySeconds,
                options.getFaults(scenario));
    }
}
