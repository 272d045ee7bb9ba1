package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.simulator.runtime.InvariantViolationException;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.io.PrintWriter;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Prints failures as they occur and a summary at the end. Thread-safe. */
final class SimulationReport {
    private static final int PROGRESS_INTERVAL_SEEDS = 1000;

    private final PrintWriter output;
    private final Map<TraceEvent, Long> totals = new EnumMap<>(TraceEvent.class);
    private final Set<Long> failedSeeds = new TreeSet<>();
    private long seedCount;
    private long simulatedNanos;
    private long eventCount;
    private long digest;

    SimulationReport(PrintWriter output) {
        this.output = output;
    }

    synchronized void addResult(SimulationResult result) {
        seedCount++;
        simulatedNanos += result.simulatedNanos();
        eventCount += result.eventCount();
        digest += result.digest();
        result.counts().forEach((event, count) -> totals.merge(event, count, Long::sum));
        Throwable failure = result.failure();
        if (failure != null) {
            failedSeeds.add(result.seed());
            output.printf(
                    "seed %d failed at %d ms: %s%n",
                    result.seed(),
                    result.simulatedNanos() / MILLISECOND,
                    failure instanceof InvariantViolationException ? failure.getMessage() : failure);
        }
        if (seedCount % PROGRESS_INTERVAL_SEEDS == 0) {
            output.printf("%d seeds run, %d failed%n", seedCount, failedSeeds.size());
        }
        output.flush();
    }

    synchronized boolean hasFailures() {
        return !failedSeeds.isEmpty();
    }

    synchronized void printSummary(boolean aged) {
        totals.forEach((event, count) ->
                output.printf("%,15d %s%n", count, event.name().toLowerCase(Locale.ROOT)));
        output.printf(
                "%d of %d seeds passed: %,d events, %,d simulated seconds, digest %016x%n",
                seedCount - failedSeeds.size(), seedCount, eventCount, simulatedNanos / SECOND, digest);
        if (hasFailures()) {
            output.printf(
                    "Replay a failure with: sagaledger simulate --seed %d%s --trace%n",
                    failedSeeds.iterator().next(), aged ? " --aged" : "");
        }
        output.flush();
    }
}
