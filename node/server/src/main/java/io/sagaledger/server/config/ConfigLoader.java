package io.sagaledger.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.HistoryOrigin.RestorePoint;
import io.sagaledger.model.Retention;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.storage.file.MappedWitness;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/** Reads and validates the configuration file. The keys are documented in docs/configuration.md. */
public final class ConfigLoader {
    static final String DATA_DIRECTORY = "data";
    static final String RETENTION_HOURS = "retention_hours";

    private static final ObjectMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    private static final String CLUSTER_ID_REGEX = "[0-9a-z-]{1,64}";
    private static final int MAX_API_THREADS = 64;
    private static final int DEFAULT_API_THREADS =
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
    private static final int MAX_INTERVAL_MICROS = 20_000;
    private static final int DEFAULT_BATCH_INTERVAL_MICROS = 1_000;
    private static final int DEFAULT_AUDIT_INTERVAL_SECONDS = 60;

    /** Outlasts a reboot or the installation of an upgrade, after which a node needs only the end of the log. */
    private static final int DEFAULT_REREPLICATION_DELAY_SECONDS = 600;

    private ConfigLoader() {}

    /** Returns the configuration of {@code node}. A non-null {@code dataDirectory} overrides the file's. */
    public static NodeConfig loadConfig(Path file, int node, @Nullable Path dataDirectory) {
        try {
            Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
            return ConfigSection.parseMapping(
                    "", readYaml(file), root -> parseRoot(root, directory, node, dataDirectory));
        } catch (JsonProcessingException | ConfigException | InvalidPathException exception) {
            throw new ConfigException("%s: %s".formatted(file, exception.getMessage()), exception);
        } catch (IOException exception) {
            throw new ConfigException("cannot read %s: %s".formatted(file, exception), exception);
        }
    }

    /** Reads only the node list, which needs no node's TLS files. */
    static List<NodeAddress> loadAddresses(Path file) throws IOException {
        return readYaml(file)
                .path("nodes")
                .valueStream()
                .map(node -> ConfigSection.parseMapping("nodes", node, ConfigLoader::parseAddress))
                .toList();
    }

    static int loadInitialNodesPerSite(Path file) throws IOException {
        return readYaml(file).path("initial_nodes_per_site").asInt();
    }

    /** Returns the configured path, which is relative to each node's directory unless it is absolute. */
    static Path loadArchiveKeyFile(Path file) throws IOException {
        return Path.of(readYaml(file).path(ArchiveConfig.KEY_FILE).asText(ArchiveConfig.DEFAULT_KEY_FILE_NAME));
    }

    private static JsonNode readYaml(Path file) throws IOException {
        try {
            return YAML.readTree(Files.readString(file));
        } catch (JsonProcessingException exception) {
            if (exception.getCause() instanceof MarkedYAMLException syntaxError) {
                // The parser's own message quotes the lines around the error, which can include key_hash_seed.
                throw new ConfigException("invalid YAML at line=%d: %s"
                        .formatted(syntaxError.getProblemMark().getLine() + 1, syntaxError.getProblem()));
            }
            throw exception;
        }
    }

    private static NodeConfig parseRoot(ConfigSection root, Path directory, int node, @Nullable Path dataDirectory) {
        ClusterIdentity cluster = parseIdentity(root);
        List<NodeAddress> nodes = root.getSections("nodes", ConfigLoader::parseAddress);
        checkNodes(nodes, cluster.initialNodesPerSite());
        Path nodeDirectory = directory
                .resolve(root.getString("node_directory", NodeIds.format(node)))
                .normalize();
        Path configuredDataDirectory = nodeDirectory.resolve(root.getString("data_directory", DATA_DIRECTORY));
        boolean usesTls =
                root.hasKey("tls") ? !root.isFalse("tls") : !nodes.stream().allMatch(NodeAddress::isLoopback);
        return new NodeConfig(
                cluster,
                root.hasKey("restored_from")
                        ? root.getSection("restored_from", source -> parseRestorePoint(source, cluster))
                        : null,
                root.getMatchingString("operator_token_hash", "[0-9a-f]{64}"),
                findNode(nodes, node),
                nodes,
                Objects.requireNonNullElse(dataDirectory, configuredDataDirectory)
                        .toAbsolutePath(),
                nodeDirectory.resolve(root.getString("witness_directory", MappedWitness.DEFAULT_DIRECTORY.toString())),
                nodeDirectory.resolve(root.getString("disk_witness_directory", ".")),
                root.hasKey(RETENTION_HOURS)
                        ? root.getInt(RETENTION_HOURS, Retention.DEFAULT.keyHours(), Integer.MAX_VALUE)
                        : null,
                Duration.ofSeconds(root.getInt(
                        "rereplication_delay_s", 0, Integer.MAX_VALUE, DEFAULT_REREPLICATION_DELAY_SECONDS)),
                root.hasKey("peer_proxy") ? parseProxy(root) : null,
                root.getBoolean("peer_proxy_within_site", true),
                parseApprovalHosts(root),
                usesTls ? root.getSection("tls", tls -> parseTls(tls, nodeDirectory)) : null,
                root.getSection("limits", ConfigLoader::parseLimits),
                root.getSection("tuning", ConfigLoader::parseTuning),
                ArchiveConfig.parseSection(root, nodeDirectory),
                CarriedSettings.selectFrom(root.getMapping()));
    }

    private static ClusterIdentity parseIdentity(ConfigSection root) {
        return new ClusterIdentity(
                root.getMatchingString("cluster_id", CLUSTER_ID_REGEX),
                HexFormat.fromHexDigitsToLong(root.getMatchingString("key_hash_seed", "[0-9a-f]{16}")),
                root.getInt("shards", 1, ClusterIdentity.MAX_SHARDS),
                root.getInt("initial_nodes_per_site", 1, ClusterIdentity.MAX_NODES_PER_SITE),
                root.getInt("worker_threads", 1, ClusterIdentity.MAX_WORKERS, ClusterIdentity.DEFAULT_WORKERS),
                root.getInt("initial_feature_level", FeatureLevel.LEVEL_2, Integer.MAX_VALUE, FeatureLevel.LEVEL_2));
    }

    private static RestorePoint parseRestorePoint(ConfigSection source, ClusterIdentity cluster) {
        return new RestorePoint(
                source.getMatchingString("cluster_id", CLUSTER_ID_REGEX),
                source.getLongs("history_end_offsets", cluster.shardCount()));
    }

    private static NodeAddress parseAddress(ConfigSection node) {
        String host = node.getMatchingString("host", NodeAddress.HOST_REGEX);
        return new NodeAddress(
                NodeIds.parse(node.getMatchingString("id", "s[1-5]n[1-9][0-9]{0,2}")),
                host,
                node.getString("listen_host", host),
                node.getInt("api_port", 1, NodeAddress.MAX_PORT),
                node.getInt("peer_port", 1, NodeAddress.MAX_PORT));
    }

    private static void checkNodes(List<NodeAddress> nodes, int initialNodesPerSite) {
        Set<String> seenValues = new HashSet<>();
        for (NodeAddress address : nodes) {
            for (String value : List.of(
                    NodeIds.format(address.node()),
                    address.host() + ":" + address.apiPort(),
                    address.host() + ":" + address.peerPort())) {
                if (!seenValues.add(value)) {
                    throw new ConfigException("nodes lists %s twice".formatted(value));
                }
            }
        }
        IntStream.range(0, initialNodesPerSite * NodeIds.SITE_COUNT).forEach(node -> findNode(nodes, node));
    }

    private static NodeAddress findNode(List<NodeAddress> nodes, int node) {
        return nodes.stream()
                .filter(address -> address.node() == node)
                .findFirst()
                .orElseThrow(() -> new ConfigException("nodes has no entry with id=" + NodeIds.format(node)));
    }

    private static InetSocketAddress parseProxy(ConfigSection root) {
        URI uri = URI.create("http://" + root.getMatchingString("peer_proxy", "[A-Za-z0-9.-]+:[0-9]{1,5}"));
        if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > NodeAddress.MAX_PORT) {
            throw root.createError("peer_proxy", "must be host:port");
        }
        InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
        if (address.isUnresolved()) {
            throw root.createError("peer_proxy", "does not resolve");
        }
        return address;
    }

    private static ApprovalHosts parseApprovalHosts(ConfigSection root) {
        return switch (root.getString("approval_hosts", "any")) {
            case "any" -> ApprovalHosts.ANY;
            case "loopback" -> ApprovalHosts.LOOPBACK;
            default -> throw root.createError("approval_hosts", "must be any or loopback");
        };
    }

    private static TlsFiles parseTls(ConfigSection tls, Path directory) {
        Path certificate = getTlsFile(tls, "certificate", directory, TlsFiles.CERTIFICATE_FILE);
        Path privateKey = getTlsFile(tls, "private_key", directory, TlsFiles.PRIVATE_KEY_FILE);
        if (tls.hasKey("api_certificate") != tls.hasKey("api_private_key")) {
            throw new ConfigException("tls.api_certificate and tls.api_private_key must be set together");
        }
        return new TlsFiles(
                getTlsFile(tls, "ca_certificate", directory, TlsFiles.CA_CERTIFICATE_FILE),
                certificate,
                privateKey,
                getTlsFile(tls, "api_certificate", directory, certificate.toString()),
                getTlsFile(tls, "api_private_key", directory, privateKey.toString()));
    }

    private static Path getTlsFile(ConfigSection tls, String key, Path directory, String defaultPath) {
        Path file = directory.resolve(tls.getString(key, defaultPath));
        if (!Files.isReadable(file)) {
            throw new ConfigException(
                    "tls.%s=%s is not readable; non-loopback addresses need TLS unless the file sets 'tls: false'"
                            .formatted(key, file));
        }
        return file;
    }

    private static GatewayLimits parseLimits(ConfigSection limits) {
        GatewayLimits defaults = GatewayLimits.DEFAULT;
        return new GatewayLimits(
                limits.getPositiveInt("max_body_bytes", defaults.maxBodyBytes()),
                limits.getPositiveInt("max_line_bytes", defaults.maxLineBytes()),
                limits.getPositiveInt("max_connections", defaults.maxConnections()),
                limits.getPositiveInt("idle_timeout_ms", defaults.idleTimeoutMillis()),
                limits.getPositiveInt("max_outstanding_operations", defaults.maxOutstandingOperations()),
                limits.getPositiveInt("participant_operations_per_s", defaults.participantOperationsPerSecond()));
    }

    private static Tuning parseTuning(ConfigSection tuning) {
        long defaultEntryIntervalMicros = TimeUnit.NANOSECONDS.toMicros(HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS);
        return new Tuning(
                tuning.getInt("api_threads", 1, MAX_API_THREADS, DEFAULT_API_THREADS),
                TimeUnit.MICROSECONDS.toNanos(
                        tuning.getInt("batch_interval_us", 0, MAX_INTERVAL_MICROS, DEFAULT_BATCH_INTERVAL_MICROS)),
                TimeUnit.MICROSECONDS.toNanos(
                        tuning.getInt("entry_interval_us", 0, MAX_INTERVAL_MICROS, defaultEntryIntervalMicros)),
                tuning.getPositiveInt("checkpoint_log_bytes", HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES),
                tuning.getPositiveInt("max_in_flight_sagas_per_shard", HostConfig.DEFAULT_MAX_IN_FLIGHT_COUNT),
                TimeUnit.SECONDS.toNanos(tuning.getPositiveInt("audit_interval_s", DEFAULT_AUDIT_INTERVAL_SECONDS)),
                tuning.hasKey("local_history_s")
                        ? TimeUnit.SECONDS.toMillis(tuning.getInt("local_history_s", 1, Integer.MAX_VALUE))
                        : null);
    }
}
