package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StaleClusterChangeTest {
    private static final String DRAIN_PATH = "/v1/cluster/drains/s3n1";

    @Test
    void keepsADrainAfterAnEarlierUndrainAndMoveWaitedInAnotherNode(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory);
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.startAllNodes();
            drainNode(cluster);
            var resume = new CompletableFuture<Void>();
            cluster.getNode(0).getPlacementMailbox().postTask(_ -> resume.join());
            List<Future<HttpResponse<String>>> delayed = List.of(
                    clients.submit(() -> cluster.sendRequest(0, "DELETE", DRAIN_PATH, "")),
                    clients.submit(() ->
                            cluster.sendRequest(0, "POST", "/v1/cluster/moves", "{'shard':1,'destination':'s1n1'}")));
            long drainVersion;
            try {
                cluster.waitUntil(() -> delayed.stream().filter(Future::isDone).count() + countRecordedCalls(cluster)
                        >= delayed.size());
                Thread.sleep(FencedWrite.TIMEOUT_MILLIS + 100);
                drainVersion = drainNode(cluster);
            } finally {
                resume.complete(null);
            }

            for (Future<HttpResponse<String>> response : delayed) {
                assertThat(response.get().statusCode())
                        .as(response.get().body())
                        .isEqualTo(503);
            }
            cluster.waitUntil(() -> getPlacement(cluster).get("version").asLong() >= drainVersion);
            assertThat(getPlacement(cluster).findValuesAsText("drained")).containsOnlyOnce("true");
        }
    }

    /** Returns the version of the map. A drain gets 409 until the other replicas serve. */
    private static long drainNode(InProcessCluster cluster) throws Exception {
        cluster.waitUntil(() -> cluster.sendRequest(1, "PUT", DRAIN_PATH, "").statusCode() == 200);
        return cluster.callApi(1, "GET", "/v1/cluster", "").get("version").asLong();
    }

    private static long countRecordedCalls(InProcessCluster cluster) throws Exception {
        return cluster.callApi(1, "GET", "/v1/audit-log", "").findValuesAsText("action").stream()
                .filter(List.of("undrain", "move_shard")::contains)
                .count();
    }

    private static JsonNode getPlacement(InProcessCluster cluster) throws Exception {
        return cluster.callApi(0, "GET", "/v1/cluster", "");
    }
}
