package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.FileTrees;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands that edit a cluster's directory against a mock node, whose cluster map has the dead node s5n1. */
@Timeout(120)
class ClusterFileEditsTest {
    private static final int PEER_PORT = 7999;

    @TempDir
    private Path directory;

    private final List<String> receivedWrites = new CopyOnWriteArrayList<>();
    /** Reserves the dead node's API port and refuses connections. */
    private final Socket deadNode = new Socket();

    private volatile int writeStatus = 200;
    private HttpServer server;
    private Path configFile;

    @BeforeEach
    void createCluster() throws IOException {
        deadNode.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/cluster", this::serveRequest);
        server.start();
        // The configured hosts are never contacted. They make init write a configuration for each node.
        assertThat(Main.executeCommand(
                        "init",
                        "--directory=" + directory,
                        "--nodes-per-site=1",
                        "--shards=1",
                        "--hosts=a.example",
                        "--base-port=7200"))
                .isZero();
        FileTrees.deleteTree(directory.resolve("s5n1"));
        configFile = directory.resolve("sagaledger.yaml");
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replace("peer_port: 7209}", "peer_port: 7209, listen_host: 0.0.0.0} # rack 4"));
    }

    @AfterEach
    void stopServer() throws IOException {
        server.stop(0);
        deadNode.close();
    }

    @Test
    void replaceNodeChangesOnlyTheHost() throws IOException {
        assertThat(runCommand("replace-node s5n1 --host b.example")).isZero();

        assertThat(receivedWrites)
                .singleElement()
                .asString()
                .contains("b.example", ":" + deadNode.getLocalPort(), ":" + PEER_PORT);
        String expectedLine =
                "{id: s5n1, host: \"b.example\", api_port: %s, peer_port: %s, listen_host: \"0.0.0.0\"} # rack 4"
                        .formatted(deadNode.getLocalPort(), PEER_PORT);
        assertThat(configFile).content().contains(expectedLine);
        assertThat(directory.resolve("s5n1/sagaledger.yaml")).content().contains(expectedLine);
        assertThat(ClusterFile.readFrom(directory).getNodes().getLast().url())
                .hasToString("https://b.example:" + deadNode.getLocalPort());
    }

    @ParameterizedTest
    @CsvSource({
        "replace-node s5n1 --host b.example, 400, 1",
        "replace-node s5n1 --host b.example, 503, 1",
        "add-node s1n2 --host b.example, 400, 1",
        "add-node s1n2 --host b.example, 504, 4",
        "remove-node s5n1, 409, 1"
    })
    void changesNoFileIfTheClusterDoesNotConfirm(String command, int status, int expectedExitCode) throws IOException {
        Map<Path, String> expectedFiles = readFiles();
        writeStatus = status;

        assertThat(runCommand(command)).isEqualTo(expectedExitCode);

        assertThat(receivedWrites).isNotEmpty();
        assertThat(readFiles()).isEqualTo(expectedFiles);
    }

    @ParameterizedTest
    @CsvSource({"replace-node s5n1 --host b.example", "add-node s1n2 --host b.example", "remove-node s1n3"})
    void changesNothingIfTheConfigurationCannotBeEdited(String command) throws IOException {
        Files.writeString(
                configFile,
                (Files.readString(configFile) + "  - {id: s1n3, host: c.example, api_port: 1, peer_port: 2}\n")
                        .replace("{id:", "{ id:"));
        Map<Path, String> expectedFiles = readFiles();

        assertThat(runCommand(command)).isEqualTo(2);

        assertThat(receivedWrites).isEmpty();
        assertThat(readFiles()).isEqualTo(expectedFiles);
    }

    @Test
    void replacesANodeAtItsAddressWithoutAQuorum() {
        writeStatus = 503;

        assertThat(runCommand("replace-node s5n1 --host 127.0.0.1")).isZero();

        assertThat(directory.resolve("s5n1/data")).isEmptyDirectory();
        assertThat(configFile)
                .content()
                .contains("api_port: %s, peer_port: %s".formatted(deadNode.getLocalPort(), PEER_PORT));
    }

    private int runCommand(String command) {
        List<String> arguments = new ArrayList<>(List.of(("cluster " + command).split(" ")));
        arguments.addAll(List.of(
                "--cluster=" + directory,
                "--url=http://127.0.0.1:" + server.getAddress().getPort(),
                "--retry-timeout-s=0"));
        return Main.executeCommand(arguments.toArray(String[]::new));
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            int status = 200;
            if (!exchange.getRequestMethod().equals("GET")) {
                receivedWrites.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                status = writeStatus;
            }
            String clusterMap = """
                    {"moves": [], "nodes": [{"id": "s5n1", "host": "127.0.0.1", "api_port": %s, "peer_port": %s, "shards": []}]}""".formatted(deadNode.getLocalPort(), PEER_PORT);
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write((status == 200 ? clusterMap : "{}").getBytes(UTF_8));
        }
    }

    private Map<Path, String> readFiles() throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        for (Path path : FileTrees.listTree(directory)) {
            contents.put(path, Files.isDirectory(path) ? "" : new String(Files.readAllBytes(path), UTF_8));
        }
        return contents;
    }
}
