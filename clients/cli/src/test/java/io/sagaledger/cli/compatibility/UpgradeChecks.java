package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Starts on the configuration and data directories of a cluster that was killed under load. Sites s1 to s3 have different checkpoints, s4
 * and s5 have none, s5 is far behind, and one owner has uncommitted entries.
 */
abstract class UpgradeChecks extends StoredStateChecks {
    private static final Pattern PORT = Pattern.compile("(?<=_port: |127\\.0\\.0\\.1:)\\d+");

    private JsonNode storedMap;

    UpgradeChecks(int level, List<String> absentSites) {
        super(level, "cluster.json", absentSites);
    }

    /** Creates a cluster only for its free ports, and replaces its files. */
    @Override
    LocalCluster createCluster(Path directory) throws Exception {
        Path source = fixtureDirectory.resolve("cluster");
        LocalCluster cluster = LocalCluster.create(directory, OPTIONS);
        List<String> nodeIds =
                cluster.getNodes().stream().map(ClusterFile.Node::id).toList();
        cluster.getFaults().deleteWitnesses(nodeIds);
        int portOffset = cluster.getNodes().getFirst().url().getPort()
                - ClusterFile.readFrom(source).getNodes().getFirst().url().getPort();
        for (String nodeId : nodeIds) {
            Files.move(directory.resolve(nodeId), fixtureDirectory.resolve("unused-" + nodeId));
            Files.move(source.resolve(nodeId), directory.resolve(nodeId));
        }
        for (String fileName : List.of("sagaledger.yaml", "cluster.json")) {
            Files.writeString(
                    directory.resolve(fileName),
                    PORT.matcher(Files.readString(source.resolve(fileName)))
                            .replaceAll(port -> String.valueOf(Integer.parseInt(port.group()) + portOffset)));
        }
        return cluster;
    }

    /** Site s5 is drained, so it becomes ready only after a change of the stored cluster map. */
    @Override
    void startNodes(LocalCluster stoppedCluster) throws Exception {
        FutureTask<Void> start = new FutureTask<>(() -> {
            stoppedCluster.startNodes(stoppedCluster.getNodes().stream()
                    .map(ClusterFile.Node::site)
                    .filter(site -> !absentSites.contains(site))
                    .toList());
            return null;
        });
        Thread.startVirtualThread(start);
        storedMap = await().atMost(Duration.ofMinutes(3))
                .ignoreExceptionsInstanceOf(IOException.class)
                .failFast(() -> {
                    if (start.isDone()) {
                        start.get();
                    }
                })
                .until(() -> api.fetchJson("/v1/cluster"), map -> map.has("nodes"));
        api.fetchJson(ApiRequest.createWrite(ApiRequest.OPERATOR, "DELETE", "/v1/cluster/drains/s5", null, ""));
        start.get();
    }

    @Override
    boolean keepsOperatorTokens() {
        return true;
    }

    @Test
    void keepsDrainedNodeOfStoredClusterMap() {
        assertThat(storedMap.get("nodes").findValuesAsText("drained"))
                .containsExactly("false", "false", "false", "false", "true");
    }
}
