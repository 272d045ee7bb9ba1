package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.gateway.BuildVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class NodeProcessTest {
    @Test
    void nodeOfLocalClusterHasNoToolOnItsClassPath() throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        NodeClassPaths.assertHasOnlyNodeModules(
                cluster.findProcesses(List.of("s1n1")).getFirst());
    }

    @Test
    void statusHasTheBuildVersion() throws Exception {
        SharedCluster.getReadyCluster();
        try (SagaledgerClient client = SharedCluster.createClient()) {
            assertThat(client.getStatus().join().version()).isEqualTo(BuildVersion.getVersion());
        }
    }
}
