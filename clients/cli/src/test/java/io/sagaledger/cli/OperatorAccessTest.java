package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.LocalMembership;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs against node processes whose token of {@code init} is revoked. */
@Timeout(300)
class OperatorAccessTest {
    private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(30);

    private static LocalCluster cluster;
    private static ApiCaller initial;
    private static ApiCaller admin;
    private static int adminTokenId;

    @BeforeAll
    static void rotateInitialToken() throws Exception {
        cluster = LocalCluster.startTemporary(new ClusterOptions(1, 3, NetworkProfile.NONE));
        initial = createCaller(cluster.readClusterFile().getOperatorToken());
        assertThat(initial.getErrorCode("DELETE /v1/operators/init/tokens/1", null, ""))
                .isEqualTo("invalid_state");
        JsonNode created = new ObjectMapper().readTree(runCommand(0, "operator token create root --role admin --json"));
        admin = createCaller(created.get("token").asText());
        adminTokenId = created.get("id").asInt();

        admin.getResult("POST /v1/accounts", null, "{'id':1,'currency':'EUR'}");
        assertThat(runCommand(0, "operator list"))
                .containsPattern("init +1 +admin")
                .containsPattern("root +\\d+ +admin");
        runCommand(0, "operator token revoke init 1");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void refusesTheInitialTokenOnEveryNodeAlsoOnAnAddedOrRestartedOne() throws Exception {
        assertThat(initial.getErrorCode("POST /v1/accounts/1/deposits", "a", "{'amount':5}"))
                .isEqualTo("unauthorized");
        checkRefusedEverywhere(initial.token());

        Path clusterFile = cluster.getDirectory().resolve("cluster.json");
        Files.writeString(clusterFile, Files.readString(clusterFile).replace(initial.token(), admin.token()));
        cluster.stopProcesses();
        cluster.startNodes();
        new LocalMembership(cluster).addNodes(List.of("s1n2"));

        assertThat(cluster.getNodes()).hasSize(6);
        checkRefusedEverywhere(initial.token());
    }

    @Test
    void keepsTheLastAdminTokenAndRefusesAWrongNameOrRole() throws Exception {
        assertThat(admin.getErrorCode("DELETE /v1/operators/root/tokens/" + adminTokenId, null, ""))
                .isEqualTo("invalid_state");
        assertThat(admin.getErrorCode("DELETE /v1/operators/root/tokens/1", null, ""))
                .isEqualTo("token_not_found");
        assertThat(admin.getErrorCode("POST /v1/operators/root/tokens", null, "{'role':'owner'}"))
                .isEqualTo("invalid_request");
        assertThat(admin.getResult("DELETE /v1/operators/init/tokens/1", null, "")
                        .get("remaining_token_ids"))
                .isEmpty();
    }

    @Test
    void letsAViewerReadUntilItsRevocationButNeitherChangeTheClusterNorTakeABackup() throws Exception {
        JsonNode created = admin.getResult(
                        "POST /v1/batch", null, "{'op':'create_operator_token','name':'support','role':'viewer'}")
                .get("body");
        ApiCaller viewer = createCaller(created.get("token").asText());

        for (String path : List.of("/v1/accounts/1", "/v1/audit", "/v1/status", "/v1/cluster", "/v1/participants")) {
            viewer.readJson(path);
        }
        for (String route : List.of(
                "PUT /v1/cluster/drains/s5",
                "POST /v1/cluster/local/force-recovery",
                "GET /v1/backup",
                "PUT /v1/backup/1/0",
                "GET /v1/backup/1/0/checkpoint/0",
                "POST /v1/operators/support/tokens")) {
            assertThat(viewer.getErrorCode(route, null, "")).as(route).isEqualTo("forbidden");
        }
        admin.getResult("DELETE /v1/operators/support/tokens/" + created.get("id"), null, "");
        checkRefusedEverywhere(viewer.token());
    }

    private static void checkRefusedEverywhere(String token) throws IOException {
        for (ClusterFile.Node node : cluster.getNodes()) {
            var caller = new ApiCaller(List.of(node.url()), token);
            await().atMost(PROPAGATION_TIMEOUT)
                    .untilAsserted(() -> assertThat(caller.getErrorCode("GET /v1/cluster/local", null, ""))
                            .isEqualTo("unauthorized"));
        }
    }

    private static ApiCaller createCaller(String token) throws IOException {
        return new ApiCaller(
                cluster.getNodes().stream().map(ClusterFile.Node::url).toList(), token);
    }

    private static String runCommand(int expectedExitCode, String command) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.add("--cluster=" + cluster.getDirectory());
        return CommandOutput.captureOutput(expectedExitCode, arguments.toArray(String[]::new));
    }
}
