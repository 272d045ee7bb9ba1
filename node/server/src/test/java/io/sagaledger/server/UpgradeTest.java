package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.Release;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.server.command.NodeMain;
import io.sagaledger.server.config.ClusterInitializer;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster between releases that differ from this one only in their highest feature level. */
@Timeout(180)
class UpgradeTest {
    private static final int OLD_LEVEL = FeatureLevel.LATEST;
    private static final int NEW_LEVEL = OLD_LEVEL + 1;
    private static final Release NEXT_RELEASE = new Release("9.9.9", FeatureLevel.LEVEL_1, NEW_LEVEL);
    private static final String FINALIZE_PATH = "/v1/cluster/finalize-upgrade";
    private static final int LAST_NODE = 4;

    @TempDir
    private Path directory;

    private InProcessCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void raisesLevelOnlyByFinalizationWithEveryNodeUpgraded() throws Exception {
        cluster = new InProcessCluster(directory);
        for (int node = 0; node <= LAST_NODE; node++) {
            cluster.startNode(node, Release.CURRENT);
        }
        for (int node = 0; node <= LAST_NODE; node++) {
            cluster.waitUntilReady(node);
        }
        for (int node = 0; node < LAST_NODE; node++) {
            restartNode(node, NEXT_RELEASE);
        }
        String version = NEXT_RELEASE.version();
        waitForVersions(version, version, version, version, Release.CURRENT.version());
        assertRefusal(
                "s5n1 runs version=%s, whose highest level is %d".formatted(Release.CURRENT.version(), OLD_LEVEL));

        cluster.crashNode(LAST_NODE);
        waitForVersions(version, version, version, version, "null");
        assertRefusal("s5n1 is unreachable");

        cluster.startNode(LAST_NODE, NEXT_RELEASE);
        cluster.waitUntilReady(LAST_NODE);
        restartNode(1, Release.CURRENT);
        restartNode(1, NEXT_RELEASE);
        waitForVersions(version, version, version, version, version);
        assertThat(getStatus(0).get("feature_level").asInt()).isEqualTo(OLD_LEVEL);

        finalizeUpgrade(NEW_LEVEL);
        cluster.crashNode(LAST_NODE);
        waitForVersions(version, version, version, version, "null");
        assertThat(cluster.callApi(0, "POST", FINALIZE_PATH, "")
                        .get("feature_level")
                        .asInt())
                .isEqualTo(NEW_LEVEL);
    }

    /** The stored level makes an earlier release refuse the data directory. */
    @Test
    void activatesAndStoresTheOldestWrittenLevelWithoutAFinalization() throws Exception {
        cluster = new InProcessCluster(directory, 1, FeatureLevel.OLDEST_WRITTEN - 1);
        cluster.startAllNodes();

        assertThat(cluster.getConfig(0).dataDirectory().resolve("feature-level"))
                .exists();
        cluster.waitUntil(() -> getStatus(0).get("feature_level").asInt() == FeatureLevel.OLDEST_WRITTEN);
    }

    @Test
    void refusesToStartProcessThatLacksTheActiveLevel() throws Exception {
        cluster = new InProcessCluster(directory);
        for (int node = 0; node <= LAST_NODE; node++) {
            cluster.startNode(node, NEXT_RELEASE);
        }
        waitForVersions("9.9.9", "9.9.9", "9.9.9", "9.9.9", "9.9.9");
        finalizeUpgrade(NEW_LEVEL);
        for (int node = 0; node <= LAST_NODE; node++) {
            Path levelFile = cluster.getConfig(node).dataDirectory().resolve("feature-level");
            cluster.waitUntil(() -> Files.exists(levelFile));
        }
        cluster.crashNode(LAST_NODE);
        Path dataDirectory = cluster.getConfig(LAST_NODE).dataDirectory();

        assertThat(runRefusedProcess()).contains("according to data directory").doesNotContain("Opened data_directory");

        Files.move(dataDirectory, directory.resolve("replaced-disk"));
        assertThat(runRefusedProcess()).contains("according to its other nodes");
        assertThat(dataDirectory).isDirectoryNotContaining("glob:**/shard-*");
        assertThat(runRefusedProcess()).contains("according to data directory");

        cluster.startNode(LAST_NODE, NEXT_RELEASE);
        cluster.waitUntilReady(LAST_NODE);
        assertThat(getStatus(LAST_NODE).get("feature_level").asInt()).isEqualTo(NEW_LEVEL);
    }

    @Test
    void refusesEditedInitialLevel() throws Exception {
        cluster = new InProcessCluster(directory);
        cluster.replaceConfigLine("initial_feature_level: " + NEW_LEVEL);

        assertThatThrownBy(() -> cluster.startNode(0))
                .hasMessageContaining("feature_level=%d according to initial_feature_level", NEW_LEVEL);
        assertThatThrownBy(() -> cluster.startNode(0, NEXT_RELEASE))
                .hasMessageContaining("was written with initial_feature_level=%d", OLD_LEVEL);
    }

    private void finalizeUpgrade(int expectedLevel) throws Exception {
        cluster.waitUntil(() -> cluster.callApi(0, "POST", FINALIZE_PATH, "")
                .get("pending_shards")
                .isEmpty());
        for (int node = 0; node <= LAST_NODE; node++) {
            int observer = node;
            cluster.waitUntil(() -> getStatus(observer).get("feature_level").asInt() == expectedLevel);
        }
    }

    /** Runs this release as the last node, which must exit before it listens, and returns its log. */
    private String runRefusedProcess() throws Exception {
        Path logFile = directory.resolve("node.log");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx1g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        "node",
                        "--config=" + directory.resolve(ClusterInitializer.CONFIG_FILE),
                        "--id=" + NodeIds.format(LAST_NODE))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            int exitStatus = process.waitFor();
            String log = Files.readString(logFile);
            assertThat(exitStatus).as(log).isEqualTo(78);
            assertThat(log)
                    .contains("the cluster uses feature_level=" + NEW_LEVEL, "supports levels 1 to " + OLD_LEVEL)
                    .doesNotContain("listens on", "\tat ");
            return log;
        } finally {
            process.destroyForcibly();
        }
    }

    private void assertRefusal(String expectedObstacle) throws Exception {
        HttpResponse<String> response = cluster.sendRequest(0, "POST", FINALIZE_PATH, "");

        assertThat(response.statusCode()).isEqualTo(409);
        assertThat(response.body()).contains("the level stays %d: %s\"".formatted(OLD_LEVEL, expectedObstacle));
    }

    private void restartNode(int node, Release release) throws Exception {
        cluster.stopNode(node);
        cluster.startNode(node, release);
        cluster.waitUntilReady(node);
    }

    private void waitForVersions(String... expectedVersions) throws Exception {
        cluster.waitUntil(
                () -> getStatus(0).get("nodes").findValuesAsText("version").equals(List.of(expectedVersions)));
    }

    private JsonNode getStatus(int node) throws Exception {
        return cluster.callApi(node, "GET", "/v1/status", "");
    }
}
