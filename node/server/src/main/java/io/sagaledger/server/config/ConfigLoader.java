package io.sagaledger.server.config;

import static java.util.Objects.requireNonNullElse;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.HistoryOrigin.RestorePoint;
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

/** Derives the configuration of a node from the {@link ConfigFile}. The keys are documented in docs/configuration.md. */
public final class ConfigLoader {
    static final String DATA_DIRECTORY = "data";

    private static final int DEFAULT_API_THREADS =
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    private static final int DEFAULT_BATCH_INTERVAL_MICROS = 1_000;
    private static final int DEFAULT_AUDIT_INTERVAL_SECONDS = 60;

    /** Outlasts a reboot or the installation of an upgrade, after which a node needs only the end of the log. */
    private static final int DEFAULT_REREPLICATION_DELAY_SECONDS = 600;

    private ConfigLoader() {}

    /** Returns the configuration of {@code node}. A non-null {@code dataDirectory} overrides the file's. */
    public static NodeConfig loadConfig(Path file, int node, @Nullable Path dataDirectory) {
        try {
            Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
            return createConfig(ConfigFile.readFrom(file), directory, node, dataDirectory);
        } catch (ConfigException | InvalidPathException exception) {
            throw new ConfigException("%s: %s".formatted(file, exception.getMessage()), exception);
        } catch (IOException exception) {
            throw new ConfigException("cannot read %s: %s".formatted(file, exception), exception);
        }
    }

    /** Returns the node list, which needs no node's TLS files. */
    static List<NodeAddress> listAddresses(ConfigFile file) {
        return file.nodes().stream()
                .map(node -> new NodeAddress(
                        NodeIds.parse(node.id()),
                        node.host(),
                        requireNonNullElse(node.listenHost(), node.host()),
                        node.apiPort(),
                        node.peerPort()))
                .toList();
    }

    private static NodeConfig createConfig(ConfigFile file, Path directory, int node, @Nullable Path dataDirectory) {
        List<NodeAddress> nodes = listAddresses(file);
        checkNodes(nodes, file.initialNodesPerSite());
        Path nodeDirectory = directory
                .resolve(requireNonNullElse(file.nodeDirectory(), NodeIds.format(node)))
                .normalize();
        Path configuredDataDirectory = nodeDirectory.resolve(requireNonNullElse(file.dataDirectory(), DATA_DIRECTORY));
        ConfigFile.Tls tls = file.findTls(!nodes.stream().allMatch(NodeAddress::isLoopback));
        return new NodeConfig(
                createIdentity(file),
                file.restoredFrom() == null ? null : createRestorePoint(file.restoredFrom(), file.shards()),
                file.operatorTokenHash(),
                findNode(nodes, node),
                nodes,
                requireNonNullElse(dataDirectory, configuredDataDirectory).toAbsolutePath(),
                nodeDirectory.resolve(
                        requireNonNullElse(file.witnessDirectory(), MappedWitness.DEFAULT_DIRECTORY.toString())),
                nodeDirectory.resolve(requireNonNullElse(file.diskWitnessDirectory(), ".")),
                file.retentionHours(),
                Duration.ofSeconds(requireNonNullElse(file.rereplicationDelayS(), DEFAULT_REREPLICATION_DELAY_SECONDS)),
                file.peerProxy() == null ? null : resolveProxy(file.peerProxy()),
                requireNonNullElse(file.peerProxyWithinSite(), true),
                "loopback".equals(file.approvalHosts()) ? ApprovalHosts.LOOPBACK : ApprovalHosts.ANY,
                tls == null ? null : resolveTlsFiles(tls, nodeDirectory),
                createLimits(file.limits()),
                createTuning(file.tuning()),
                ArchiveConfig.createFrom(file, nodeDirectory),
                CarriedSettings.selectFrom(ConfigBinder.toTree(file)));
    }

    private static ClusterIdentity createIdentity(ConfigFile file) {
        return new ClusterIdentity(
                file.clusterId(),
                HexFormat.fromHexDigitsToLong(file.keyHashSeed()),
                file.shards(),
                file.initialNodesPerSite(),
                requireNonNullElse(file.workerThreads(), ClusterIdentity.DEFAULT_WORKERS),
                requireNonNullElse(file.initialFeatureLevel(), FeatureLevel.LEVEL_2));
    }

    private static RestorePoint createRestorePoint(ConfigFile.RestoredFrom source, int shardCount) {
        if (source.historyEndOffsets().size() != shardCount) {
            throw new ConfigException(
                    "restored_from.history_end_offsets must be a list of %d integers".formatted(shardCount));
        }
        return new RestorePoint(source.clusterId(), source.historyEndOffsets());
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

    private static InetSocketAddress resolveProxy(String proxy) {
        URI uri = URI.create("http://" + proxy);
        if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > NodeAddress.MAX_PORT) {
            throw new ConfigException("peer_proxy=%s must be host:port".formatted(proxy));
        }
        InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
        if (address.isUnresolved()) {
            throw new ConfigException("peer_proxy=%s does not resolve".formatted(proxy));
        }
        return address;
    }

    private static TlsFiles resolveTlsFiles(ConfigFile.Tls tls, Path directory) {
        Path certificate = resolveTlsFile("certificate", directory, tls.certificate(), TlsFiles.CERTIFICATE_FILE);
        Path privateKey = resolveTlsFile("private_key", directory, tls.privateKey(), TlsFiles.PRIVATE_KEY_FILE);
        if ((tls.apiCertificate() == null) != (tls.apiPrivateKey() == null)) {
            throw new ConfigException("tls.api_certificate and tls.api_private_key must be set together");
        }
        return new TlsFiles(
                resolveTlsFile("ca_certificate", directory, tls.caCertificate(), TlsFiles.CA_CERTIFICATE_FILE),
                certificate,
                privateKey,
                resolveTlsFile("api_certificate", directory, tls.apiCertificate(), certificate.toString()),
                resolveTlsFile("api_private_key", directory, tls.apiPrivateKey(), privateKey.toString()));
    }

    private static Path resolveTlsFile(String key, Path directory, @Nullable String path, String defaultPath) {
        Path file = directory.resolve(requireNonNullElse(path, defaultPath));
        if (!Files.isReadable(file)) {
            throw new ConfigException(
                    "tls.%s=%s is not readable; non-loopback addresses need TLS unless the file sets 'tls: false'"
                            .formatted(key, file));
        }
        return file;
    }

    private static GatewayLimits createLimits(ConfigFile.Limits limits) {
        GatewayLimits defaults = GatewayLimits.DEFAULT;
        return new GatewayLimits(
                requireNonNullElse(limits.maxBodyBytes(), defaults.maxBodyBytes()),
                requireNonNullElse(limits.maxLineBytes(), defaults.maxLineBytes()),
                requireNonNullElse(limits.maxConnections(), defaults.maxConnections()),
                getOrDefault(limits.idleTimeoutMs(), defaults.idleTimeoutMillis()),
                requireNonNullElse(limits.maxOutstandingOperations(), defaults.maxOutstandingOperations()),
                requireNonNullElse(limits.participantOperationsPerS(), defaults.participantOperationsPerSecond()),
                requireNonNullElse(limits.participantAliasLookupsPerS(), defaults.participantAliasLookupsPerSecond()));
    }

    private static Tuning createTuning(ConfigFile.TuningKeys tuning) {
        long defaultEntryIntervalMicros = TimeUnit.NANOSECONDS.toMicros(HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS);
        return new Tuning(
                requireNonNullElse(tuning.apiThreads(), DEFAULT_API_THREADS),
                TimeUnit.MICROSECONDS.toNanos(getOrDefault(tuning.batchIntervalUs(), DEFAULT_BATCH_INTERVAL_MICROS)),
                TimeUnit.MICROSECONDS.toNanos(getOrDefault(tuning.entryIntervalUs(), defaultEntryIntervalMicros)),
                getOrDefault(tuning.checkpointLogBytes(), HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES),
                getOrDefault(tuning.maxInFlightSagasPerShard(), HostConfig.DEFAULT_MAX_IN_FLIGHT_COUNT),
                TimeUnit.SECONDS.toNanos(getOrDefault(tuning.auditIntervalS(), DEFAULT_AUDIT_INTERVAL_SECONDS)),
                tuning.localHistoryS() == null ? null : TimeUnit.SECONDS.toMillis(tuning.localHistoryS()));
    }

    private static long getOrDefault(@Nullable Integer value, long defaultValue) {
        return value == null ? defaultValue : value;
    }
}
