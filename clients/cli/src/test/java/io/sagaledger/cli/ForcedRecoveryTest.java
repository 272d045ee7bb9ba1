package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.devcluster.ClusterFaults;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Forces a recovery on node processes, and then starts the sites that hold the abandoned writes. */
@Timeout(240)
class ForcedRecoveryTest {
    private static final int ACCOUNT_COUNT = 30;
    private static final int SHARD_COUNT = 4;
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final ClusterOptions OPTIONS = new ClusterOptions(1, SHARD_COUNT, NetworkProfile.NONE, 0, false);

    private LocalCluster cluster;
    private TestArchive archive;

    @BeforeEach
    void startCluster(@TempDir Path archiveDirectory) throws Exception {
        cluster = LocalCluster.createTemporary(OPTIONS);
        archive = new TestArchive(archiveDirectory, cluster);
        cluster.startNodes();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void returningSitesSetTheirDataAsideAndJoinTheNewGeneration(@TempDir Path directory) throws Exception {
        ClusterFaults faults = cluster.getFaults();
        for (int account = 1; account <= ACCOUNT_COUNT; account++) {
            createCaller("s1").getResult("POST /v1/accounts", null, "{'id':%d,'currency':'EUR'}".formatted(account));
        }
        archive.enableArchiving(createCaller("s1"));
        JsonNode revokedToken = createParticipant("s4", "old");
        assertBalances("s4", 0);
        faults.killNodes(List.of("s4", "s5"));
        depositIntoAllAccounts("s1", 100);
        assertBalances("s2", 100);
        String lostToken = createParticipant("s1", "lost").get("token").asText();
        createCaller("s1").getResult("DELETE /v1/participants/old/tokens/" + revokedToken.get("id"), null, "");
        // The archive keeps the log entries that the cluster is about to lose.
        archive.waitForCut();
        // The gateway of s1 keeps its cache of the lost settings.
        faults.pauseNodes(List.of("s1"));
        faults.killNodes(List.of("s2", "s3"));
        faults.wipeNodes(List.of("s3"));
        faults.restartNodes(List.of("s3", "s4", "s5"));
        waitUntilBlocked("s3n1");
        String report = CommandOutput.captureOutput(
                0, "cluster", "force-recovery", "--accept-data-loss", "--cluster=" + cluster.getDirectory());
        assertThat(report)
                .contains("s1n1 does not answer", "s2n1 does not answer")
                .doesNotContain("s3n1 does not answer");
        String newToken = createParticipant("s3", "new").get("token").asText();
        createCaller("s3")
                .getResult(
                        "POST /v1/accounts",
                        null,
                        "{'id':100,'currency':'EUR','participant':'new','opening_balance':900}");
        depositIntoAllAccounts("s3", 7);

        faults.resumeNodes(List.of("s1"));
        faults.restartNodes(List.of("s2"));
        for (String node : List.of("s1n1", "s2n1")) {
            waitUntil(() -> !listSetAsideDirectories(node).isEmpty());
        }
        cluster.waitUntilReady(List.of("s1", "s2"));

        for (String site : List.of("s1", "s2", "s3")) {
            assertBalances(site, 7);
        }
        assertThat(createCaller("s1")
                        .getResult("POST /v1/accounts/1/withdrawals", "withdrawal", "{'amount':90}")
                        .path("reason")
                        .asText())
                .isEqualTo("insufficient_funds");
        List<URI> returnedGateway = List.of(getNode("s1").url());
        assertThat(new ApiCaller(returnedGateway, lostToken)
                        .getErrorCode("POST /v1/transfers", "key", "{'payer':100,'payee':1,'amount':900}"))
                .isEqualTo("unauthorized");
        assertThat(new ApiCaller(returnedGateway, newToken)
                        .readJson("/v1/accounts/100")
                        .get("balance")
                        .asLong())
                .isEqualTo(900);
        assertThat(report)
                .contains(
                        "limit and change of an alias that they made since 20",
                        "old: [%s]".formatted(revokedToken.get("id")));
        for (String node : List.of("s1n1", "s2n1")) {
            List<Path> setAside = listSetAsideDirectories(node);
            assertThat(setAside)
                    .map(path -> path.getFileName().toString().replaceAll("set-aside-|-[0-9]+-1$", ""))
                    .containsExactlyInAnyOrder("shard-0", "shard-1", "shard-2", "shard-3", "shard-4", "wal");
            assertThat(setAside)
                    .filteredOn(path -> path.getFileName().toString().contains("wal"))
                    .singleElement()
                    .satisfies(wal -> assertThat(wal).isNotEmptyDirectory());
            assertThat(cluster.getLogFile(node)).content().contains("was forced without this node's data");
        }
        waitUntil(() -> runCommand("status") == 0);
        assertThat(createCaller("s1").readJson("/v1/audit").at("/losses/gaps")).hasSize(SHARD_COUNT);

        assertBackupRestoresWithHigherEpochs(directory);
    }

    @Test
    void forcesAnEmptyNodeAfterTheInitialTokenWasRevoked() throws Exception {
        ClusterFaults faults = cluster.getFaults();
        String token = createCaller("s1")
                .getResult("POST /v1/operators/root/tokens", null, "{'role':'admin'}")
                .get("token")
                .asText();
        createCaller("s1").getResult("DELETE /v1/operators/init/tokens/1", null, "");
        for (String site : List.of("s4", "s5")) {
            waitUntil(() -> createCaller(site)
                    .getBody("GET /v1/cluster/local", null, "")
                    .path("code")
                    .asText()
                    .equals("unauthorized"));
        }
        faults.killNodes(List.of("s1", "s2", "s3"));
        faults.wipeNodes(List.of("s3"));
        faults.restartNodes(List.of("s3"));
        waitUntilBlocked("s3n1");

        var command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "force-recovery",
                "--accept-data-loss",
                "--cluster=" + cluster.getDirectory());
        command.environment().put("SAGALEDGER_TOKEN", token);
        assertThat(command.redirectErrorStream(true).start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains("Forced the recovery of shards [0, 1, 2, 3, 4] on s3n1");

        var admin = new ApiCaller(List.of(getNode("s3").url()), token);
        waitUntil(
                () -> admin.readJson("/v1/audit-log").findValuesAsText("action").contains("force_recovery"));
        assertThat(createCaller("s3").getErrorCode("GET /v1/audit-log", null, ""))
                .isEqualTo("unauthorized");
    }

    /** Replaces the cluster by one that is restored from its full backup, and then from its archive. */
    private void assertBackupRestoresWithHigherEpochs(Path directory) throws Exception {
        Path backupDirectory = directory.resolve("backup");
        assertThat(Main.executeCommand("backup", "--cluster=" + cluster.getDirectory(), "--output=" + backupDirectory))
                .isZero();
        long lastSourceEpoch = Collections.max(listEpochs());
        archive.waitForCut();

        for (List<String> source :
                List.of(List.of("--backup=" + backupDirectory, archive.getKeyOption()), archive.getRestoreOptions())) {
            cluster.close();
            cluster = LocalCluster.createFromBackup(directory.resolve("restored"), OPTIONS, source);
            cluster.startNodes();

            assertBalances("s1", 7);
            assertThat(listEpochs()).hasSize(SHARD_COUNT).allMatch(epoch -> epoch > lastSourceEpoch);
        }
    }

    /** Returns a token of the new participant. */
    private JsonNode createParticipant(String site, String name) throws Exception {
        createCaller(site).getResult("PUT /v1/participants/" + name, null, "{}");
        return createCaller(site).getResult("POST /v1/participants/%s/tokens".formatted(name), null, "");
    }

    private List<Long> listEpochs() throws Exception {
        return createCaller("s1").readJson("/v1/status").path("shards").findValues("epoch").stream()
                .map(JsonNode::asLong)
                .toList();
    }

    private void depositIntoAllAccounts(String site, long amount) throws Exception {
        for (int account = 1; account <= ACCOUNT_COUNT; account++) {
            createCaller(site)
                    .getResult(
                            "POST /v1/accounts/%d/deposits".formatted(account),
                            "deposit-" + amount,
                            "{'amount':%d}".formatted(amount));
        }
    }

    private void assertBalances(String site, long expectedBalance) throws Exception {
        for (int account = 1; account <= ACCOUNT_COUNT; account++) {
            assertThat(createCaller(site)
                            .readJson("/v1/accounts/" + account)
                            .path("balance")
                            .asLong())
                    .as("balance of account=%d at site=%s", account, site)
                    .isEqualTo(expectedBalance);
        }
    }

    private List<Path> listSetAsideDirectories(String node) throws IOException {
        try (Stream<Path> entries = Files.list(getNode(node).dataDirectory())) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith("set-aside-"))
                    .toList();
        }
    }

    /** A node can log its blocked recovery before its API listens. */
    private void waitUntilBlocked(String node) throws Exception {
        waitUntil(() -> Files.readString(cluster.getLogFile(node)).contains("[0, 1, 2, 3, 4] is blocked"));
        URL healthUrl = getNode(node).url().resolve("/healthz").toURL();
        await().forever()
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> healthUrl.openStream().close());
    }

    private ApiCaller createCaller(String site) throws IOException {
        return new ApiCaller(
                List.of(getNode(site).url()), cluster.readClusterFile().getOperatorToken());
    }

    private ClusterFile.Node getNode(String target) throws IOException {
        return cluster.resolveTargets(List.of(target)).getFirst();
    }

    private int runCommand(String... arguments) {
        return Main.executeCommand(
                Stream.of(List.of("cluster"), List.of(arguments), List.of("--cluster=" + cluster.getDirectory()))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
