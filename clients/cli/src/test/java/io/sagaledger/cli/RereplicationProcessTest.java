package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.LocalMembership;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class RereplicationProcessTest {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Test
    void survivorTakesShardsOfKilledNodeWhichReturnsEmpty() throws Exception {
        try (LocalCluster cluster = LocalCluster.createTemporary(new ClusterOptions(1, 2, NetworkProfile.NONE))) {
            Files.writeString(cluster.getConfigFile(), "rereplication_delay_s: 5\n", StandardOpenOption.APPEND);
            cluster.startNodes();
            new LocalMembership(cluster).addNodes(List.of("s1n2"));
            try (var client = new SagaledgerClient(cluster.readClusterFile().createClientConfig())) {
                client.createAccount(new NewAccount(1, "EUR", 100)).join();
                client.createAccount(new NewAccount(2, "EUR", 0)).join();

                cluster.getFaults().killNodes(List.of("s1n1"));
                waitUntilShardCount(cluster, "s1n2", 3);
                cluster.getFaults().restartNodes(List.of("s1n1"));
                waitUntilShardCount(cluster, "s1n1", 0);
                while (Main.executeCommand("cluster", "status", "--cluster=" + cluster.getDirectory()) != 0) {
                    Thread.sleep(POLL_INTERVAL);
                }

                // The new replicas are now needed for a majority.
                cluster.getFaults().killNodes(List.of("s4", "s5"));
                assertThat(client.createTransfer(new NewTransfer("key", 1, 2, 30))
                                .join()
                                .state())
                        .isEqualTo(Transfer.State.COMPLETED);
                assertThat(client.getAccount(1).join().balance()).isEqualTo(70);
            }
        }
    }

    private static void waitUntilShardCount(LocalCluster cluster, String node, int shardCount) throws Exception {
        File directory =
                cluster.resolveTargets(List.of(node)).getFirst().dataDirectory().toFile();
        while (directory.list((_, name) -> name.startsWith("shard-")).length != shardCount) {
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
