package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.replica.machine.FeatureLevel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows docs/upgrade.md with the nodes, the Java client and the commands of each release. {@code bin/test} runs the upgrade from 0.5.0, and {@code bin/test-upgrade} all. */
@Timeout(400)
@EnabledIfSystemProperty(named = "releases.directory", matches = ".+")
class ReleasedBinariesTest {
    private static final String PROGRAM_SOURCE =
            "src/test/java/io/sagaledger/cli/compatibility/ReleasedClientProgram.java";

    private static final String ERROR_LOG = "command.log";
    private static final List<String> SITES = List.of("s1", "s2", "s3", "s4", "s5");

    private static final ApiRequest FINALIZATION =
            ApiRequest.createWrite(OPERATOR, "POST", "/v1/cluster/finalize-upgrade", null, "");

    /** Of account 1001, after {@link #checkReleasedCommands}. */
    private static final long FINAL_BALANCE = 10_000 - 400 + 100 - 52 + 30 - 10;

    @TempDir
    private Path directory;

    private Path releaseDirectory;
    private LocalCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        if (LocalCluster.existsIn(directory.resolve("cluster"))) {
            LocalCluster.open(directory.resolve("cluster")).close();
        }
    }

    @FunctionalInterface
    private interface Procedure {
        void upgradeCluster(String holdId) throws Exception;
    }

    @ParameterizedTest
    @CsvSource({"0.4.0,", "0.4.0,s1", "0.3.0,", "0.3.0,s1", "0.2.0,", "0.2.0,s1", "0.1.0,", "0.1.0,s1"})
    void upgradesUnderLoadAndServesReleasedClients(String version, String absentSite) throws Exception {
        runUnderLoad(version, holdId -> {
            upgradeSites(absentSite);
            awaitLevel(FeatureLevel.OLDEST_WRITTEN);
            checkReleasedCommands(holdId);
            cluster.startNodes();
            finalizeUpgrade();
        });
    }

    /** Two nodes are rolled back on the way, so each release also serves the shards that the other has owned. */
    @Test
    @Timeout(900)
    void upgradesNodeByNodeUnderLoadAndRollsBackUntilTheFinalization() throws Exception {
        runUnderLoad("0.5.0", holdId -> {
            try (var workload = new MixedVersionWorkload(
                    cluster.getNodes().stream().map(ClusterFile.Node::url).toList(),
                    cluster.readClusterFile().getOperatorToken())) {
                workload.awaitPayments();
                for (String site : List.of("s1", "s2", "s3")) {
                    switchRelease(site, false, workload);
                }
                assertThat(createClient("s1").sendUntilDefinite(FINALIZATION).status())
                        .isEqualTo(409);
                for (String site : List.of("s1", "s2")) {
                    switchRelease(site, true, workload);
                }
                for (String site : List.of("s4", "s5", "s1", "s2")) {
                    switchRelease(site, false, workload);
                }
                awaitLevel(FeatureLevel.LEVEL_5);
                finalizeUpgrade();
                workload.awaitPayments();
                workload.stopAndCheck();
            }
            checkReleasedCommands(holdId);
            runReleasedCommand("dev fault --directory cluster stop s1");
            assertThat(startReleasedCommand("node --config cluster/sagaledger.yaml --id s1n1")
                            .waitFor())
                    .isEqualTo(78);
            cluster.startNodes(List.of("s1"));
        });
    }

    private void switchRelease(String site, boolean rollsBack, MixedVersionWorkload workload) throws Exception {
        runReleasedCommand("dev fault --directory cluster stop " + site);
        if (rollsBack) {
            runReleasedCommand("dev fault --directory cluster restart " + site);
        } else {
            cluster.getFaults().restartNodes(List.of(site));
        }
        ApiClient api = createClient(site);
        await().atMost(Duration.ofMinutes(3))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> api.sendOnce(ApiRequest.createGet(OPERATOR, "/readyz?caught_up=true"))
                                .status()
                        == 200);
        assertThat(api.fetchJson("/v1/cluster/local")
                        .get("build_version")
                        .asText()
                        .startsWith("0.5.0"))
                .isEqualTo(rollsBack);
        workload.awaitPayments();
    }

    private void finalizeUpgrade() throws Exception {
        cluster.runCommand(List.of("cluster", "finalize-upgrade", "--cluster=" + cluster.getDirectory()));
        awaitLevel(FeatureLevel.LATEST);
    }

    /** An operator follows the node-by-node procedure of the previous release, and then tries to roll that node back. */
    @Test
    void tellsTheOperatorToStopAllNodesAndRefusesARollback() throws Exception {
        runUnderLoad("0.4.0", holdId -> {
            runReleasedCommand("dev fault --directory cluster stop s1");
            cluster.getFaults().restartNodes(List.of("s1"));
            awaitLogText("s1n1", "the dialer runs release 0.4.0 or earlier");
            awaitLogText("s2n1", "stop all nodes, and start them with the new release");
            runReleasedCommand("dev fault --directory cluster stop s1");
            assertThat(startReleasedCommand("node --config cluster/sagaledger.yaml --id s1n1")
                            .waitFor())
                    .isEqualTo(78);

            runReleasedCommand("dev fault --directory cluster stop s2 s3 s4 s5");
            cluster.stopProcesses();
            cluster.startNodes();

            awaitLevel(FeatureLevel.OLDEST_WRITTEN);
            checkReleasedCommands(holdId);
            runReleasedCommand("transfer-group create --key upgraded --leg 1001:1002:7 --leg 1002:1001:7");
        });
    }

    /** A restore replays the log that the release uploaded, and after it the activation of the new level. */
    @ParameterizedTest
    @ValueSource(strings = {"0.5.0", "0.4.0", "0.3.0"})
    void restoresArchivedCutsFromBeforeAndAfterTheUpgrade(String version) throws Exception {
        String archiveUrl = "file://" + Files.createDirectory(directory.resolve("archive"));
        var upgradeTime = new AtomicReference<Instant>();
        runUnderLoad(version, holdId -> {
            runReleasedCommand("retention put --archive-url " + archiveUrl);
            awaitCutAfter(archiveUrl, Instant.now());
            awaitCutAfter(archiveUrl, Instant.now());
            upgradeTime.set(Instant.now());
            upgradeSites(null);
            finalizeUpgrade();
            checkReleasedCommands(holdId);
            awaitCutAfter(archiveUrl, Instant.now());
        });
        cluster.stopProcesses();

        assertThat(readRestoredBalance("old-cut", archiveUrl, "--time=" + upgradeTime.get()))
                .isEqualTo(10_000 - 500);
        assertThat(readRestoredBalance("new-cut", archiveUrl)).isEqualTo(FINAL_BALANCE);
    }

    private void awaitCutAfter(String archiveUrl, Instant time) {
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofSeconds(2))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> {
                    cluster.runCommand(List.of("archive", "status", "--archive=" + archiveUrl, formatKeyOption()));
                    String output =
                            Files.readString(cluster.getLogFile("archive")).strip();
                    return Instant.parse(output.substring(output.lastIndexOf(' ') + 1, output.length() - 1))
                            .isAfter(time);
                });
    }

    /** Returns that of account 1001, after a deep audit. */
    private long readRestoredBalance(String name, String archiveUrl, String... options) throws Exception {
        List<String> arguments = new ArrayList<>(List.of("--archive=" + archiveUrl, formatKeyOption()));
        arguments.addAll(List.of(options));
        try (var restored = LocalCluster.createFromBackup(
                directory.resolve(name), new ClusterOptions(1, 10, NetworkProfile.NONE), arguments)) {
            restored.startNodes();
            restored.runCommand(List.of("audit", "--deep", "--cluster=" + restored.getDirectory()));
            var api = new ApiClient(
                    restored.getNodes().getFirst().url(),
                    Map.of(OPERATOR, restored.readClusterFile().getOperatorToken()));
            return api.fetchJson("/v1/accounts/1001").get("balance").asLong();
        }
    }

    private String formatKeyOption() {
        return "--key-file=" + cluster.getDirectory().resolve("archive.key");
    }

    private void awaitLogText(String nodeId, String expectedText) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThat(cluster.getLogFile(nodeId)).content().contains(expectedText));
    }

    private void runUnderLoad(String version, Procedure procedure) throws Exception {
        releaseDirectory = Path.of(System.getProperty("releases.directory"), version);
        runReleasedCommand("dev up --directory cluster --nodes-per-site 1 --shards 10 --network wan --base-port 0");
        cluster = LocalCluster.open(directory.resolve("cluster"));
        createAccounts(createClient(SITES.getLast()));
        String holdId = runJsonCommand("transfer hold --payer 1001 --payee 1002 --amount 500 --timeout-ms 3600000")
                .get("id")
                .asText();

        Path programLog = directory.resolve("program.log");
        Process program = startClientProgram(programLog);
        try {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() ->
                            assertThat(Files.readAllLines(programLog)).contains(ReleasedClientProgram.STARTED_LINE));
            procedure.upgradeCluster(holdId);

            program.getOutputStream().close();
            int exitCode = program.waitFor();
            assertThat(exitCode).as(Files.readString(programLog)).isZero();
            System.out.printf(
                    "version=%s %s%n", version, Files.readAllLines(programLog).getLast());
        } finally {
            program.destroyForcibly();
        }
        for (String command :
                List.of("status --shards", "cluster status", "audit --deep", "backup --output later-backup")) {
            runReleasedCommand(command);
        }
        // A node whose state hash differs from the majority's halts.
        assertThat(cluster.getNodes()).allMatch(cluster::isRunning);
    }

    private void createAccounts(ApiClient api) throws Exception {
        StringBuilder lines = new StringBuilder();
        for (int id = 1; id <= ReleasedClientProgram.ACCOUNT_COUNT; id++) {
            lines.append("{'op':'create_account','id':%d,'currency':'USD','opening_balance':%d}\n"
                    .formatted(id, ReleasedClientProgram.OPENING_BALANCE));
        }
        assertThat(api.sendSuccessfully(ApiRequest.createWrite(OPERATOR, "POST", "/v1/batch", null, lines.toString()))
                        .lines())
                .allMatch(result -> result.get("status").asInt() == 200);
        runReleasedCommand("participant put north");
        runReleasedCommand("account create 1001 --currency EUR --participant north --opening-balance 10000");
        runReleasedCommand("account create 1002 --currency EUR");
    }

    /** Leaves {@code absentSite}, unless it is null, stopped with the data of the release. */
    private void upgradeSites(String absentSite) throws Exception {
        if (absentSite != null) {
            runReleasedCommand("dev fault --directory cluster kill " + absentSite);
        }
        List<String> sites =
                SITES.stream().filter(site -> !site.equals(absentSite)).toList();
        runReleasedCommand("backup --output backup");
        runReleasedCommand("dev fault --directory cluster stop " + String.join(" ", sites));
        cluster.stopProcesses();
        cluster.startNodes(sites);
    }

    private void awaitLevel(int level) throws IOException {
        ApiClient api = createClient(SITES.getLast());
        await().atMost(Duration.ofSeconds(30))
                .until(() -> api.fetchJson("/v1/status").path("feature_level").asInt() == level);
    }

    private ApiClient createClient(String site) throws IOException {
        return new ApiClient(
                cluster.getNodes().get(SITES.indexOf(site)).url(),
                Map.of(OPERATOR, cluster.readClusterFile().getOperatorToken()));
    }

    private void checkReleasedCommands(String holdId) throws Exception {
        String tokenId =
                runJsonCommand("participant token create north").get("id").asText();
        for (String command : List.of(
                "participant put south",
                "participant token revoke north " + tokenId,
                "participant list",
                "transfer accept " + holdId + " --amount 400",
                "transfer refund " + holdId + " --amount 100",
                "fee put EUR --fixed 2 --basis-points 0",
                "fee list",
                "account set-status 1001 frozen",
                "account set-status 1001 open",
                "account set-limits 1001 --per-transfer 900",
                "transfer create --payer 1001 --payee 1002 --amount 50 --key order-1",
                "transfer get order-1 --payer 1001",
                "account deposit 1001 --amount 30",
                "account withdraw 1001 --amount 10",
                "account entries 1001")) {
            runReleasedCommand(command);
        }
        assertThat(runJsonCommand("account get 1001").findValue("balance").asLong())
                .isEqualTo(FINAL_BALANCE);
    }

    private Process startClientProgram(Path logFile) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                releaseDirectory + "/target/builds/current/*",
                PROGRAM_SOURCE,
                cluster.readClusterFile().getOperatorToken()));
        cluster.getNodes().forEach(node -> command.add(node.url().toString()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    private JsonNode runJsonCommand(String arguments) throws Exception {
        return new ObjectMapper().readTree(runReleasedCommand(arguments + " --json"));
    }

    private Process startReleasedCommand(String arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(releaseDirectory + "/bin/sagaledger")
                .directory(directory.toFile())
                .redirectError(directory.resolve(ERROR_LOG).toFile());
        builder.command().addAll(List.of(arguments.split(" ")));
        builder.environment()
                .put("SAGALEDGER_CLUSTER", directory.resolve("cluster").toString());
        return builder.start();
    }

    /** Returns the standard output of a command that must succeed. */
    private String runReleasedCommand(String arguments) throws Exception {
        Process process = startReleasedCommand(arguments);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.waitFor();
        assertThat(exitCode)
                .as("%s: %s%s", arguments, output, Files.readString(directory.resolve(ERROR_LOG)))
                .isZero();
        return output;
    }
}
