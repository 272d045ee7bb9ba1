package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.OwnerOnly;
import io.sagaledger.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directory that {@code init} wrote current as nodes are added, replaced and removed. Each change is first
 * prepared, which validates it and writes nothing, so that a command can write it after the cluster has accepted it.
 */
public final class ClusterDirectory {
    /** A validated change. */
    @FunctionalInterface
    public interface Change {
        void writeFiles() throws IOException, GeneralSecurityException;
    }

    private final Path directory;
    private final Path configFile;
    private final Path clusterFile;
    private final List<String> configLines;
    private final ObjectNode clusterRoot;
    private final ConfigFile config;
    private final List<NodeAddress> addresses;

    public ClusterDirectory(Path directory) throws IOException {
        this.directory = directory.toAbsolutePath().normalize();
        configFile = this.directory.resolve(ClusterInitializer.CONFIG_FILE);
        clusterFile = this.directory.resolve(ClusterInitializer.CLUSTER_FILE);
        configLines = Files.readAllLines(configFile);
        clusterRoot = readClusterFile();
        config = ConfigFile.readFrom(configFile);
        addresses = ConfigLoader.listAddresses(config);
    }

    /** Returns the address that {@code node} had when the directory was opened. */
    public Optional<NodeAddress> findAddress(int node) {
        return addresses.stream().filter(address -> address.node() == node).findFirst();
    }

    /** Returns the nodes of the cluster. The configuration also lists the initial nodes that were removed. */
    public List<NodeAddress> listMembers() {
        return addresses.stream()
                .filter(address -> findClusterEntry(clusterRoot.withArray("nodes"), address.node())
                        .isPresent())
                .toList();
    }

    public AuthorityFiles getAuthorityFiles() {
        return new AuthorityFiles(directory);
    }

    /** Returns false once the directory of {@code node} has been moved to its machine. */
    public boolean hasNodeData(int node) {
        return Files.exists(getDataDirectory(node));
    }

    public Path getNodeDirectory(int node) {
        return directory.resolve(NodeIds.format(node));
    }

    /** Returns whether the cluster uses TLS with an authority whose key is not in the directory. */
    public boolean needsSuppliedCertificate() {
        return usesTls() && !getAuthorityFiles().hasKey();
    }

    /** Returns the archive's key file if {@code node} lacks it. */
    public Optional<Path> findMissingArchiveKeyFile(int node) throws IOException {
        return Optional.of(Path.of(
                        Objects.requireNonNullElse(config.archiveKeyFile(), ArchiveConfig.DEFAULT_KEY_FILE_NAME)))
                .filter(file -> !Files.exists(getNodeDirectory(node).resolve(file)));
    }

    /** The change writes the directory of a new or replaced node, and lists the node. Its data directory is empty, so it recovers. */
    public Change prepareNode(NodeAddress requested) throws IOException, GeneralSecurityException {
        int node = requested.node();
        NodeAddress address =
                findAddress(node).map(requested::inheritListenHost).orElse(requested);
        address.checkUnused(addresses);
        checkWritable();
        checkEmpty(getDataDirectory(node));
        CertificateAuthority authority =
                usesTls() && !needsSuppliedCertificate() ? getAuthorityFiles().loadAuthority() : null;
        List<String> lines = new ArrayList<>(configLines);
        if (findAddress(node).isPresent()) {
            int index = findConfigLine(node);
            String comment = lines.get(index).substring(lines.get(index).indexOf('}') + 1);
            lines.set(index, address.formatConfigLine() + comment);
        } else {
            lines.add(findConfigLine(addresses.getLast().node()) + 1, address.formatConfigLine());
        }
        return () -> {
            writeNodeDirectory(address, authority, lines);
            saveFiles(lines, root -> putClusterEntry(root.withArray("nodes"), address));
        };
    }

    /** The change unlists {@code node} and keeps its directory. */
    public Change prepareRemoval(int node) throws IOException {
        checkWritable();
        List<String> lines = new ArrayList<>(configLines);
        // The initial nodes stay in the configuration, because a node with an empty disk starts from the initial
        // placement.
        if (findAddress(node).isPresent() && NodeIds.getIndexInSite(node) >= config.initialNodesPerSite()) {
            lines.remove(findConfigLine(node));
        }
        return () -> saveFiles(lines, root -> {
            ArrayNode entries = root.withArray("nodes");
            findClusterEntry(entries, node)
                    .ifPresent(index -> root.withArray("removed_nodes").add(entries.remove(index)));
        });
    }

    private Path getDataDirectory(int node) {
        return getNodeDirectory(node).resolve(ConfigLoader.DATA_DIRECTORY);
    }

    private void checkWritable() throws IOException {
        if (!Files.isWritable(directory)) {
            throw new AccessDeniedException(directory.toString(), null, "the cluster directory is not writable");
        }
    }

    private static void checkEmpty(Path dataDirectory) throws IOException {
        if (Files.exists(dataDirectory) && !LocalFileSystem.isEmptyDirectory(dataDirectory)) {
            throw new ConfigException(
                    "%s is not empty; a new machine must start without data".formatted(dataDirectory));
        }
    }

    private void writeNodeDirectory(NodeAddress address, @Nullable CertificateAuthority authority, List<String> lines)
            throws IOException, GeneralSecurityException {
        Files.createDirectories(getDataDirectory(address.node()), OwnerOnly.DIRECTORY);
        Path nodeDirectory = getNodeDirectory(address.node());
        if (authority != null) {
            getAuthorityFiles()
                    .writeNodeFiles(authority, address.node(), address.host(), CertificateAuthority.DEFAULT_VALIDITY);
        }
        copyArchiveKeyFile(address);
        if (!address.isLoopback()) {
            ClusterInitializer.writePrivateFile(
                    nodeDirectory.resolve(ClusterInitializer.CONFIG_FILE), formatConfig(lines) + "node_directory: .\n");
        }
    }

    /** Prefers a node that runs on this host. The directory that a remote node left behind can predate a rotation of the keys. */
    private void copyArchiveKeyFile(NodeAddress address) throws IOException {
        Path keyFile = findMissingArchiveKeyFile(address.node()).orElse(null);
        if (keyFile == null) {
            return;
        }
        Stream<Path> localNodeDirectories = listMembers().stream()
                .filter(member -> address.isLoopback() && member.isLoopback())
                .map(member -> getNodeDirectory(member.node()));
        Optional<Path> source = Stream.concat(localNodeDirectories, Stream.of(directory))
                .map(parent -> parent.resolve(keyFile))
                .filter(Files::exists)
                .findFirst();
        if (source.isPresent()) {
            Path destination = getNodeDirectory(address.node()).resolve(keyFile);
            Files.createDirectories(destination.resolveSibling(""), OwnerOnly.DIRECTORY);
            ClusterInitializer.writePrivateFile(destination, Files.readString(source.get()));
        }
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

    /** A replaced node keeps its position, which is the clients' order of preference. */
    private void putClusterEntry(ArrayNode entries, NodeAddress address) {
        ObjectNode entry = address.createClusterEntry(usesTls(), getDataDirectory(address.node()));
        findClusterEntry(entries, address.node())
                .ifPresentOrElse(index -> entries.set(index, entry), () -> entries.add(entry));
    }

    private static OptionalInt findClusterEntry(ArrayNode entries, int node) {
        return IntStream.range(0, entries.size())
                .filter(index -> entries.get(index).path("id").asText().equals(NodeIds.format(node)))
                .findFirst();
    }

    public boolean usesTls() {
        return clusterRoot.path("nodes").path(0).path("url").asText().startsWith("https:");
    }

    private ObjectNode readClusterFile() throws IOException {
        return new ObjectMapper().readValue(clusterFile.toFile(), ObjectNode.class);
    }

    private static String formatConfig(List<String> lines) {
        return String.join("\n", lines) + "\n";
    }

    /** Reads the cluster file again, because a local cluster records pids in it while a command waits. */
    private void saveFiles(List<String> lines, Consumer<ObjectNode> update) throws IOException {
        ObjectNode root = readClusterFile();
        update.accept(root);
        ClusterInitializer.writePrivateFile(clusterFile, root.toPrettyString() + "\n");
        ClusterInitializer.writePrivateFile(configFile, formatConfig(lines));
    }
}
