package io.sagaledger.cli.node;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.ArchiveConfig;
import io.sagaledger.server.config.CarriedSettings;
import io.sagaledger.server.config.ClusterInitializer;
import io.sagaledger.server.config.InitOptions;
import io.sagaledger.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that {@code init} and {@code restore} share. */
public final class NewClusterOptions {
    @Option(names = "--directory", required = true, paramLabel = "D", description = "Output directory.")
    private Path directory;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "One host for all nodes, one per site, or one per node in the order s1n1, s1n2, ...")
    private List<String> hosts = List.of("127.0.0.1");

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Nodes in each of the five sites.")
    private int nodesPerSite = 3;

    @Option(
            names = "--worker-threads",
            paramLabel = "N",
            description =
                    "Shard worker threads of each node. Default: that of the backup, or else 4 if hosts like this one give each node 8 cores, and 2 if not.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    private @Nullable Integer workerCount;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Node i serves the API on port P + 2i and its peers on P + 2i + 1.")
    private int basePort = 7100;

    @Option(
            names = "--tls",
            negatable = true,
            description =
                    "Use TLS for the API and between nodes. On by default unless all hosts are loopback addresses.")
    private @Nullable Boolean tls;

    @Option(
            names = "--link-proxy-base-port",
            paramLabel = "Q",
            description = "Tunnel peer connections through the HTTP proxy on 127.0.0.1:Q.")
    private @Nullable Integer proxyPort;

    /** Checks the options before long work, and creates and returns the output directory. */
    public Path prepareDirectory(int shardCount) throws IOException {
        ClusterInitializer.checkUnused(directory, createOptions(shardCount, CarriedSettings.createEmpty()));
        LocalFileSystem.createDirectoriesDurably(directory.toAbsolutePath());
        return directory;
    }

    int selectShardCount() {
        return InitOptions.selectShardCount(nodesPerSite);
    }

    private InitOptions createOptions(int shardCount, CarriedSettings carried) {
        return new InitOptions(
                nodesPerSite,
                shardCount,
                Objects.requireNonNullElse(
                        workerCount,
                        carried.getWorkerCount(InitOptions.selectWorkerCount(
                                nodesPerSite, hosts, Runtime.getRuntime().availableProcessors()))),
                basePort,
                hosts,
                tls,
                proxyPort);
    }

    /** Creates the cluster and prints how to start it. */
    public void createCluster(int shardCount, ClusterInitializer.@Nullable InitialData initialData)
            throws IOException, GeneralSecurityException {
        CarriedSettings carried =
                initialData == null ? CarriedSettings.createEmpty() : initialData.getCarriedSettings();
        InitOptions options = createOptions(shardCount, carried);
        ClusterInitializer.initializeCluster(directory, options, initialData);
        System.out.printf(
                "Created %d nodes with %d shards, TLS %s.%n",
                nodesPerSite * NodeIds.SITE_COUNT, shardCount, options.usesTls() ? "on" : "off");
        System.out.printf(
                "The node URLs and the only copy of the operator token are in %s.%n",
                directory.resolve(ClusterInitializer.CLUSTER_FILE));
        System.out.printf(
                "Keep a copy of %s outside the cluster. An archive cannot be restored without it.%n",
                directory.resolve(ArchiveConfig.DEFAULT_KEY_FILE_NAME));
        System.out.println(
                options.isLocal()
                        ? "Start each node like this:"
                        : "Move each node's directory to its host and start it there like this:");
        Path configDirectory = options.isLocal() ? directory : Path.of("s1n1");
        System.out.printf(
                "  sagaledger node --config %s --id s1n1%n", configDirectory.resolve(ClusterInitializer.CONFIG_FILE));
    }
}
