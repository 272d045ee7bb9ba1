package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(180)
@EnabledOnOs(OS.LINUX)
class DescriptorLimitTest {
    private static final int DESCRIPTOR_LIMIT = 1_024;
    private static final int SILENT_BANK_COUNT = 1_100;

    @Test
    void servesWhileIdleConnectionsExceedTheDescriptorLimit() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(new ClusterOptions(1, 2, NetworkProfile.NONE))) {
            URI url = cluster.resolveTargets(List.of("s1n1")).getFirst().url();
            cluster.getFaults().killNodes(List.of("s1n1"));
            Process node = startLimitedNode(cluster, "s1n1", DESCRIPTOR_LIMIT);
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

    @Test
    void refusesToStartWithALimitThatIsTooLow() throws Exception {
        try (LocalCluster cluster = LocalCluster.createTemporary(new ClusterOptions(1, 2, NetworkProfile.NONE))) {
            assertThat(startLimitedNode(cluster, "s1n1", 512).waitFor()).isNotZero();
            assertThat(Files.readString(cluster.getLogFile("s1n1")))
                    .contains("the limit on open files is 512, but shard_count=2 with 5 nodes needs at least");
        }
    }

    /** Each silent bank keeps every post open, and the banks alone outnumber the descriptors of a node. */
    @Test
    void servesWhileSilentEndpointsExceedTheDescriptorLimit() throws Exception {
        List<Process> nodes = new ArrayList<>();
        var connections = new ConcurrentLinkedQueue<Socket>();
        try (LocalCluster cluster = LocalCluster.startTemporary(new ClusterOptions(1, 1, NetworkProfile.NONE));
                var endpoint = new ServerSocket(0, 4_096, InetAddress.getLoopbackAddress())) {
            try {
                for (ClusterFile.Node node : cluster.getNodes()) {
                    cluster.getFaults().killNodes(List.of(node.id()));
                    nodes.add(startLimitedNode(cluster, node.id(), DESCRIPTOR_LIMIT));
                }
                List<URI> urls =
                        cluster.getNodes().stream().map(ClusterFile.Node::url).toList();
                for (URI url : urls) {
                    while (nodes.stream().allMatch(Process::isAlive) && !isReady(url)) {
                        Thread.sleep(200);
                    }
                }
                Thread.startVirtualThread(() -> acceptConnections(endpoint, connections));
                try (var client = new SagaledgerClient(cluster.readClusterFile().createClientConfig())) {
                    String url = "http://127.0.0.1:" + endpoint.getLocalPort();
                    runForEachBank(bank -> client.putParticipant("bank" + bank, url));
                    runForEachBank(bank -> client.createAccount(new NewAccount(bank, "EUR", "bank" + bank, 100, null)));
                    runForEachBank(bank -> client.createAccount(new NewAccount(SILENT_BANK_COUNT + bank, "EUR", 100)));

                    assertThat(runForEachBank(bank ->
                                    client.createTransfer(new NewTransfer("key", bank, SILENT_BANK_COUNT + bank, 1)
                                            .withTimeout(Duration.ofSeconds(3)))))
                            .map(Transfer::reason)
                            .containsOnly("expired");
                }

                assertThat(connections).isNotEmpty();
                for (ClusterFile.Node node : cluster.getNodes()) {
                    assertThat(isReady(node.url())).isTrue();
                    assertThat(Files.readString(cluster.getLogFile(node.id()))).doesNotContain("Too many open files");
                }
            } finally {
                for (Process node : nodes) {
                    node.destroyForcibly().waitFor();
                }
                for (Socket connection : connections) {
                    connection.close();
                }
            }
        }
    }

    private static <T> List<T> runForEachBank(IntFunction<CompletableFuture<T>> operation) {
        List<CompletableFuture<T>> results =
                IntStream.rangeClosed(1, SILENT_BANK_COUNT).mapToObj(operation).toList();
        return results.stream().map(CompletableFuture::join).toList();
    }

    private static void acceptConnections(ServerSocket endpoint, Queue<Socket> connections) {
        try {
            while (!endpoint.isClosed()) {
                connections.add(endpoint.accept());
            }
        } catch (IOException _) {
            // The test has closed the endpoint.
        }
    }

    private static Process startLimitedNode(LocalCluster cluster, String nodeId, int descriptorLimit)
            throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n %d && exec \"$@\"".formatted(descriptorLimit),
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:ActiveProcessorCount=2",
                Main.class.getName(),
                "node",
                "--config",
                cluster.getConfigFile().toString(),
                "--id",
                nodeId);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true)
                .redirectOutput(cluster.getLogFile(nodeId).toFile())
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
