package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.Release;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.server.health.DiskSpace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Writes get ENOSPC from {@code /dev/full}. The cluster fails the test if a node reports a fatal error. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
class FullVolumeNodeTest {
    private static final int FULL_NODE = 4;
    private static final Release NEXT_RELEASE = new Release("9.9.9", FeatureLevel.LEVEL_1, FeatureLevel.LATEST + 1);

    @Test
    void waitsForSpaceAndStopsWithoutAFatalError(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory)) {
            for (int node = 0; node <= FULL_NODE; node++) {
                cluster.startNode(node, NEXT_RELEASE);
            }
            for (int node = 0; node <= FULL_NODE; node++) {
                cluster.waitUntilReady(node);
            }
            Path dataDirectory = cluster.getConfig(FULL_NODE).dataDirectory();
            Path levelLink = Files.createSymbolicLink(dataDirectory.resolve("feature-level.tmp"), Path.of("/dev/full"));

            cluster.waitUntil(() -> cluster.sendRequest(0, "POST", "/v1/cluster/finalize-upgrade", "")
                            .statusCode()
                    == 200);
            cluster.waitUntil(() -> isWaitingForSpace("storage-write"));
            Path mapLink = Files.createSymbolicLink(dataDirectory.resolve("cluster-map.tmp"), Path.of("/dev/full"));
            // Even an undrain without effect commits a new version of the map.
            cluster.callApi(0, "DELETE", "/v1/cluster/drains/s2", "");
            cluster.waitUntil(() -> isWaitingForSpace("placement"));
            cluster.stopNode(FULL_NODE);

            Files.delete(levelLink);
            Files.delete(mapLink);
            cluster.startNode(FULL_NODE, NEXT_RELEASE);
            cluster.waitUntilReady(FULL_NODE);
            assertThat(cluster.callApi(FULL_NODE, "GET", "/v1/status", "")
                            .get("feature_level")
                            .asInt())
                    .isEqualTo(NEXT_RELEASE.maxFeatureLevel());
        }
    }

    private static boolean isWaitingForSpace(String threadPrefix) {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getName().startsWith(threadPrefix))
                .flatMap(thread -> Arrays.stream(thread.getValue()))
                .anyMatch(frame -> frame.getClassName().equals(DiskSpace.class.getName())
                        && frame.getMethodName().equals("delayRetry"));
    }
}
