package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.ClusterInitializer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BackupAgeTest {
    private static final int OUTAGE_SECONDS = 12;

    /** A multi-account read makes its shards log a cut, which no restore can use without the other shards. */
    @Test
    void growsWhileSomeShardsHaveNoQuorum(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory, 2)) {
            Files.writeString(
                    directory.resolve(ClusterInitializer.CONFIG_FILE),
                    "backup_interval_s: 1\n",
                    StandardOpenOption.APPEND);
            cluster.startAllNodes();
            var topology = cluster.getConfig(0).cluster().createInitialTopology();
            int[] controlNodes = topology.members()[topology.sharding().getControlShard()];
            Map<Integer, Long> accountsByShard = new TreeMap<>();
            for (long account = 1; account <= 200; account++) {
                int shard = topology.sharding().getShard(account);
                if (topology.members()[shard][0] != controlNodes[0]
                        && accountsByShard.putIfAbsent(shard, account) == null) {
                    cluster.callApi(0, "POST", "/v1/accounts", "{'id':%d,'currency':'EUR'}".formatted(account));
                }
            }
            String path = "/v1/accounts?ids="
                    + accountsByShard.values().stream().map(String::valueOf).collect(Collectors.joining(","));
            cluster.callApi(
                    0,
                    "PUT",
                    "/v1/retention",
                    "{'archive_url':'%s'}"
                            .formatted(directory.resolve("archive").toUri()));
            List<Integer> nodes = new ArrayList<>(
                    IntStream.range(0, 2 * NodeIds.SITE_COUNT).boxed().toList());
            cluster.waitUntil(() -> {
                double ageSeconds = readMaxAgeSeconds(cluster, nodes);
                return ageSeconds > 0 && ageSeconds < 5 && Files.exists(directory.resolve("archive"));
            });

            for (int site = 2; site < NodeIds.SITE_COUNT; site++) {
                cluster.crashNode(controlNodes[site]);
                nodes.remove(Integer.valueOf(controlNodes[site]));
            }
            int reader = topology.members()[accountsByShard.keySet().iterator().next()][0];
            for (int second = 0; second < OUTAGE_SECONDS; second++) {
                Thread.sleep(1_000);
                cluster.callApi(reader, "GET", path, "");
            }

            assertThat(readMaxAgeSeconds(cluster, nodes)).isGreaterThan(OUTAGE_SECONDS - 3);
        }
    }

    private static double readMaxAgeSeconds(InProcessCluster cluster, List<Integer> nodes) throws Exception {
        double maxAgeSeconds = 0;
        for (int node : nodes) {
            String ageSeconds = cluster.sendRequest(node, "GET", "/metrics", "")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith("sagaledger_backup_age_seconds "))
                    .findFirst()
                    .orElseThrow()
                    .split(" ", 2)[1];
            maxAgeSeconds = Math.max(maxAgeSeconds, Double.parseDouble(ageSeconds.replace("Inf", "Infinity")));
        }
        return maxAgeSeconds;
    }
}
