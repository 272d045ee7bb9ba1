package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.MappedWitness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends the revoked token of {@code init} to nodes that cannot apply its revocation. */
@Timeout(120)
class RevokedTokenTest {
    private static final String FORCE_PATH = "/v1/cluster/local/force-recovery";
    private static final String FORCE_BODY = "{'accept_data_loss':true}";
    private static final int EMPTY_NODE = 2;

    @Test
    void refusesTheTokenAtAnEmptyNodeAndAtRebootedOnes(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory)) {
            cluster.startAllNodes();
            String validToken = revokeInitialToken(cluster);
            cluster.waitUntil(
                    () -> hasStoredRevocation(cluster.getConfig(3)) && hasStoredRevocation(cluster.getConfig(4)));
            cluster.closeAllNodes();
            for (int node = EMPTY_NODE; node < 5; node++) {
                NodeConfig config = cluster.getConfig(node);
                Files.delete(MappedWitness.getPath(
                        config.witnessDirectory(), config.cluster().id(), node));
            }
            Files.move(cluster.getConfig(EMPTY_NODE).dataDirectory(), directory.resolve("lost-disk"));

            cluster.startNode(EMPTY_NODE);
            assertThat(cluster.sendRequest(EMPTY_NODE, "POST", FORCE_PATH, FORCE_BODY)
                            .statusCode())
                    .isEqualTo(503);

            cluster.startNode(3);
            assertThat(cluster.sendRequest(3, "GET", "/metrics", "").statusCode())
                    .isIn(401, 503);
            cluster.startNode(4);
            assertThat(cluster.sendRequest(EMPTY_NODE, "POST", FORCE_PATH, FORCE_BODY)
                            .statusCode())
                    .isIn(401, 503);

            assertThat(cluster.sendUntilDefinite(validToken, EMPTY_NODE, "POST", FORCE_PATH, FORCE_BODY)
                            .statusCode())
                    .isEqualTo(200);
            assertThat(readMetricsStatusAfterRestart(cluster)).isIn(401, 503);
        }
    }

    @Test
    void refusesTheTokenAtAnEmptyNodeOfAClusterCreatedAtLevel3(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, 1, FeatureLevel.LEVEL_3)) {
            cluster.startAllNodes();
            String validToken = revokeInitialToken(cluster);
            cluster.waitUntil(
                    () -> cluster.sendRequest(3, "GET", "/metrics", "").statusCode() == 401);
            IntStream.of(0, 1, EMPTY_NODE).forEach(cluster::crashNode);
            Files.move(cluster.getConfig(EMPTY_NODE).dataDirectory(), directory.resolve("lost-disk"));

            cluster.startNode(EMPTY_NODE);

            assertThat(cluster.sendUntilDefinite(validToken, EMPTY_NODE, "GET", "/metrics", "")
                            .statusCode())
                    .isEqualTo(200);
            assertThat(cluster.sendRequest(EMPTY_NODE, "POST", FORCE_PATH, FORCE_BODY)
                            .statusCode())
                    .isIn(401, 503);
        }
    }

    /** The forced recovery restarts the node, which closes its connections. */
    private static int readMetricsStatusAfterRestart(InProcessCluster cluster) throws Exception {
        while (true) {
            try {
                return cluster.sendRequest(EMPTY_NODE, "GET", "/metrics", "").statusCode();
            } catch (IOException _) {
                Thread.sleep(50);
            }
        }
    }

    /** Returns the token that replaces it. */
    private static String revokeInitialToken(InProcessCluster cluster) throws Exception {
        String validToken = cluster.callApi(0, "POST", "/v1/operators/root/tokens", "{'role':'admin'}")
                .get("token")
                .asText();
        assertThat(cluster.sendUntilDefinite(validToken, 0, "DELETE", "/v1/operators/init/tokens/1", "")
                        .statusCode())
                .isEqualTo(200);
        return validToken;
    }

    private static boolean hasStoredRevocation(NodeConfig config) throws Exception {
        var content =
                new ChecksummedFile(new LocalFileSystem(config.dataDirectory()), "operator-tokens").readContent(4096);
        return content != null
                && Settings.readFrom(content).operatorTokens().findRole(OperatorTokens.INITIAL_PRINCIPAL) == null;
    }
}
