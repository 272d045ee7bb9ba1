package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.simulator.runtime.TraceEvent;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
    private static final int MIN_SEED_COUNT = 40;

    /** Any change of timing gives each seed another run, so a rare event can need more than the minimum. */
    private static final int MAX_SEED_COUNT = 200;

    /** At most four simulations share the heap of the test JVM. */
    private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

    @Test
    void fixedSeedsPassAndCoverEveryKindOfEvent() throws Exception {
        // A snapshot transfer fails in only 2% of the seeds, so RecoveryScenarioTest scripts one.
        Set<TraceEvent> uncovered = EnumSet.complementOf(EnumSet.of(TraceEvent.SNAPSHOT_FAILED));
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            List<Future<SimulationResult>> results = IntStream.rangeClosed(1, MAX_SEED_COUNT)
                    .mapToObj(seed -> executor.submit(() -> Simulation.runSeed(seed, null)))
                    .toList();
            for (int seed = 1; seed <= (uncovered.isEmpty() ? MIN_SEED_COUNT : MAX_SEED_COUNT); seed++) {
                SimulationResult result = results.get(seed - 1).get();
                assertThat(result.failure()).as("failure of seed=%d", seed).isNull();
                uncovered.removeAll(result.counts().keySet());
            }
        } finally {
            executor.shutdownNow();
            executor.close();
        }

        assertThat(uncovered).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void replaysSeedExactlyWithAndWithoutTrace(long seed) {
        List<String> lines = new ArrayList<>();

        SimulationResult traced = Simulation.runSeed(seed, lines::add);

        assertThat(Simulation.runSeed(seed, null)).isEqualTo(traced);
        assertThat(lines).anyMatch(line -> line.contains("FAULT_INJECTED"));
    }

    @Test
    void fixedSeedsPassOnAnAgedCluster() {
        assertThat(runCommand(0, "--aged", "--count=8", "--threads=" + THREAD_COUNT))
                .contains("8 of 8 seeds passed");
    }

    @Test
    void printsTheSameSummaryForAnyThreadCount() {
        String sequential = runCommand(0, "--seed=7", "--count=3", "--threads=1");

        assertThat(sequential).contains("3 of 3 seeds passed");
        assertThat(runCommand(0, "--seed=7", "--count=3", "--threads=2")).isEqualTo(sequential);
    }

    @Test
    void refusesInvalidOptions() {
        assertThat(runCommand(CommandLine.ExitCode.USAGE, "--count=0")).contains("must be at least 1");
        assertThat(runCommand(CommandLine.ExitCode.USAGE, "--count=2", "--trace"))
                .contains("--trace needs --count=1");
    }

    private static String runCommand(int expectedExitCode, String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        assertThat(new CommandLine(new SimulateCommand())
                        .setOut(writer)
                        .setErr(writer)
                        .execute(arguments))
                .isEqualTo(expectedExitCode);
        return output.toString();
    }
}
