package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.server.config.ClusterInitializer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RetentionAdoptionTest {
    private static final String PATH = "/v1/retention";

    @TempDir
    private Path directory;

    @Test
    void replicatesRetentionHoursOfOneNodeWithoutDeletingHistory() throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            Path configFile = directory.resolve(ClusterInitializer.CONFIG_FILE);
            cluster.startAllNodes();
            assertPeriods(cluster.callApi(0, "GET", PATH, ""), "24", "null");

            Files.writeString(configFile, Files.readString(configFile) + "retention_hours: 720\n");
            restartNode(cluster, 4);
            cluster.waitUntil(
                    () -> cluster.callApi(0, "GET", PATH, "").get("key_hours").asInt() != 24);
            assertPeriods(cluster.callApi(0, "GET", PATH, ""), "720", "null");

            assertPeriods(cluster.callApi(1, "PUT", PATH, "{'key_hours':48}"), "48", "null");
        }
    }

    @Test
    void keepsConfiguredKeyPeriodInUpdateThatPrecedesItsAdoption() throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            Path configFile = directory.resolve(ClusterInitializer.CONFIG_FILE);
            Files.writeString(configFile, Files.readString(configFile) + "retention_hours: 720\n");
            for (int node = 0; node < 5; node++) {
                cluster.startNode(node);
            }

            assertPeriods(cluster.callApi(0, "PUT", PATH, "{'history_days':null}"), "720", "null");
        }
    }

    private static void restartNode(InProcessCluster cluster, int node) throws Exception {
        cluster.stopNode(node);
        cluster.startNode(node);
        cluster.waitUntilReady(node);
    }

    private static void assertPeriods(JsonNode retention, String expectedKeyHours, String expectedHistoryDays) {
        assertThat(retention.get("key_hours")).hasToString(expectedKeyHours);
        assertThat(retention.get("history_days")).hasToString(expectedHistoryDays);
    }
}
