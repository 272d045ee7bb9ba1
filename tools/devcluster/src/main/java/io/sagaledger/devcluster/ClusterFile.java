package io.sagaledger.devcluster;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.client.ClientConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster.json file: the nodes and the operator token. Fields that this class does not know are preserved. */
public final class ClusterFile {
    static final ObjectMapper MAPPER = new ObjectMapper();

    /** A node; {@code pid} is 0 if it was never started locally. */
    public record Node(String id, String site, URI url, long pid, Path dataDirectory) {}

    private final Path file;
    private final ObjectNode root;

    private ClusterFile(Path file, ObjectNode root) {
        this.file = file;
        this.root = root;
    }

    /** Reads {@code path}, which is the file or its directory. */
    public static ClusterFile readFrom(Path path) throws IOException {
        Path file = (Files.isDirectory(path) ? path.resolve("cluster.json") : path).toAbsolutePath();
        try {
            if (MAPPER.readTree(file.toFile()) instanceof ObjectNode root) {
                return new ClusterFile(file, root);
            }
            throw new IOException("the cluster file %s does not contain a JSON object".formatted(file));
        } catch (JsonParseException exception) {
            // The parser's message can quote the operator token.
            throw new IOException(
                    "the cluster file %s has invalid JSON at line %d"
                            .formatted(file, exception.getLocation().getLineNr()),
                    exception);
        }
    }

    public String getOperatorToken() {
        return root.path("operator_token").asText();
    }

    public @Nullable Path getCaCertificate() {
        return root.hasNonNull("ca_certificate")
                ? file.resolveSibling(root.get("ca_certificate").asText())
                : null;
    }

    public List<Node> getNodes() {
        return parseNodes("nodes");
    }

    /** Also returns the removed nodes, whose processes may still run. */
    List<Node> getAllNodes() {
        return Stream.concat(getNodes().stream(), parseNodes("removed_nodes").stream())
                .toList();
    }

    private List<Node> parseNodes(String fieldName) {
        return root.path(fieldName)
                .valueStream()
                .map(node -> new Node(
                        node.path("id").asText(),
                        node.path("site").asText(),
                        URI.create(node.path("url").asText()),
                        node.path("pid").asLong(),
                        file.resolveSibling(node.path("data_directory").asText())))
                .toList();
    }

    /** Returns the configuration of an operator's client for all nodes. */
    public ClientConfig createClientConfig() throws IOException {
        ClientConfig config =
                new ClientConfig(getNodes().stream().map(Node::url).toList(), getOperatorToken());
        Path caCertificate = getCaCertificate();
        return caCertificate == null ? config : config.withCaCertificate(caCertificate);
    }

    public long getLinkProxyPid() {
        return root.path("link_proxy_pid").asLong();
    }

    void saveLinkProxyPid(long pid) throws IOException {
        updateFile(file, current -> current.put("link_proxy_pid", pid));
    }

    void saveNodePid(String nodeId, long pid) throws IOException {
        updateFile(
                file,
                current -> current.path("nodes")
                        .valueStream()
                        .filter(node -> node.path("id").asText().equals(nodeId))
                        .forEach(node -> ((ObjectNode) node).put("pid", pid)));
    }

    /**
     * Applies {@code update} to the latest content of {@code file}, so that concurrent commands keep each other's pids. The file lock
     * excludes only other processes, hence the monitor.
     */
    private static synchronized void updateFile(Path file, Consumer<ObjectNode> update) throws IOException {
        try (FileChannel lockFile = FileChannel.open(
                file.resolveSibling("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            // Closing the channel releases the lock.
            lockFile.lock();
            ObjectNode current = readFrom(file).root;
            update.accept(current);
            // A temporary file is readable by its owner only, which the operator token needs.
            Path temporaryFile = Files.createTempFile(file.resolveSibling("."), "cluster", ".tmp");
            Files.writeString(temporaryFile, current.toPrettyString() + "\n");
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
