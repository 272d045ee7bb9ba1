package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bench} against real node processes. It asserts correctness only, never a latency or a rate. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BenchProcessTest {
    private static final String SMALL_RUN =
            "bench --nodes-per-site 1 --shards 5 --accounts 1000 --participants 2 --rate 50 --warmup-s 0 --duration-s 6 ";

    @TempDir
    private Path directory;

    /** Includes the nodes of the cluster that other test classes share. */
    private final List<ProcessHandle> earlierProcesses =
            ProcessHandle.current().children().toList();

    @Test
    void checksEveryKeyOfPeakOverHttp2WhileSiteIsPaused() throws IOException {
        JsonNode report = runBench("--workload peak --protocol http2 --fault 2:pause:s2", 0);

        assertThat(report.at("/checks/key_count").asInt())
                .as("300 sagas and 38 initial holds")
                .isEqualTo(338);
        assertThat(report.at("/checks/audit/open_holds").asLong()).isPositive();
        assertThat(report.at("/faults/0/action").asText()).isEqualTo("pause");
    }

    @Test
    void closesAndExportsWindowsUnderPeak() throws IOException {
        JsonNode windows = runBench("--workload peak --close-windows-s 2", 0).path("windows");

        assertThat(windows.path("exported_window_count").asInt())
                .isEqualTo(windows.path("closed_count").asInt())
                .isGreaterThan(1);
        assertThat(windows.path("exported_payment_count").asInt()).isGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"loss=5", "bandwidth=0.3"})
    void answersEveryRequestCorrectlyOverBadLinks(String action) throws IOException {
        JsonNode report = runBench("--workload transfers --tls --fault 0:%s:s1,s2,s3,s4,s5".formatted(action), 0);

        assertThat(report.at("/checks/key_count").asInt()).isEqualTo(300);
        assertThat(report.at("/faults/0/action").asText()).isEqualTo(action);
    }

    @Test
    void completesSagasThroughApprovalEndpoint() throws IOException {
        JsonNode report = runBench("--workload approval", 0);

        assertThat(report.at("/checks/key_count").asInt()).isEqualTo(300);
        assertThat(report.at("/other_latency_ms/decision/count").asInt()).isPositive();
    }

    @Test
    void asksBothBanksInTheInstantWorkload() throws IOException, InterruptedException {
        String command =
                "bench --workload instant --currency BEN --first-account 920000001 --accounts 100 --participants 2 --rate 50 --warmup-s 0 --duration-s 1 --cluster %s --output %s"
                        .formatted(SharedCluster.getReadyCluster().getDirectory(), directory.resolve("report.json"));

        assertThat(Main.executeCommand(command.split(" "))).isZero();
    }

    @Test
    void checksEveryNoticeAndEventOfSchemeInTwoProcesses() throws IOException {
        Path reportFile = directory.resolve("report.json");
        String command =
                "bench --workload scheme --nodes-per-site 1 --shards 5 --accounts 1000 --participants 12 --processes 2"
                        + " --rate 50 --warmup-s 0 --duration-s 4 --fault 1:silence=1:b1 --output " + reportFile;

        assertThat(Main.executeCommand(command.split(" "))).isZero();

        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.path("tls").asBoolean()).isTrue();
        assertThat(report.path("offered_per_s").asInt()).isEqualTo(50);
        assertThat(report.at("/checks/key_count").asInt())
                .isEqualTo(report.at("/latency_ms/count").asInt())
                .isGreaterThan(
                        report.at("/other_latency_ms/unaffected_transfer/count").asInt());
        assertThat(report.at("/other_latency_ms/unaffected_transfer/count").asInt())
                .isPositive();
    }

    @Test
    void checksEveryMessageOfSchemeInIso20022() throws IOException {
        Path reportFile = directory.resolve("report.json");
        String command =
                "bench --workload scheme --protocol iso20022 --nodes-per-site 1 --shards 5 --accounts 1000 --participants 12"
                        + " --rate 50 --warmup-s 0 --duration-s 4 --output " + reportFile;

        assertThat(Main.executeCommand(command.split(" "))).isZero();

        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.at("/checks/key_count").asInt())
                .isEqualTo(report.at("/latency_ms/count").asInt())
                .isPositive();
        assertThat(report.at("/other_latency_ms/verdict/count").asInt()).isPositive();
    }

    @Test
    void checksThePaymentsOfSchemeByIban() {
        String command =
                "bench --workload scheme --aliases both --nodes-per-site 1 --shards 5 --accounts 1000 --participants 12 --rate 50"
                        + " --warmup-s 0 --duration-s 2 --output " + directory.resolve("report.json");

        assertThat(Main.executeCommand(command.split(" "))).isZero();
    }

    @Test
    void javaClientGetsCorrectTransfersEventsAndBalances() throws IOException, InterruptedException {
        String command = "bench-client --accounts 100 --rate 200 --warmup-s 1 --duration-s 1 --cluster "
                + SharedCluster.getReadyCluster().getDirectory();

        assertThat(Main.executeCommand(command.split(" "))).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"holds", "accounts", "entries"})
    void nodesServeTheRequestsOfEachFlood(String kind) throws IOException, InterruptedException {
        Path reportFile = directory.resolve("report.json");
        String command =
                ("bench --workload noisy-neighbor --flood %s --flood-rate 20 --currency BEN --first-account 910000001 --accounts 100"
                                + " --participants 2 --rate 20 --warmup-s 0 --duration-s 1 --cluster %s --output %s")
                        .formatted(kind, SharedCluster.getReadyCluster().getDirectory(), reportFile);

        assertThat(Main.executeCommand(command.split(" "))).isZero();

        assertThat(new ObjectMapper()
                        .readTree(reportFile.toFile())
                        .at("/flood/served_per_s")
                        .asInt())
                .isPositive();
    }

    @Test
    void reportsNodeThatExitsWithoutInjectedFaultAndSavesItsLog() throws IOException {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        JsonNode report;
        try {
            var _ = executor.submit(() -> {
                waitForNodeProcess("s2n1").onExit().get();
                return waitForNodeProcess("s3n1").destroyForcibly();
            });
            report = runBench("--workload transfers --fault 1:kill:s2", 1);
        } finally {
            executor.shutdownNow();
        }

        assertThat(report.path("violation_count").asInt()).isOne();
        assertThat(report.at("/violations/0").asText()).startsWith("node=s3n1 exited");
        assertThat(directory.resolve("report.json.s3n1.log")).content().contains("The node is ready");
    }

    @Test
    void leavesRestartedNodeOfExistingClusterRunningAfterExit() throws IOException, InterruptedException {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        long previousPid = cluster.findProcesses(List.of("s2n1")).getFirst().pid();

        // runCommand starts a separate JVM, whose exit is what ended the nodes.
        cluster.runCommand(List.of(
                ("bench --workload transfers --currency BEN --first-account 900000001 --accounts 100 --participants 2 --rate 20"
                                + " --warmup-s 0 --duration-s 2 --fault 0:restart:s2 --cluster %s --output %s")
                        .formatted(cluster.getDirectory(), directory.resolve("report.json"))
                        .split(" ")));
        cluster.waitUntilReady(List.of("s2n1"));

        assertThat(cluster.findProcesses(List.of("s2n1")))
                .singleElement()
                .extracting(ProcessHandle::pid)
                .isNotEqualTo(previousPid);
    }

    private ProcessHandle waitForNodeProcess(String nodeId) throws InterruptedException {
        while (true) {
            for (ProcessHandle process : ProcessHandle.current().children().toList()) {
                if (!earlierProcesses.contains(process)
                        && process.info().commandLine().orElse("").endsWith("--id " + nodeId)) {
                    return process;
                }
            }
            Thread.sleep(50);
        }
    }

    private JsonNode runBench(String options, int expectedExitCode) throws IOException {
        Path reportFile = directory.resolve("report.json");
        String[] arguments = Stream.concat(
                        Arrays.stream((SMALL_RUN + options).split(" ")), Stream.of("--output=" + reportFile))
                .toArray(String[]::new);

        assertThat(Main.executeCommand(arguments)).isEqualTo(expectedExitCode);

        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.path("completed_per_s").asDouble()).isPositive();
        return report;
    }
}
