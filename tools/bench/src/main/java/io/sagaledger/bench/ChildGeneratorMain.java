package io.sagaledger.bench;

import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.client.HistoryFile;
import io.sagaledger.bench.cluster.TargetCluster;
import io.sagaledger.bench.metrics.ViolationLog;
import io.sagaledger.bench.process.ChildGenerators;
import io.sagaledger.bench.process.ChildResult;
import io.sagaledger.bench.process.GeneratorProcesses;
import io.sagaledger.bench.process.ParentLink;
import io.sagaledger.bench.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import picocli.CommandLine;

/** A generator that {@code bench} has started. It runs its part of the load, and reports through a {@link ParentLink}. */
final class ChildGeneratorMain {
    private static final int EXIT_ERROR = 2;

    private ChildGeneratorMain() {}

    /** The arguments are the parent's socket, and then options of {@code bench}. */
    public static void main(String[] arguments) {
        var options = new BenchOptions();
        new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(Arrays.copyOfRange(arguments, 1, arguments.length));
        var parent = new ParentLink();
        Thread.ofPlatform().name("bench-child").start(() -> runLoad(options, parent));
        try {
            parent.serveRequests(Path.of(arguments[0]));
            System.exit(0);
        } catch (IOException | RuntimeException exception) {
            exitWithError(options, exception);
        }
    }

    private static void runLoad(BenchOptions options, ParentLink parent) {
        var violationLog = new ViolationLog(parent::addViolation);
        try (TargetCluster cluster = TargetCluster.openExisting(Objects.requireNonNull(options.clusterFile));
                HistoryFile history = options.historyFile == null ? null : new HistoryFile(options.historyFile);
                var children = new ChildGenerators(violationLog)) {
            Report report = new Benchmark(
                            options,
                            options.createScenario(),
                            cluster,
                            DeadlineChecker.PROMISED_LIMIT,
                            violationLog,
                            new PrintWriter(Writer.nullWriter()),
                            new GeneratorProcesses(children, parent))
                    .runBenchmark(history);
            parent.setResult(new ChildResult(
                    report.missCauses(),
                    report.checks().keyCount(),
                    report.checks().accountCount(),
                    report.generatorDescriptorPercent()));
        } catch (IOException | InterruptedException | RuntimeException exception) {
            exitWithError(options, exception);
        }
    }

    @SuppressWarnings("SystemExitOutsideMain") // The main thread is blocked on the socket.
    private static void exitWithError(BenchOptions options, Exception exception) {
        System.err.println("error: generator %s: %s".formatted(options.generator, exception));
        System.exit(EXIT_ERROR);
    }
}
