package io.sagaledger.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.load.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ProcessDivisionTest {
    @Test
    void givesChildrenTheSameRunAndTheRestOfTheLoad() throws IOException {
        var parent = new BenchOptions();
        CommandLine.ParseResult parsed = parseOptions(
                parent,
                "--workload=scheme --processes=3 --rate=900,1800 --accounts=9000 --shards=5 --fault=1:pause:s2,s3 --fault=2:silence=30:b1"
                        .split(" "));
        var division = new ProcessDivision(parent);
        division.divideLoad();

        List<BenchOptions> generators = new ArrayList<>(List.of(parent));
        for (List<String> arguments : division.createChildArguments(parsed, Path.of("cluster.json"))) {
            generators.add(new BenchOptions());
            parseOptions(generators.getLast(), arguments.toArray(String[]::new));
        }
        List<Scenario> scenarios = new ArrayList<>();
        for (BenchOptions generator : generators) {
            scenarios.add(generator.createScenario());
        }

        assertThat(generators)
                .allMatch(generator ->
                        generator.getGroup().runId() == parent.getGroup().runId()
                                && generator.faults.equals(parent.faults));
        assertThat(scenarios)
                .extracting(Scenario::getAccounts)
                .containsExactly(new AccountRange(1, 3000), new AccountRange(3001, 3000), new AccountRange(6001, 3000));
        assertThat(scenarios.stream()
                        .mapToDouble(scenario -> scenario.getPhases().getLast().rate())
                        .sum())
                .isBetween(1799.99, 1800.01);
        assertThat(division.getReportedPhases(scenarios.getFirst()))
                .extracting(Phase::rate)
                .containsExactly(900.0, 1800.0);
    }

    /** F532. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--protocol=iso20022",
                "--caps=half-used",
                "--aliases=both",
                "--transaction-ids",
                "--pull-fraction=1"
            })
    void givesChildrenTheOptionsOfTheBanks(String option) {
        var parent = new BenchOptions();
        CommandLine.ParseResult parsed = parseOptions(
                parent, new String[] {"--workload=scheme", "--processes=2", "--close-windows-s=5", "--tls", option});
        var division = new ProcessDivision(parent);
        division.divideLoad();
        var child = new BenchOptions();
        parseOptions(
                child,
                division.createChildArguments(parsed, Path.of("cluster.json"))
                        .getFirst()
                        .toArray(String[]::new));

        assertThat(child)
                .usingRecursiveComparison()
                .comparingOnlyFields("protocol", "caps", "aliases", "sendsTransactionIds", "pullFraction")
                .isEqualTo(parent);
        assertThat(child.windowSeconds).isNull();
        assertThat(child.tls).isFalse();
    }

    private static CommandLine.ParseResult parseOptions(BenchOptions options, String[] arguments) {
        return new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(arguments);
    }
}
