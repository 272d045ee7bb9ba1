package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.SetSystemProperty;

/** The bookkeeping of a local cluster. No test starts a process. */
class LocalClusterTest {
    @TempDir
    Path directory;

    @Test
    void keepsThePidsOfOverlappingCommands() throws IOException {
        Files.writeString(directory.resolve("cluster.json"), """
                {"nodes": [{"id": "s1n1"}, {"id": "s2n1"}]}""");
        ClusterFile first = ClusterFile.readFrom(directory);
        ClusterFile second = ClusterFile.readFrom(directory);

        first.saveNodePid("s1n1", 11);
        second.saveNodePid("s2n1", 22);
        first.saveLinkProxyPid(33);

        assertThat(ClusterFile.readFrom(directory).getNodes())
                .map(ClusterFile.Node::pid)
                .containsExactly(11L, 22L);
    }

    @Test
    void startsNoProcessIfAnApiPortIsInUse() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int port = listener.getLocalPort();
            new ClusterOptions(1, 5, NetworkProfile.WAN, port, false).writeTo(directory);
            Files.writeString(directory.resolve("cluster.json"), """
                    {"nodes": [{"id": "s1n1", "url": "http://127.0.0.1:%d"}]}""".formatted(port));

            assertThatThrownBy(LocalCluster.open(directory)::startNodes)
                    .hasMessageContaining("port=%d is in use", port);
            assertThat(ClusterFile.readFrom(directory).getLinkProxyPid()).isZero();
        }
    }

    @Test
    @SetSystemProperty(key = "java.io.tmpdir", value = "target")
    void assignsNoPortOfAStoppedCluster() throws Exception {
        // Ranges are assigned in ascending order, and this process has no marker above its latest one.
        var options = new ClusterOptions(1, 5, NetworkProfile.WAN);
        int stoppedPort = options.assignPorts().basePort() + 200;
        options.withBasePort(stoppedPort).writeTo(directory);
        Files.writeString(directory.resolve("cluster.json"), "{\"nodes\": []}");

        LocalCluster.open(directory).stopProcesses();

        assertThat(options.assignPorts().basePort()).isNotEqualTo(stoppedPort);
    }
}
