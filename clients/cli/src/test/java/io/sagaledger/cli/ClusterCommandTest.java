package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.LocalMembership;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.gateway.BuildVersion;
import io.sagaledger.replica.machine.FeatureLevel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the operator's commands against node processes that use TLS. Each test leaves the cluster healthy. */
@Timeout(300)
class ClusterCommandTest {
    private static final long OPENING_BALANCE = 1000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static LocalCluster cluster;
    private static int transferCount;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(new ClusterOptions(1, 4, NetworkProfile.NONE, 0, true));
        try (SagaledgerClient client = createClient()) {
            client.createAccount(new NewAccount(1, "EUR", OPENING_BALANCE)).join();
            client.createAccount(new NewAccount(2, "EUR", 0)).join();
        }
        checkTransfer();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkLedger() throws Exception {
        cluster.startNodes();
        checkTransfer();
    }

    @Test
    void movesShardsToANewNodeAndBackAfterItDies() throws Exception {
        new LocalMembership(cluster).addNodes(List.of("s1n2"));
        assertThat(runCommand("rebalance")).isZero();
        assertThat(runCommand("move-shard", "4", "s1n2")).isZero();
        assertThat(listShardDirectories("s1n2")).containsExactly("shard-1", "shard-3", "shard-4");
        waitUntil(() -> listShardDirectories("s1n1").equals(List.of("shard-0", "shard-2")));
        checkTransfer();

        cluster.getFaults().killNodes(List.of("s1n2"));
        // The dead node is also the destination of a move that waits for it. The control shard may need a new owner
        // first.
        waitUntil(() -> sendRequest("s1n1", "POST", "/v1/cluster/moves", "{'shard':0,'destination':'s1n2'}")
                        .statusCode()
                == 200);
        assertThat(runCommand("remove-node", "s1n2")).isZero();
        assertThat(listShardDirectories("s1n1")).hasSize(5);
        waitUntil(() -> runCommand("status") == 0);
    }

    @Test
    void changesTheAuthorityOnlyAfterEveryNodeHasLoadedThePreviousStep() throws Exception {
        Path certificateFile = cluster.getDirectory().resolve("s3n1/node.crt");
        String certificate = Files.readString(certificateFile);
        assertThat(runCommand("renew-certificates", "--authority=switch")).isNotZero();

        // A node loads its files together, so this one cannot load the new bundle.
        Files.writeString(certificateFile, "");
        assertThat(runCommand("renew-certificates", "--authority=add")).isZero();
        waitUntil(() -> runCommand("certificates") == 3);
        assertThat(runCommand("renew-certificates", "--authority=switch")).isNotZero();
        assertThat(runCommand("renew-certificates", "--authority=retire")).isNotZero();

        Files.writeString(certificateFile, certificate);
        waitUntil(() -> runCommand("renew-certificates", "--authority=switch") == 0);
        waitUntil(() -> runCommand("renew-certificates", "--authority=retire") == 0);
        assertThat(Files.readString(cluster.getDirectory().resolve("s3n1/ca.crt")))
                .containsOnlyOnce("BEGIN");

        // The restarted node and each new client trust only the new authority, and the other nodes have not restarted.
        cluster.getFaults().restartNodes(List.of("s3"));
        waitUntil(() -> runCommand("status") == 0);
        assertThat(runCommand("certificates")).isZero();
    }

    @Test
    void drainPersistsAcrossARestart() throws Exception {
        assertThat(runCommand("drain", "s2")).isZero();
        assertThat(sendRequest("s2n1", "GET", "/v1/cluster/local", "").body()).contains("\"owned_shards\":[]");

        cluster.getFaults().injectFault("stop", List.of("s2"));
        cluster.getFaults().restartNodes(List.of("s2"));
        waitUntil(() -> runCommand("status") == 0);
        waitUntil(() -> !sendRequest("s2n1", "GET", "/v1/status", "").body().contains("\"serving\":false"));
        assertThat(sendRequest("s2n1", "GET", "/readyz", "").statusCode()).isEqualTo(503);
        assertThat(runCommand("undrain", "s2")).isZero();
    }

    @Test
    void reportsCutOffSitesAndRefusesToDrainAThird() throws Exception {
        cluster.getFaults().injectFault("partition", List.of("s4", "s5"));
        waitUntil(() -> sendRequest("s5n1", "GET", "/readyz", "").statusCode() == 503);

        assertThat(runCommand("status")).isEqualTo(3);
        assertThat(runCommand("drain", "s1")).isEqualTo(1);
        assertThat(sendRequest("s1n1", "GET", "/v1/cluster", "").body()).doesNotContain("\"drained\":true");
    }

    @Test
    void replacesANodeAtANewAddress() throws Exception {
        URI previousUrl = getNode("s3n1").url();
        new LocalMembership(cluster).replaceNode("s3n1");

        assertThat(getNode("s3n1").url()).isNotEqualTo(previousUrl);
        assertThat(listShardDirectories("s3n1")).hasSize(5);
    }

    @Test
    void forcedRecoveryEndsTheWaitAfterThreeLostDisks() throws Exception {
        List<String> lostNodes = List.of("s3n1", "s4n1", "s5n1");
        for (String survivor : List.of("s1n1", "s2n1")) {
            waitUntil(() -> sendRequest(survivor, "GET", "/v1/audit", "").statusCode() == 200);
        }
        cluster.getFaults().killNodes(lostNodes);
        cluster.getFaults().wipeNodes(lostNodes);
        cluster.getFaults().restartNodes(lostNodes);
        for (String node : lostNodes) {
            waitUntil(() -> Files.readString(cluster.getLogFile(node)).contains("is blocked") && isListening(node));
        }

        assertThat(runCommand("status")).isEqualTo(3);
        assertThat(runCommand("force-recovery", "s3n1")).isEqualTo(2);
        waitUntil(() ->
                sendRequest("s3n1", "GET", "/v1/cluster/local", "").body().contains("\"blocked_shards\":[0,1,2,3,4]"));
        assertThat(runCommand("force-recovery", "s3n1", "--accept-data-loss")).isZero();
    }

    /** On a slow host a node reports a blocked recovery before its API has started. */
    private static boolean isListening(String node) throws Exception {
        try {
            return sendRequest(node, "GET", "/v1/cluster/local", "").statusCode() == 200;
        } catch (ConnectException _) {
            return false;
        }
    }

    @Test
    void finalizesTheLevelOfTheRunningRelease() throws Exception {
        assertThat(runCommand("finalize-upgrade")).isZero();

        assertThat(sendRequest("s1n1", "GET", "/v1/status", "").body())
                .contains("\"feature_level\":" + FeatureLevel.LATEST);
        assertThat(sendRequest("s1n1", "GET", "/v1/cluster/local", "").body()).contains(BuildVersion.getVersion());
    }

    @Test
    void refusesInvalidRequests() throws Exception {
        for (String body :
                List.of("{", "[]", "{'shard':9,'destination':'s1n1'}", "{'shard':0,'destination':'x'}", "{'size':1}")) {
            assertThat(sendRequest("s1n1", "POST", "/v1/cluster/moves", body).statusCode())
                    .as(body)
                    .isEqualTo(400);
        }
        assertThat(runCommand("drain", "s9")).isEqualTo(1);
        assertThat(runCommand("remove-node", "s5n1")).isEqualTo(1);
        assertThat(sendRequest(HttpRequest.newBuilder(getNode("s1n1").url().resolve("/v1/cluster")))
                        .statusCode())
                .isEqualTo(401);
    }

    private static void checkTransfer() throws IOException {
        try (SagaledgerClient client = createClient()) {
            transferCount++;
            assertThat(client.createTransfer(new NewTransfer("key-" + transferCount, 1, 2, 1))
                            .join()
                            .state())
                    .isEqualTo(Transfer.State.COMPLETED);
            assertThat(client.getAccount(1).join().balance()).isEqualTo(OPENING_BALANCE - transferCount);
            assertThat(client.getAccount(2).join().balance()).isEqualTo(transferCount);
        }
    }

    private static int runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of("cluster"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--cluster=" + cluster.getDirectory(), "--retry-timeout-s=120"));
        return Main.executeCommand(command.toArray(String[]::new));
    }

    private static HttpResponse<String> sendRequest(String node, String method, String path, String body)
            throws Exception {
        return sendRequest(HttpRequest.newBuilder(getNode(node).url().resolve(path))
                .header("Authorization", "Bearer " + cluster.readClusterFile().getOperatorToken())
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(cluster.readClusterFile().createClientConfig().sslContext())
                .build()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private static List<String> listShardDirectories(String node) throws IOException {
        try (Stream<Path> entries = Files.list(getNode(node).dataDirectory())) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> name.startsWith("shard-"))
                    .sorted()
                    .toList();
        }
    }

    private static ClusterFile.Node getNode(String node) throws IOException {
        return cluster.resolveTargets(List.of(node)).getFirst();
    }

    private static SagaledgerClient createClient() throws IOException {
        return new SagaledgerClient(cluster.readClusterFile().createClientConfig());
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
