package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.replica.machine.FeatureLevel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the runbook's upgrade with the nodes, the Java client and the commands of each release. {@code bin/test-upgrade} runs it. */
@Timeout(400)
@EnabledIfSystemProperty(named = "releases.directory", matches = ".+")
class ReleasedBinariesTest {
    private static final String PROGRAM_SOURCE =
            "src/test/java/io/sagaledger/cli/compatibility/ReleasedClientProgram.java";

    @TempDir
    private Path directory;

    private Path releaseDirectory;

    @AfterEach
    void stopCluster() throws IOException {
        if (LocalCluster.existsIn(directory.resolve("cluster"))) {
            LocalCluster.open(directory.resolve("cluster")).close();
        }
    }

    @ParameterizedTest
    @CsvSource({"0.2.0,", "0.2.0,s1", "0.1.0,", "0.1.0,s1"})
    void upgradesUnderLoadAndServesReleasedClients(String version, String absentSite) throws Exception {
        releaseDirectory = Path.of(System.getProperty("releases.directory"), version);
        runReleasedCommand("dev up --directory cluster --nodes-per-site 1 --shards 10 --network wan --base-port 0");
        LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"));
        ApiClient api = new ApiClient(
                cluster.getNodes().getLast().url(),
                Map.of(OPERATOR, cluster.readClusterFile().getOperatorToken()));
        createAccounts(api);
        String holdId = runJsonCommand("transfer hold --payer 1001 --payee 1002 --amount 500 --timeout-ms 3600000")
                .get("id")
                .asText();

        Path programLog = directory.resolve("program.log");
        Process program = startClientProgram(cluster, programLog);
        try {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() ->
                            assertThat(Files.readAllLines(programLog)).contains(ReleasedClientProgram.STARTED_LINE));
            upgradeSites(cluster, absentSite);
            await().atMost(Duration.ofSeconds(30))
                    .until(() ->
                            api.fetchJson("/v1/status").path("feature_level").asInt() == FeatureLevel.LATEST);
            checkReleasedCommands(holdId);
            cluster.startNodes();

            program.getOutputStream().close();
            int exitCode = program.waitFor();
            assertThat(exitCode).as(Files.readString(programLog)).isZero();
            System.out.printf(
                    "version=%s absentSite=%s %s%n",
                    version, absentSite, Files.readAllLines(programLog).getLast());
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
    private void upgradeSites(LocalCluster cluster, String absentSite) throws Exception {
        if (absentSite != null) {
            runReleasedCommand("dev fault --directory cluster kill " + absentSite);
        }
        List<String> sites = Stream.of("s1", "s2", "s3", "s4", "s5")
                .filter(site -> !site.equals(absentSite))
                .toList();
        runReleasedCommand("backup --output backup");
        runReleasedCommand("dev fault --directory cluster stop " + String.join(" ", sites));
        cluster.stopProcesses();
        cluster.startNodes(sites);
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
                .isEqualTo(10_000 - 400 + 100 - 52 + 30 - 10);
    }

    private Process startClientProgram(LocalCluster cluster, Path logFile) throws IOException {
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

    /** Returns the standard output of a command that must succeed. */
    private String runReleasedCommand(String arguments) throws Exception {
        Path errorLog = directory.resolve("command.log");
        ProcessBuilder builder = new ProcessBuilder(releaseDirectory + "/bin/sagaledger")
                .directory(directory.toFile())
                .redirectError(errorLog.toFile());
        builder.command().addAll(List.of(arguments.split(" ")));
        builder.environment()
                .put("SAGALEDGER_CLUSTER", directory.resolve("cluster").toString());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.waitFor();
        assertThat(exitCode)
                .as("%s: %s%s", arguments, output, Files.readString(errorLog))
                .isZero();
        return output;
    }
}
