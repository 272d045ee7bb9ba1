package io.sagaledger.devcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The node at each peer port of a local cluster. It follows cluster.json, so added and replaced nodes are known. */
final class PeerPorts {
    private final Path file;
    private @Nullable FileTime modifiedTime;
    private Map<Integer, String> nodesByPort = Map.of();

    PeerPorts(Path directory) {
        file = directory.resolve("cluster.json");
    }

    synchronized Map<Integer, String> getNodesByPort() {
        try {
            FileTime currentTime = Files.getLastModifiedTime(file);
            if (!currentTime.equals(modifiedTime)) {
                nodesByPort = ClusterFile.readFrom(file).getNodes().stream()
                        .collect(Collectors.toMap(node -> node.url().getPort() + 1, ClusterFile.Node::id));
                modifiedTime = currentTime;
            }
            return nodesByPort;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
