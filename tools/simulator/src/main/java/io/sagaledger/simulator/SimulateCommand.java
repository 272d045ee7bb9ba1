package io.sagaledger.simulator;

import java.io.PrintWriter;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code simulate} command. */
@Command(
        name = "simulate",
        description = "Runs the whole cluster under seeded faults in virtual time and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", defaultValue = "1", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--count",
            defaultValue = "1",
            description = "The number of consecutive seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount;

    @Option(names = "--threads", description = "The number of seeds that run at a time (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Prints every fault, election, commit and request of one seed.")
    private boolean traced;

    @Option(names = "--aged", description = "Starts a generation before the workload, so that all ids are large.")
    private boolean aged;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        validateOptions();
        // The nodes' log lines carry neither the seed nor the virtual time; the trace replaces them.
        System.setProperty("org.slf4j.simpleLogger.log.io.sagaledger", "off");
        SimulationReport report = new SimulationReport(spec.commandLine().getOut());
        AtomicLong startedCount = new AtomicLong();
        Callable<Object> worker = Executors.callable(() -> runSeeds(startedCount, report));
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<Object> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
                future.get();
            }
        }
        report.printSummary(aged);
        return report.hasFailures() ? 1 : 0;
    }

    private void validateOptions() {
        if (seedCount < 1 || threadCount < 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--count=%d and --threads=%d must be at least 1".formatted(seedCount, threadCount));
        }
        if (traced && seedCount > 1) {
            throw new ParameterException(spec.commandLine(), "--trace needs --count=1, not --count=" + seedCount);
        }
    }

    private void runSeeds(AtomicLong startedCount, SimulationReport report) {
        PrintWriter output = spec.commandLine().getOut();
        for (long index = startedCount.getAndIncrement(); index < seedCount; index = startedCount.getAndIncrement()) {
            Consumer<String> traceOutput = traced ? output::println : null;
            SimulationResult result = aged
                    ? Simulation.runAgedSeed(firstSeed + index, traceOutput)
                    : Simulation.runSeed(firstSeed + index, traceOutput);
            if (traced && result.failure() != null) {
                result.failure().printStackTrace(output);
            }
            report.addResult(result);
        }
    }
}
