package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.ConfigException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits the configuration of a stopped cluster, so that all peers agree on the new values. */
@Timeout(120)
class ConfigChangeTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"key_hash_seed: abcdef0123456789, key_hash_seed differs", "shards: 10, written with shards=5"})
    void refusesToStartWithChangedFixedKey(String line, String expectedMessage) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            cluster.replaceConfigLine(line);

            assertThatThrownBy(() -> cluster.startNode(0))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining(expectedMessage);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesWithAnotherWorkerCountThanItsClusterMapHas(boolean mapComesFromLog) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            cluster.startAllNodes();
            cluster.callApi(0, "POST", "/v1/accounts", "{'id':1,'currency':'EUR','opening_balance':100}");
            // Even an undrain without effect commits a new version of the map.
            cluster.callApi(0, "DELETE", "/v1/cluster/drains/s2", "");
            cluster.closeAllNodes();
            if (mapComesFromLog) {
                for (int node = 0; node < NodeIds.SITE_COUNT; node++) {
                    Files.deleteIfExists(cluster.getConfig(node).dataDirectory().resolve("cluster-map"));
                }
            }

            cluster.replaceConfigLine("worker_threads: 3");
            cluster.startAllNodes();

            assertThat(cluster.callApi(1, "GET", "/v1/audit", "")
                            .at("/currencies/EUR/balances")
                            .asLong())
                    .isEqualTo(100);
        }
    }
}
