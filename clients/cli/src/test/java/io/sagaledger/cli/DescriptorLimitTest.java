package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(180)
@EnabledOnOs(OS.LINUX)
class DescriptorLimitTest {
    private static final int DESCRIPTOR_LIMIT = 1_024;

    @Test
    void servesWhileIdleConnectionsExceedTheDescriptorLimit() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(new ClusterOptions(1, 2, NetworkProfile.NONE))) {
            URI url = cluster.resolveTargets(List.of("s1n1")).getFirst().url();
            cluster.getFaults().killNodes(List.of("s1n1"));
            Process node = startLimitedNode(cluster);
            List<Socket> sockets = new ArrayList<>();
            try {
                while (node.isAlive() && !isReady(url)) {
                    Thread.sleep(200);
                }
                for (int index = 0; index < 3 * DESCRIPTOR_LIMIT; index++) {
                    // The peer port follows the API port.
                    sockets.add(new Socket(url.getHost(), url.getPort() + index % 2));
                }

                assertThat(isReady(url)).isTrue();
                assertThat(Files.readString(cluster.getLogFile("s1n1"))).doesNotContain("Too many open files");
            } finally {
                node.destroyForcibly().waitFor();
                for (Socket socket : sockets) {
                    socket.close();
                }
            }
        }
    }

    private static Process startLimitedNode(LocalCluster cluster) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n %d && exec \"$@\"".formatted(DESCRIPTOR_LIMIT),
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx2g",
                "-XX:ActiveProcessorCount=2",
                Main.class.getName(),
                "node",
                "--config",
                cluster.getConfigFile().toString(),
                "--id",
                "s1n1");
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true)
                .redirectOutput(cluster.getLogFile("s1n1").toFile())
                .start();
    }

    private static boolean isReady(URI url) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url.resolve("/readyz"))
                .timeout(Duration.ofSeconds(10))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }
}
