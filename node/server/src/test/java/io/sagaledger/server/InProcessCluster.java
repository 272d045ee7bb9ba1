package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.Release;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.server.config.ClusterInitializer;
import io.sagaledger.server.config.ConfigLoader;
import io.sagaledger.server.config.InitOptions;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.health.Watchdog;
import io.sagaledger.storage.file.MappedWitness;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Five sites in this JVM, with real sockets, TLS and files. */
final class InProcessCluster implements AutoCloseable {
    private static final int SHARDS_PER_NODE = 5;
    private static final ObjectMapper JSON = new ObjectMapper();

    private static final int PORT_RANGE_SIZE = 40;

    private final Path directory;
    private final int nodeCount;
    private final Map<Integer, NodeSupervisor> nodes = new HashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final JsonNode clusterFile;
    private final HttpClient client;

    /** Listens on the port before those of the nodes, so that no other JVM takes them while a node is stopped. */
    private final ServerSocket portRangeMarker = reservePortRange();

    InProcessCluster(Path directory) throws Exception {
        this(directory, 1);
    }

    InProcessCluster(Path directory, int nodesPerSite) throws Exception {
        this(directory, nodesPerSite, FeatureLevel.LATEST);
    }

    InProcessCluster(Path directory, int nodesPerSite, int initialLevel) throws Exception {
        nodeCount = nodesPerSite * NodeIds.SITE_COUNT;
        this.directory = directory;
        ClusterInitializer.initializeCluster(
                directory,
                new InitOptions(
                        nodesPerSite,
                        nodesPerSite * SHARDS_PER_NODE,
                        2,
                        portRangeMarker.getLocalPort() + 1,
                        List.of("127.0.0.1"),
                        true,
                        null),
                null,
                initialLevel);
        clusterFile =
                JSON.readTree(directory.resolve(ClusterInitializer.CLUSTER_FILE).toFile());
        File authority =
                directory.resolve(clusterFile.get("ca_certificate").asText()).toFile();
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority)
                .build();
        client = HttpClient.newBuilder().sslContext(tls.context()).build();
    }

    NodeConfig getConfig(int node) {
        return ConfigLoader.loadConfig(directory.resolve(ClusterInitializer.CONFIG_FILE), node, null);
    }

    /** Replaces the line of the configuration file that has the same key as {@code line}. */
    void replaceConfigLine(String line) throws IOException {
        Path file = directory.resolve(ClusterInitializer.CONFIG_FILE);
        String key = line.substring(0, line.indexOf(':'));
        Files.writeString(file, Files.readString(file).replaceFirst(key + ":.*", line));
    }

    void startNode(int node) throws IOException {
        startNode(node, Release.CURRENT);
    }

    void startNode(int node, Release release) throws IOException {
        var supervisor = new NodeSupervisor(getConfig(node), release, Watchdog::new, fatalErrors::add);
        supervisor.startNode();
        nodes.put(node, supervisor);
    }

    void startAllNodes() throws Exception {
        for (int node = 0; node < nodeCount; node++) {
            startNode(node);
        }
        for (int node = 0; node < nodeCount; node++) {
            waitUntilReady(node);
        }
    }

    Node getNode(int node) {
        return nodes.get(node).getNode();
    }

    void closeAllNodes() {
        nodes.values().forEach(NodeSupervisor::close);
        nodes.clear();
    }

    void crashNode(int node) {
        nodes.remove(node).close();
    }

    void stopNode(int node) throws InterruptedException {
        nodes.remove(node).stopGracefully();
    }

    void waitUntilReady(int node) throws Exception {
        waitUntil(() -> sendRequest(node, "GET", "/readyz?caught_up=true", "").statusCode() == 200);
    }

    void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            assertThat(fatalErrors).isEmpty();
            Thread.sleep(50);
        }
    }

    HttpResponse<String> sendRequest(int node, String method, String path, String body) throws Exception {
        return sendWithToken(getOperatorToken(), node, method, path, body);
    }

    private HttpResponse<String> sendWithToken(String token, int node, String method, String path, String body)
            throws Exception {
        return client.send(createRequest(token, node, method, path, body), HttpResponse.BodyHandlers.ofString());
    }

    /** Posts {@code body}, and returns when the head of the response has arrived. */
    HttpResponse<InputStream> openResponse(int node, String path, String body) throws Exception {
        return client.send(
                createRequest(getOperatorToken(), node, "POST", path, body), HttpResponse.BodyHandlers.ofInputStream());
    }

    private HttpRequest createRequest(String token, int node, String method, String path, String body) {
        return HttpRequest.newBuilder(URI.create(getUrl(node) + path))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", "key" + body.hashCode())
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
    }

    /** Repeats a request with the same idempotency key, as a client must, until it has a definite result. */
    HttpResponse<String> sendUntilDefinite(String token, int node, String method, String path, String body)
            throws Exception {
        AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
        waitUntil(() -> {
            response.set(sendWithToken(token, node, method, path, body));
            return !Set.of(429, 503, 504).contains(response.get().statusCode());
        });
        return response.get();
    }

    /** Returns the body of an operator's request, which must succeed. */
    JsonNode callApi(int node, String method, String path, String body) throws Exception {
        HttpResponse<String> response = sendUntilDefinite(getOperatorToken(), node, method, path, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JSON.readTree(response.body());
    }

    private String getUrl(int node) {
        return clusterFile
                .get("nodes")
                .valueStream()
                .filter(entry -> entry.get("id").asText().equals(NodeIds.format(node)))
                .findFirst()
                .orElseThrow()
                .get("url")
                .asText();
    }

    private String getOperatorToken() {
        return clusterFile.get("operator_token").asText();
    }

    @Override
    public void close() throws IOException {
        client.shutdownNow();
        closeAllNodes();
        portRangeMarker.close();
        for (int node = 0; node < nodeCount; node++) {
            NodeConfig config = getConfig(node);
            Files.deleteIfExists(MappedWitness.getPath(
                    config.witnessDirectory(), config.cluster().id(), node));
        }
        assertThat(fatalErrors).isEmpty();
    }

    /** Searches below the ranges of {@code dev up --base-port 0} and the ephemeral ports. */
    private static ServerSocket reservePortRange() throws IOException {
        for (int attempt = 0; attempt < 1_000; attempt++) {
            int firstPort = 10_000 + PORT_RANGE_SIZE * new Random().nextInt(2_000 / PORT_RANGE_SIZE);
            try {
                ServerSocket marker = new ServerSocket(firstPort, 1, InetAddress.getLoopbackAddress());
                if (IntStream.range(firstPort + 1, firstPort + PORT_RANGE_SIZE)
                        .allMatch(InProcessCluster::isPortFree)) {
                    return marker;
                }
                marker.close();
            } catch (BindException _) {
                // Another cluster has this range.
            }
        }
        throw new IOException("no range of %d free ports from 10000 to 11999".formatted(PORT_RANGE_SIZE));
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException _) {
            return false;
        }
    }
}
