package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.storage.file.OwnerOnly;
import io.sagaledger.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps the directory that {@code init} wrote current as nodes are added, replaced and removed. */
public final class ClusterDirectory {
    private final Path directory;
    private final Path configFile;
    private final Path clusterFile;
    private final List<String> configLines;
    private final ObjectNode clusterRoot;
    private final List<NodeAddress> addresses;

    public ClusterDirectory(Path directory) throws IOException {
        this.directory = directory.toAbsolutePath().normalize();
        configFile = this.directory.resolve(ClusterInitializer.CONFIG_FILE);
        clusterFile = this.directory.resolve(ClusterInitializer.CLUSTER_FILE);
        configLines = new ArrayList<>(Files.readAllLines(configFile));
        clusterRoot = new ObjectMapper().readValue(clusterFile.toFile(), ObjectNode.class);
        addresses = ConfigLoader.loadAddresses(configFile);
    }

    /** Returns the address that {@code node} had when the directory was opened. */
    public Optional<NodeAddress> findAddress(int node) {
        return addresses.stream().filter(address -> address.node() == node).findFirst();
    }

    public Path getNodeDirectory(int node) {
        return directory.resolve(NodeIds.format(node));
    }

    /** Returns whether the cluster uses TLS with an authority whose key is not in the directory. */
    public boolean needsSuppliedCertificate() {
        return usesTls() && !Files.exists(directory.resolve(ClusterInitializer.CA_KEY_FILE));
    }

    /** Writes the directory of a new or replaced node, and lists the node. Its data directory is empty, so it recovers. */
    public void putNode(NodeAddress address) throws IOException, GeneralSecurityException {
        address.checkUnused(addresses);
        if (findAddress(address.node()).isPresent()) {
            configLines.set(findConfigLine(address.node()), address.formatConfigLine());
        } else {
            configLines.add(findConfigLine(addresses.getLast().node()) + 1, address.formatConfigLine());
        }
        Path dataDirectory = writeNodeDirectory(address);
        removeClusterEntry(address.node());
        clusterRoot.withArray("nodes").add(address.createClusterEntry(usesTls(), dataDirectory));
        saveFiles();
    }

    /** Unlists {@code node} and keeps its directory. */
    public void removeNode(int node) throws IOException {
        // The initial nodes stay in the configuration, because a node with an empty disk starts from the initial
        // placement.
        if (findAddress(node).isPresent()
                && NodeIds.getIndexInSite(node) >= ConfigLoader.loadInitialNodesPerSite(configFile)) {
            configLines.remove(findConfigLine(node));
        }
        clusterRoot
                .path("nodes")
                .valueStream()
                .filter(entry -> isEntryOf(entry, node))
                .forEach(clusterRoot.withArray("removed_nodes")::add);
        removeClusterEntry(node);
        saveFiles();
    }

    private Path writeNodeDirectory(NodeAddress address) throws IOException, GeneralSecurityException {
        Path nodeDirectory = Files.createDirectories(getNodeDirectory(address.node()), OwnerOnly.DIRECTORY);
        Path dataDirectory = Files.createDirectories(nodeDirectory.resolve(ConfigLoader.DATA_DIRECTORY));
        try (Stream<Path> entries = Files.list(dataDirectory)) {
            if (entries.findAny().isPresent()) {
                throw new ConfigException(
                        "%s is not empty; a new machine must start without data".formatted(dataDirectory));
            }
        }
        if (usesTls() && !needsSuppliedCertificate()) {
            var credentials = new CertificateAuthority.Credentials(
                    Files.readString(directory.resolve(TlsFiles.CA_CERTIFICATE_FILE)),
                    Files.readString(directory.resolve(ClusterInitializer.CA_KEY_FILE)));
            ClusterInitializer.writeNodeCertificate(CertificateAuthority.load(credentials), address, nodeDirectory);
        }
        if (!address.isLoopback()) {
            ClusterInitializer.writePrivateFile(
                    nodeDirectory.resolve(ClusterInitializer.CONFIG_FILE), formatConfig() + "node_directory: .\n");
        }
        return dataDirectory;
    }

    /** The file is edited by line, which preserves the operator's comments. */
    private int findConfigLine(int node) {
        String prefix = "  - {id: %s,".formatted(NodeIds.format(node));
        return IntStream.range(0, configLines.size())
                .filter(index -> configLines.get(index).startsWith(prefix)
                        && configLines.get(index).contains("}"))
                .findFirst()
                .orElseThrow(() -> new ConfigException("%s has no line '%s ...}'".formatted(configFile, prefix)));
    }

    private void removeClusterEntry(int node) {
        clusterRoot.withArray("nodes").removeIf(entry -> isEntryOf(entry, node));
    }

    private static boolean isEntryOf(JsonNode entry, int node) {
        return entry.path("id").asText().equals(NodeIds.format(node));
    }

    private boolean usesTls() {
        return clusterRoot.path("nodes").path(0).path("url").asText().startsWith("https:");
    }

    private String formatConfig() {
        return String.join("\n", configLines) + "\n";
    }

    private void saveFiles() throws IOException {
        ClusterInitializer.writePrivateFile(clusterFile, clusterRoot.toPrettyString() + "\n");
        ClusterInitializer.writePrivateFile(configFile, formatConfig());
    }
}
