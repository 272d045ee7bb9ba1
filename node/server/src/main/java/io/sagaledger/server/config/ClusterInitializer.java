package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.HistoryOrigin.RestorePoint;
import io.sagaledger.model.Tokens;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.MappedWitness;
import io.sagaledger.storage.file.OwnerOnly;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.file.Witness;
import io.sagaledger.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the files of a new cluster: its configuration, its client file and one self-contained directory per node. */
public final class ClusterInitializer {
    public static final String CONFIG_FILE = "sagaledger.yaml";
    public static final String CLUSTER_FILE = "cluster.json";

    /** The content of a cluster that does not start empty. */
    public interface InitialData {
        long getKeyHashSeed();

        RestorePoint getRestorePoint();

        CarriedSettings getCarriedSettings();

        /** Returns the content of the archive's key file. */
        String readArchiveKeys() throws IOException;

        /** Adds the replicas of {@code node} to its formatted data directory. */
        void writeReplicas(ClusterIdentity cluster, int node, StorageFileSystem fileSystem) throws IOException;
    }

    private final Path directory;
    private final @Nullable InitialData initialData;
    private final InitOptions options;
    private final List<NodeAddress> nodes;
    private final ClusterIdentity cluster;
    private final String operatorToken = Tokens.generateSecret();

    private ClusterInitializer(
            Path directory, InitOptions options, @Nullable InitialData initialData, int initialLevel) {
        this.initialData = initialData;
        this.directory = directory.toAbsolutePath().normalize();
        this.options = options;
        nodes = options.createAddresses();
        SecureRandom random = new SecureRandom();
        cluster = new ClusterIdentity(
                HexFormat.of().toHexDigits(random.nextLong()),
                initialData == null ? random.nextLong() : initialData.getKeyHashSeed(),
                options.shardCount(),
                options.nodesPerSite(),
                options.workerCount(),
                initialLevel);
    }

    /** Creates a cluster in {@code directory}. Throws before writing anything if the directory already holds one. */
    public static void initializeCluster(Path directory, InitOptions options)
            throws IOException, GeneralSecurityException {
        initializeCluster(directory, options, null);
    }

    /** A node's configuration is written after its {@code initialData}, so an interrupted run leaves no partial node that can start. */
    public static void initializeCluster(Path directory, InitOptions options, @Nullable InitialData initialData)
            throws IOException, GeneralSecurityException {
        initializeCluster(directory, options, initialData, FeatureLevel.LATEST);
    }

    /** Creates a cluster as the release whose highest level is {@code initialLevel} does. */
    public static void initializeCluster(
            Path directory, InitOptions options, @Nullable InitialData initialData, int initialLevel)
            throws IOException, GeneralSecurityException {
        ClusterInitializer initializer = new ClusterInitializer(directory, options, initialData, initialLevel);
        initializer.checkUnused();
        initializer.writeFiles();
    }

    /** Throws if {@code directory} already holds a cluster. */
    public static void checkUnused(Path directory, InitOptions options) {
        new ClusterInitializer(directory, options, null, FeatureLevel.LATEST).checkUnused();
    }

    private void checkUnused() {
        Stream<Path> files = Stream.of(CONFIG_FILE, CLUSTER_FILE, AuthorityFiles.KEY_FILE, TlsFiles.CA_CERTIFICATE_FILE)
                .map(directory::resolve);
        Stream.concat(files, nodes.stream().map(this::getNodeDirectory))
                .filter(Files::exists)
                .findFirst()
                .ifPresent(path -> {
                    throw new ConfigException("%s exists; init never overwrites a cluster".formatted(path));
                });
    }

    private void writeFiles() throws IOException, GeneralSecurityException {
        LocalFileSystem.createDirectoriesDurably(directory);
        String config = formatConfig();
        String archiveKeys = writeArchiveKeys();
        for (NodeAddress node : nodes) {
            Path nodeDirectory = Files.createDirectory(getNodeDirectory(node), OwnerOnly.DIRECTORY);
            formatDataDirectory(node);
            if (initialData != null) {
                initialData.writeReplicas(cluster, node.node(), new LocalFileSystem(getDataDirectory(node)));
            }
            writePrivateFile(nodeDirectory.resolve(ArchiveConfig.DEFAULT_KEY_FILE_NAME), archiveKeys);
            if (!options.isLocal()) {
                writePrivateFile(nodeDirectory.resolve(CONFIG_FILE), config + "node_directory: .\n");
            }
        }
        if (options.usesTls()) {
            writeCertificates();
        }
        writePrivateFile(directory.resolve(CLUSTER_FILE), formatClusterFile());
        writePrivateFile(directory.resolve(CONFIG_FILE), config);
    }

    /** Returns the keys. An existing file is never replaced, because it can be the only copy of another cluster's keys. */
    private String writeArchiveKeys() throws IOException {
        String keys = initialData == null ? KeyRing.generateKeyLine() : initialData.readArchiveKeys();
        Path file = directory.resolve(ArchiveConfig.DEFAULT_KEY_FILE_NAME);
        if (Files.exists(file) && !Files.readString(file).equals(keys)) {
            throw new ConfigException("%s exists; init never overwrites a key".formatted(file));
        }
        writePrivateFile(file, keys);
        return keys;
    }

    private void formatDataDirectory(NodeAddress node) throws IOException {
        Path witnessDirectory = options.isLocal() ? MappedWitness.DEFAULT_DIRECTORY : getNodeDirectory(node);
        Witness witness = MappedWitness.open(witnessDirectory, cluster.id(), node.node());
        LocalFileSystem fileSystem = new LocalFileSystem(getDataDirectory(node));
        NodeStorage.formatDirectory(cluster.id(), node.node(), fileSystem, witness);
        new FixedSettingsFile(fileSystem).writeSettings(cluster);
        if (!options.isLocal()) {
            // The node runs elsewhere. A witness left on this host would certify this empty copy as current forever.
            Files.delete(MappedWitness.getPath(witnessDirectory, cluster.id(), node.node()));
        }
    }

    private void writeCertificates() throws IOException, GeneralSecurityException {
        AuthorityFiles files = new AuthorityFiles(directory);
        CertificateAuthority authority = files.createFirstAuthority(cluster.id());
        for (NodeAddress node : nodes) {
            files.writeNodeFiles(authority, node.node(), node.host(), CertificateAuthority.DEFAULT_VALIDITY);
        }
    }

    private String formatConfig() {
        StringBuilder text = new StringBuilder("""
                # See docs/configuration.md for all keys.

                # These five keys never change.
                cluster_id: "%s"
                key_hash_seed: "%016x"
                shards: %s
                initial_nodes_per_site: %s
                initial_feature_level: %s

                worker_threads: %s
                operator_token_hash: "%s"
                tls: %s
                """.formatted(
                        cluster.id(),
                        cluster.keyHashSeed(),
                        cluster.shardCount(),
                        cluster.initialNodesPerSite(),
                        cluster.initialFeatureLevel(),
                        cluster.workerCount(),
                        Tokens.hashToken(operatorToken),
                        formatTls()));
        if (initialData != null) {
            RestorePoint restorePoint = initialData.getRestorePoint();
            text.append("restored_from: {cluster_id: \"%s\", history_end_offsets: %s}\n"
                    .formatted(restorePoint.sourceClusterId(), restorePoint.endOffsets()));
            CarriedSettings carried = initialData.getCarriedSettings();
            carried.formatPortableSettings().forEach(line -> text.append(line).append('\n'));
            carried.formatHostSettings()
                    .forEach(line -> text.append("# The source cluster had ")
                            .append(line)
                            .append('\n'));
        }
        if (options.proxyPort() != null) {
            text.append("peer_proxy: \"127.0.0.1:%s\"\n".formatted(options.proxyPort()));
        }
        text.append("nodes:\n");
        for (NodeAddress node : nodes) {
            text.append(node.formatConfigLine()).append('\n');
        }
        return text.toString();
    }

    private String formatTls() {
        return options.usesTls()
                ? "{ca_certificate: %s, certificate: %s, private_key: %s}"
                        .formatted(TlsFiles.CA_CERTIFICATE_FILE, TlsFiles.CERTIFICATE_FILE, TlsFiles.PRIVATE_KEY_FILE)
                : "false";
    }

    private String formatClusterFile() {
        ObjectNode root = JsonNodeFactory.instance.objectNode().put("operator_token", operatorToken);
        if (options.usesTls()) {
            root.put("ca_certificate", TlsFiles.CA_CERTIFICATE_FILE);
        }
        ArrayNode list = root.putArray("nodes");
        for (NodeAddress node : nodes) {
            list.add(node.createClusterEntry(options.usesTls(), getDataDirectory(node)));
        }
        return root.toPrettyString() + "\n";
    }

    private Path getNodeDirectory(NodeAddress node) {
        return directory.resolve(NodeIds.format(node.node()));
    }

    private Path getDataDirectory(NodeAddress node) {
        return getNodeDirectory(node).resolve(ConfigLoader.DATA_DIRECTORY);
    }

    /** Durably creates or atomically replaces {@code file}, readable only by its owner. */
    static void writePrivateFile(Path file, String content) throws IOException {
        Path temporaryFile = Files.createTempFile(file.resolveSibling("."), "sagaledger", ".tmp", OwnerOnly.FILE);
        writeAndSync(temporaryFile, content);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        LocalFileSystem.syncEntries(file.resolveSibling("."));
    }

    private static void writeAndSync(Path file, String content) throws IOException {
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE)) {
            Channels.newOutputStream(channel).write(content.getBytes(StandardCharsets.UTF_8));
            channel.force(true);
        }
    }
}
