package io.sagaledger.cli;

import io.sagaledger.cli.backup.RestoreSource;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LinkCondition;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.LocalMembership;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.devcluster.NodeCache;
import io.sagaledger.devcluster.Throttle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code dev} commands. */
@Command(name = "dev", description = "Run a five-site cluster on this host and inject faults.")
final class DevCommand {
    private static final int DEFAULT_NODES_PER_SITE = 3;
    private static final int DEFAULT_SHARD_COUNT = 60;
    private static final int DEFAULT_BASE_PORT = 7100;

    static final class ShapeOptions {
        @Option(
                names = "--nodes-per-site",
                paramLabel = "COUNT",
                description = "Default: " + DEFAULT_NODES_PER_SITE + ".")
        private @Nullable Integer nodesPerSite;

        @Option(names = "--shards", paramLabel = "COUNT", description = "Default: " + DEFAULT_SHARD_COUNT + ".")
        private @Nullable Integer shardCount;

        @Option(names = "--network", paramLabel = "PROFILE", description = "wan (default), wan-rtt or none.")
        private @Nullable NetworkProfile network;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first node's port; 0 finds free ports. Default: " + DEFAULT_BASE_PORT + ".")
        private @Nullable Integer basePort;

        @Option(names = "--tls", description = "Use TLS on the API and between nodes.")
        private boolean tls;

        ClusterOptions applyTo(ClusterOptions defaults) {
            return new ClusterOptions(
                    Objects.requireNonNullElse(nodesPerSite, defaults.nodesPerSite()),
                    Objects.requireNonNullElse(shardCount, defaults.shardCount()),
                    Objects.requireNonNullElse(network, defaults.network()),
                    Objects.requireNonNullElse(basePort, defaults.basePort()),
                    tls || defaults.tls());
        }
    }

    @Command(name = "up", description = "Create or restart a cluster in the background, and return when it serves.")
    void startCluster(
            @Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory,
            @Mixin ShapeOptions shape)
            throws IOException, InterruptedException {
        LocalCluster cluster;
        if (LocalCluster.existsIn(directory)) {
            cluster = LocalCluster.open(directory);
            cluster.changeOptions(shape.applyTo(cluster.getOptions()));
        } else {
            cluster = LocalCluster.create(directory, shape.applyTo(createDefaultOptions(DEFAULT_SHARD_COUNT)));
        }
        startAndReport(cluster);
    }

    @Command(name = "restore", description = "Create a cluster from a backup or an archive, and return when it serves.")
    void restoreCluster(
            @Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory,
            @Mixin RestoreSource source,
            @Mixin ShapeOptions shape)
            throws IOException, InterruptedException {
        int shardCount = source.readShardCount();
        ClusterOptions options = shape.applyTo(createDefaultOptions(shardCount));
        if (options.shardCount() != shardCount) {
            throw new IllegalArgumentException(
                    "--shards=%d differs from the backup's %d".formatted(options.shardCount(), shardCount));
        }
        startAndReport(LocalCluster.createFromBackup(directory, options, source.formatArguments()));
    }

    private static ClusterOptions createDefaultOptions(int shardCount) {
        return new ClusterOptions(DEFAULT_NODES_PER_SITE, shardCount, NetworkProfile.WAN, DEFAULT_BASE_PORT, false);
    }

    private static void startAndReport(LocalCluster cluster) throws IOException, InterruptedException {
        cluster.enableDetaching().startNodes();
        List<ClusterFile.Node> nodes = cluster.getNodes();
        System.out.printf(
                "%d nodes serve, the first at %s. URLs and the operator token: %s%n",
                nodes.size(), nodes.getFirst().url(), cluster.getDirectory().resolve("cluster.json"));
        NodeCache cache = NodeCache.findCurrent();
        if (cache != null && !cache.exists()) {
            System.out.println("For low latency from the first second, run `sagaledger train` before `dev up`.");
        }
    }

    @Command(
            name = "fault",
            description = "Apply kill, power-off, stop, restart, pause, resume, wipe, partition, " + Throttle.ACTION
                    + ", " + LinkCondition.ACTIONS + " or heal to sites (s2) or nodes (s2n1).")
    void injectFault(
            @Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory,
            @Parameters(paramLabel = "ACTION", index = "0") String action,
            @Parameters(paramLabel = "TARGET", index = "1..*", arity = "0..*") @Nullable List<String> targets)
            throws IOException, InterruptedException {
        LocalCluster.open(directory).getFaults().injectFault(action, targets == null ? List.of() : targets);
    }

    @Command(name = "add-node", description = "Register and start new nodes, such as s1n4, without shards.")
    void addNodes(
            @Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory,
            @Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodeIds)
            throws IOException, InterruptedException {
        new LocalMembership(LocalCluster.open(directory)).addNodes(nodeIds);
    }

    @Command(name = "replace-node", description = "Kill a node, and start it with an empty disk on new ports.")
    void replaceNode(
            @Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory,
            @Parameters(paramLabel = "NODE") String nodeId)
            throws IOException, InterruptedException {
        new LocalMembership(LocalCluster.open(directory)).replaceNode(nodeId);
    }

    @Command(name = "down", description = "Stop the cluster and keep its data.")
    void stopCluster(@Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory)
            throws IOException, InterruptedException {
        LocalCluster.open(directory).stopProcesses();
    }
}
