package io.sagaledger.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.bench.FakeCluster.SiteBehaviour;
import io.sagaledger.bench.FakeLedger.Defect;
import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.metrics.LatencySummary;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

@Timeout(120)
class BenchCommandTest {
    private static final String LOAD_OPTIONS =
            " --accounts 1000 --rate 400 --duration-s 1 --warmup-s 0 --participants 2";
    private static final String TRANSFERS = "--workload transfers" + LOAD_OPTIONS;
    private static final String PRELOAD = TRANSFERS + " --preload-keys 2000";
    private static final String PEAK = "--workload peak" + LOAD_OPTIONS.replace("--duration-s 1", "--duration-s 2");

    @TempDir
    private Path directory;

    private Duration sagaLimit = DeadlineChecker.PROMISED_LIMIT;
    private final StringWriter console = new StringWriter();

    @Test
    void passesPeakOnCorrectLedgerAndReleasesItsHolds() throws IOException {
        var ledger = new FakeLedger(Defect.NONE);
        Path historyFile = directory.resolve("history.ndjson");

        assertThat(runOnCluster(ledger, SiteBehaviour.HEALTHY, PEAK + " --history " + historyFile))
                .as("%s", console)
                .isZero();

        JsonNode report = readReport();
        assertThat(report.path("miss_count").asInt(-1)).isZero();
        assertThat(report.at("/checks/key_count").asInt()).isEqualTo(800 + 38);
        assertThat(report.at("/other_latency_ms/read/count").asInt()).isEqualTo(800);
        assertThat(report.at("/checks/audit/open_holds").asLong()).isPositive();
        assertThat(ledger.sumAccounts("held")).isZero();
        assertThat(directory.resolve("report.html")).content().contains("\"workload\":\"peak\"");
        JsonNode firstAttempt =
                OperatorApi.JSON.readTree(Files.readAllLines(historyFile).getFirst());
        assertThat(firstAttempt.at("/response/balance")).isEqualTo(firstAttempt.at("/request/opening_balance"));
    }

    @Test
    void passesRunThatOutlastsTheKeyRetention() throws IOException {
        var ledger = new FakeLedger(Defect.EXPIRES_KEYS);
        assertThat(runOnCluster(ledger, SiteBehaviour.HEALTHY, TRANSFERS))
                .as("%s", console)
                .isZero();

        assertThat(ledger.getIdLookupCount()).isPositive();
        assertThat(readReport().at("/checks/key_count").asInt()).isEqualTo(1 + ledger.getIdLookupCount());
        assertThat(readReport().at("/checks/account_count").asInt()).isGreaterThan(300);
    }

    @Test
    void passesRunThatOutlastsTheHistoryRetention() throws IOException {
        assertThat(runOnCluster(new FakeLedger(Defect.EXPIRES_HISTORY), SiteBehaviour.HEALTHY, TRANSFERS))
                .as("%s", console)
                .isZero();
    }

    @Test
    void countsUnavailableArchiveAsMissAndRepeatsTheFinalLookups() throws IOException {
        assertThat(runOnCluster(new FakeLedger(Defect.CANNOT_READ_ARCHIVE), SiteBehaviour.HEALTHY, TRANSFERS))
                .as("%s", console)
                .isZero();

        assertThat(readReport().at("/miss_causes/archive_unavailable").asInt()).isOne();
        assertThat(readReport().at("/checks/key_count").asInt()).isEqualTo(400);
        assertThat(console.toString()).contains("FAIL");
    }

    @Test
    void releasesHoldWhoseCreationWasNotAnswered() throws IOException {
        var ledger = new FakeLedger(Defect.LOSES_HOLD_RESPONSE);

        assertThat(runOnCluster(ledger, SiteBehaviour.HEALTHY, PEAK))
                .as("%s", console)
                .isZero();

        assertThat(readReport().path("miss_count").asInt()).isOne();
        assertThat(directory.resolve("report.html"))
                .content()
                .contains("\"verdict\":{\"outcome\":\"FAIL\",\"reasons\":[\"Misses at ");
        assertThat(ledger.sumAccounts("held")).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "FORGETS_TRANSFER, false, got status=404",
        "DELETES_RETAINED_HISTORY, false, got status=404",
        "CREDITS_TWICE, false, expected balance+held=",
        "WRONG_FEE, false, expected fee=",
        "APPLIES_REFUSED_TRANSFER, false, observation=REFUSED",
        "CREATES_MONEY, false, expected issued=balances+openHolds",
        "FINISHES_TRANSFER_LATE, false, ms after its first step",
        "SETTLES_HOLD_LATE, true, ms after its accept",
        "NEVER_FINISHES_TRANSFER, false, expected a terminal state",
        "IGNORES_LIMIT, true, expected a compensation",
        "IGNORES_KEYS, true, expected Outcome"
    })
    void failsOnWrongAnswer(Defect defect, boolean peak, String expectedMessage) throws IOException {
        assertThat(runOnCluster(new FakeLedger(defect), SiteBehaviour.HEALTHY, peak ? PEAK : TRANSFERS))
                .as("%s", console)
                .isEqualTo(1);
        assertThat(readReport().path("violations").toString()).contains(expectedMessage);
    }

    @Test
    void failsWhenHoldsNoLongerExpire() throws IOException {
        sagaLimit = Duration.ofSeconds(1);

        assertThat(runOnCluster(new FakeLedger(Defect.NEVER_EXPIRES_HOLD), SiteBehaviour.HEALTHY, TRANSFERS))
                .as("%s", console)
                .isEqualTo(1);
        assertThat(readReport().at("/violations/0").asText()).startsWith("P4").contains("state=HELD");
    }

    @Test
    void failsWhenHoldOfTraceIsReleasedLate() throws IOException {
        Files.writeString(directory.resolve("expected.json"), "{\"accounts\": 2, \"opening_balance\": 1000}");
        Files.writeString(directory.resolve("trace.csv"), """
                offset_us,site,op,key,payer,payee,amount,timeout_ms,ref
                0,s1,authorize,h1,1,2,300,1,
                """);

        assertThat(runOnCluster(
                        new FakeLedger(Defect.RELEASES_HOLD_LATE), SiteBehaviour.HEALTHY, "--trace " + directory))
                .as("%s", console)
                .isEqualTo(1);
        assertThat(readReport().at("/violations/0").asText()).startsWith("P4").contains("38000 ms after its deadline");
    }

    @ParameterizedTest
    @CsvSource({
        "writes, NONE, 0",
        "holds, NONE, 0",
        "holds, REFUSES_FLOOD, 700",
        "decisions, NONE, 0",
        "accounts, REFUSES_FLOOD, 700",
        "entries, REFUSES_FLOOD, 700"
    })
    void reportsFloodApartFromOtherParticipants(String kind, Defect defect, int floodMissCount) throws IOException {
        var ledger = new FakeLedger(defect);

        assertThat(runOnCluster(
                        ledger,
                        SiteBehaviour.HEALTHY,
                        "--workload noisy-neighbor --flood-rate 700 --flood " + kind + LOAD_OPTIONS))
                .as("%s", console)
                .isZero();

        JsonNode report = readReport();
        assertThat(report.at("/latency_ms/count").asInt()).isEqualTo(400);
        assertThat(report.path("miss_count").asInt(-1)).isZero();
        assertThat(report.path("miss_causes")).isEmpty();
        assertThat(report.at("/flood/kind").asText()).isEqualTo(kind);
        assertThat(report.at("/flood/served_per_s").asInt(-1)).isEqualTo(700 - floodMissCount);
        assertThat(report.at("/flood/miss_causes/overloaded").asInt()).isEqualTo(floodMissCount);
        assertThat(ledger.sumAccounts("held")).isZero();
    }

    @Test
    void measuresBeforeAndAfterPreloadAndChecksPreloadedKeys() throws IOException {
        assertThat(runOnCluster(new FakeLedger(Defect.NONE), SiteBehaviour.HEALTHY, PRELOAD))
                .as("%s", console)
                .isZero();

        JsonNode report = readReport();
        assertThat(report.at("/rates_before_preload/0/latency_ms/count").asInt())
                .isEqualTo(400);
        assertThat(report.at("/rates/0/latency_ms/count").asInt()).isEqualTo(400);
        assertThat(report.at("/preload/segment_rates")).hasSize(23);
        assertThat(report.at("/preload/full_per_s").asLong()).isPositive();
        assertThat(report.at("/preload/retried_key_count").asInt()).isEqualTo(2_000);
        assertThat(report.at("/checks/key_count").asInt()).isEqualTo(400 + 2_310 + 400);
    }

    @Test
    void failsWhenPreloadEvictsEarliestKey() throws IOException {
        assertThat(runOnCluster(new FakeLedger(Defect.EVICTS_OLDEST_KEY), SiteBehaviour.HEALTHY, PRELOAD))
                .as("%s", console)
                .isEqualTo(1);

        assertThat(readReport().path("violations").toString()).contains("after the preload: expected Outcome");
    }

    @Test
    void routesEachPayerToTheNodeThatHostsItsShard() throws IOException {
        try (var cluster =
                new FakeCluster(new FakeLedger(Defect.NONE), 2, SiteBehaviour.HEALTHY, SiteBehaviour.HEALTHY)) {
            assertThat(runCommand(TRANSFERS.replace("--accounts 1000", "--accounts 4") + " --route-by-shard --cluster "
                            + cluster.writeClusterFile(directory)))
                    .as("%s", console)
                    .isZero();

            // Of two shards, the server gives shard 0 to account 3, and shard 1 to accounts 2 and 4.
            assertThat(cluster.getPayers(0)).containsExactlyInAnyOrder(2L, 4L);
            assertThat(cluster.getPayers(1)).containsExactly(3L);
        }
    }

    @Test
    void refusesRoutingToNodesOutsideTheClusterFile() throws IOException {
        assertThat(runOnCluster(new FakeLedger(Defect.NONE), SiteBehaviour.HEALTHY, TRANSFERS + " --route-by-shard"))
                .isEqualTo(2);
        assertThat(console.toString()).contains("needs every shard of site=s1");
    }

    @Test
    void mergesItsOwnReports() throws IOException {
        runOnCluster(new FakeLedger(Defect.NONE), SiteBehaviour.HEALTHY, TRANSFERS);
        String reportFile = directory.resolve("report.json").toString();
        var output = new StringWriter();

        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output, true))
                .execute("--merge", reportFile, reportFile);

        assertThat(exitCode).isZero();
        JsonNode latency = OperatorApi.JSON.readTree(output.toString()).at("/0/latency_ms");
        assertThat(latency.path("count").asInt()).isEqualTo(800);
        assertThat(latency.path("p99").asDouble())
                .isGreaterThanOrEqualTo(readReport().at("/latency_ms/p99").asDouble());
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSES_TRANSFER", "EXPIRES_TRANSFER"})
    void countsMissAsInfinitelySlow(Defect defect) throws IOException {
        assertThat(runOnCluster(new FakeLedger(defect), SiteBehaviour.HEALTHY, TRANSFERS))
                .as("%s", console)
                .isZero();

        assertThat(readReport().path("miss_count").asInt()).isEqualTo(1);
        assertThat(readReport().at("/latency_ms/max").asDouble()).isEqualTo(LatencySummary.INFINITE_MILLIS);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HEALTHY")
    void resendsWithSameKeyAtAnotherSite(SiteBehaviour behaviour) throws IOException {
        assertThat(runOnCluster(new FakeLedger(Defect.NONE), behaviour, TRANSFERS))
                .as("%s", console)
                .isZero();

        assertThat(readReport().path("miss_count").asInt(-1)).isZero();
        assertThat(readReport().path("completed_per_s").asInt()).isEqualTo(400);
    }

    @Test
    void replaysTraceWithDecisionsThatWaitForTheirHolds() throws IOException {
        Files.writeString(
                directory.resolve("expected.json"), "{\"accounts\": 3, \"opening_balance\": 1000, \"note\": 1}");
        Files.writeString(directory.resolve("trace.csv"), """
                offset_us,site,op,key,payer,payee,amount,timeout_ms,ref
                0,s1,authorize,"h""é1",1,2,300,60000,
                0,s2,accept,,1,,100,,"h""é1"
                5,s1,authorize,open,2,3,50,60000,
                10,s1,transfer,t1,3,1,10,,
                10,s2,transfer,t1,3,1,10,,
                20,s2,transfer,t2,3,1,5000,,
                30,s2,get_transfer,,3,,,,t1
                30,s2,get_account,,3,,,,
                """);
        var ledger = new FakeLedger(Defect.NONE);

        assertThat(runOnCluster(ledger, SiteBehaviour.HEALTHY, "--trace " + directory))
                .as("%s", console)
                .isZero();

        assertThat(readReport().path("completed_per_s").asInt()).isEqualTo(2);
        assertThat(readReport().path("terminal_per_s").asInt()).isEqualTo(3);
        assertThat(readReport().path("miss_count").asInt(-1)).isZero();
        assertThat(ledger.sumAccounts("held")).isEqualTo(52);
        assertThat(runOnCluster(ledger, SiteBehaviour.HEALTHY, "--trace " + directory))
                .isEqualTo(2);
        assertThat(console.toString()).contains("already exists");
    }

    @ParameterizedTest
    @CsvSource({
        "--seed 1, --workload or --trace is required",
        "--workload peak --rate 0, --rate=0.0",
        "--workload hot-payee --accounts 3, --accounts=3",
        "--workload peak --fault 5:stop:s1, action=stop",
        "--workload peak --fault 5:kill, requires a target",
        "--workload peak --preload-keys 5, requires --workload transfers",
        "--workload transfers --preload-keys -1, --preload-keys=-1",
        "--workload peak --flood holds, require --workload noisy-neighbor",
        "--workload noisy-neighbor --flood-rate 0, --flood-rate=0.0",
        "--trace absent --rate 5, cannot be combined",
        "--trace absent, has no file trace.csv"
    })
    void namesInvalidOption(String arguments, String expectedMessage) {
        assertThat(runCommand(arguments)).isEqualTo(2);
        assertThat(console.toString()).contains(expectedMessage);
    }

    private int runOnCluster(FakeLedger ledger, SiteBehaviour secondSite, String arguments) throws IOException {
        try (var cluster = new FakeCluster(ledger, SiteBehaviour.HEALTHY, secondSite)) {
            return runCommand(arguments + " --cluster " + cluster.writeClusterFile(directory));
        }
    }

    private int runCommand(String arguments) {
        var writer = new PrintWriter(console, true);
        return new CommandLine(new BenchCommand(sagaLimit))
                .setOut(writer)
                .setErr(writer)
                .execute((arguments + " --output " + directory.resolve("report.json")).split(" "));
    }

    private JsonNode readReport() throws IOException {
        return OperatorApi.JSON.readTree(directory.resolve("report.json").toFile());
    }
}
