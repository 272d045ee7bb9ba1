package io.sagaledger.cli.cluster;

import io.sagaledger.cli.api.ApiInvocation;
import io.sagaledger.cli.api.ConnectionOptions;
import io.sagaledger.cli.api.Table;
import io.sagaledger.client.ApiJson;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.ClusterDirectory;
import io.sagaledger.server.config.NodeAddress;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands. Each may be interrupted and repeated. */
@Command(
        name = "cluster",
        description =
                "Add, replace, drain and remove nodes, move shards between them, renew certificates and finalize upgrades.",
        subcommands = {RenewCertificatesCommand.class, ForceRecoveryCommand.class})
public final class ClusterCommand {
    private static final int DEFAULT_API_PORT = 7100;
    private static final Duration ACTIVATION_POLL_INTERVAL = Duration.ofSeconds(1);

    static final class AddressOptions {
        @Parameters(paramLabel = "NODE", description = "The node's id, such as s1n4.")
        private String node;

        @Option(
                names = "--host",
                required = true,
                paramLabel = "HOST",
                description = "The machine's name or IP address.")
        private String host;

        @Option(
                names = "--api-port",
                paramLabel = "PORT",
                description = "Default: the node's current port, or " + DEFAULT_API_PORT + " for a new node.")
        private @Nullable Integer apiPort;

        @Option(
                names = "--peer-port",
                paramLabel = "PORT",
                description = "Default: the node's current port if its API port stays, otherwise the API port plus 1.")
        private @Nullable Integer peerPort;

        NodeAddress createAddress(int currentApiPort, int currentPeerPort) {
            int newApiPort = Objects.requireNonNullElse(apiPort, currentApiPort);
            int defaultPeerPort = newApiPort == currentApiPort ? currentPeerPort : newApiPort + 1;
            return NodeAddress.createValidated(
                    NodeIds.parse(node), host, newApiPort, Objects.requireNonNullElse(peerPort, defaultPeerPort));
        }
    }

    static final class MoveOptions {
        @Option(
                names = "--concurrency",
                paramLabel = "COUNT",
                description = "Simultaneous moves. Default: ${DEFAULT-VALUE}.")
        private int concurrency = 4;
    }

    @Command(
            name = "status",
            description =
                    "Show nodes, moves and blocked recoveries. Exits with 3 if a node is down or a replica moves or recovers.")
    int showStatus(
            @Mixin ConnectionOptions connection,
            @Option(names = "--json", description = "Print JSON instead of a table.") boolean json)
            throws IOException, InterruptedException {
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            ClusterReport report = ClusterReport.fetchReport(client);
            System.out.println(json ? ApiJson.format(report) : report.formatText());
            return report.isHealthy() ? 0 : ApiInvocation.EXIT_NEGATIVE_RESULT;
        }
    }

    @Command(
            name = "certificates",
            description =
                    "Show the certificates that the nodes have loaded. Exits with 3 if one is unknown, refused or expires within 30 days.")
    int showCertificates(
            @Mixin ConnectionOptions connection,
            @Option(names = "--json", description = "Print JSON instead of a table.") boolean json)
            throws IOException, InterruptedException {
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            CertificateReport report = CertificateReport.fetchReport(client);
            System.out.println(json ? ApiJson.format(report) : report.formatText());
            return report.needsAction(Instant.now()) ? ApiInvocation.EXIT_NEGATIVE_RESULT : 0;
        }
    }

    @Command(
            name = "add-node",
            description = "Write the directory of a new node, and register the node without shards.")
    void addNode(@Mixin ConnectionOptions connection, @Mixin AddressOptions options)
            throws IOException, InterruptedException, GeneralSecurityException {
        NodeAddress address = options.createAddress(DEFAULT_API_PORT, DEFAULT_API_PORT + 1);
        ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            Optional<ClusterApi.Node> existing = findNode(client, options.node);
            if (existing.isPresent() && !hasAddress(existing.get(), address)) {
                throw new IllegalArgumentException(
                        "node=%s exists at another address; use replace-node".formatted(options.node));
            }
            // An earlier run may have ended between the registration and the files.
            if (existing.isEmpty() || directory.findAddress(address.node()).isEmpty()) {
                ClusterDirectory.Change change = directory.prepareNode(address);
                client.putNode(address);
                writeFiles(client, change);
            }
        }
        printNextSteps(directory, address);
    }

    @Command(
            name = "replace-node",
            description = "Write a new directory for a dead node, and register its new address.")
    void replaceNode(@Mixin ConnectionOptions connection, @Mixin AddressOptions options)
            throws IOException, InterruptedException, GeneralSecurityException {
        ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            ClusterApi.Node node = getNode(client, options.node);
            NodeAddress address = options.createAddress(node.apiPort(), node.peerPort());
            if (client.findLocalState(node).isPresent()) {
                throw new IllegalArgumentException("node=%s still runs; stop it first".formatted(options.node));
            }
            ClusterDirectory.Change change = directory.prepareNode(address);
            try {
                client.putNode(address);
            } catch (IOException failure) {
                // A cluster that has lost its quorum regains it only through nodes at their registered addresses.
                if (!hasAddress(node, address)) {
                    throw failure;
                }
                System.err.println("The address is unchanged, so it needs no confirmation: " + failure.getMessage());
            }
            writeFiles(client, change);
            printNextSteps(directory, address);
        }
    }

    @Command(
            name = "remove-node",
            description = "Move a node's shards to the other nodes of its site, and unregister it.")
    int removeNode(
            @Mixin ConnectionOptions connection,
            @Mixin MoveOptions options,
            @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException, GeneralSecurityException {
        int nodeId = NodeIds.parse(node);
        ClusterDirectory.Change change = new ClusterDirectory(connection.getClusterDirectory()).prepareRemoval(nodeId);
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            if (findNode(client, node).isPresent()) {
                MoveRunner runner = new MoveRunner(
                        client, options.concurrency, connection.createConfig().retryTimeout());
                // A move back to its source cancels a move that has not switched.
                runner.runMoves(client.getPlacement().moves().stream()
                        .filter(move -> !move.switched() && move.destination().equals(node))
                        .map(move -> new ClusterApi.Move(move.shard(), node, move.source(), false))
                        .toList());
                // The plan omits a shard whose voter has switched, although its copy from an earlier run may be
                // unfinished.
                runner.runMoves(client.getPlacement().moves().stream()
                        .filter(move -> move.switched() && move.source().equals(node))
                        .toList());
                runner.runMoves(planMoves(client, List.of(node)).stream()
                        .filter(move -> move.source().equals(node))
                        .toList());
            }
            client.removeNode(node);
            writeFiles(client, change);
        }
        System.out.printf("%s is not in the cluster. Stop its process and delete its data directory.%n", node);
        return 0;
    }

    @Command(
            name = "rebalance",
            description = "Spread the shards evenly over the nodes of each site, one site at a time.")
    int rebalanceShards(
            @Mixin ConnectionOptions connection,
            @Mixin MoveOptions options,
            @Option(
                            names = "--exclude",
                            split = ",",
                            paramLabel = "NODE",
                            description = "Nodes to leave without shards.")
                    @Nullable
                    List<String> excludedNodes,
            @Option(names = "--dry-run", description = "Only print the moves.") boolean dryRun)
            throws IOException, InterruptedException {
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            List<ClusterApi.Move> moves = planMoves(client, excludedNodes == null ? List.of() : excludedNodes);
            if (dryRun) {
                Table table = new Table("SHARD", "SOURCE", "DESTINATION");
                moves.forEach(move -> table.addRow(move.shard(), move.source(), move.destination()));
                System.out.println(table.formatRows());
            } else {
                new MoveRunner(
                                client,
                                options.concurrency,
                                connection.createConfig().retryTimeout())
                        .runMoves(moves);
                System.out.printf("Moved %d replicas.%n", moves.size());
            }
        }
        return 0;
    }

    @Command(name = "move-shard", description = "Move a shard's replica to another node of the same site.")
    int moveShard(
            @Mixin ConnectionOptions connection,
            @Parameters(index = "0", paramLabel = "SHARD") int shard,
            @Parameters(index = "1", paramLabel = "NODE") String destination)
            throws IOException, InterruptedException {
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            new MoveRunner(client, 1, connection.createConfig().retryTimeout()).runMove(shard, destination);
        }
        System.out.printf("Shard %d is on %s.%n", shard, destination);
        return 0;
    }

    @Command(name = "drain", description = "Take leadership away from a site or node and fail its readiness probe.")
    void drainTarget(
            @Mixin ConnectionOptions connection,
            @Parameters(paramLabel = "TARGET", description = "A site (s2) or a node (s2n1).") String target)
            throws IOException, InterruptedException {
        setDrained(connection, target, true);
    }

    @Command(name = "undrain", description = "Return a drained site or node to service.")
    void undrainTarget(
            @Mixin ConnectionOptions connection,
            @Parameters(paramLabel = "TARGET", description = "A site (s2) or a node (s2n1).") String target)
            throws IOException, InterruptedException {
        setDrained(connection, target, false);
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Activate the feature level of the release that every node runs. No node can be rolled back afterwards.")
    void finalizeUpgrade(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            ClusterApi.Finalization result = client.finalizeUpgrade();
            while (!result.pendingShards().isEmpty()) {
                System.err.printf(
                        "Waiting for shards %s to activate feature level %d.%n",
                        result.pendingShards(), result.featureLevel());
                Thread.sleep(ACTIVATION_POLL_INTERVAL);
                result = client.finalizeUpgrade();
            }
            System.out.printf("Every shard has feature level %d.%n", result.featureLevel());
        }
    }

    /** In the sites of {@code excludedNodes}, leaves out the other nodes that do not answer, because a move to one never ends. */
    private static List<ClusterApi.Move> planMoves(ClusterApi client, List<String> excludedNodes)
            throws IOException, InterruptedException {
        Map<Integer, List<ClusterApi.Node>> nodesBySite = client.getPlacement().nodes().stream()
                .collect(Collectors.groupingBy(node -> NodeIds.getSite(NodeIds.parse(node.id()))));
        List<String> deadNodes = new ArrayList<>();
        for (List<ClusterApi.Node> siteNodes : nodesBySite.values()) {
            List<ClusterApi.Node> remainingNodes = siteNodes.stream()
                    .filter(node -> !excludedNodes.contains(node.id()))
                    .toList();
            if (remainingNodes.size() < siteNodes.size()) {
                List<String> siteDeadNodes = remainingNodes.stream()
                        .filter(node -> client.findLocalState(node).isEmpty())
                        .map(ClusterApi.Node::id)
                        .toList();
                // If none answers, the moves wait for them to start.
                if (siteDeadNodes.size() < remainingNodes.size()) {
                    deadNodes.addAll(siteDeadNodes);
                }
            }
        }
        return client
                .planMoves(Stream.concat(excludedNodes.stream(), deadNodes.stream())
                        .toList())
                .stream()
                .filter(move -> !deadNodes.contains(move.source()))
                .toList();
    }

    private static void setDrained(ConnectionOptions connection, String target, boolean drained)
            throws IOException, InterruptedException {
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            ClusterApi.Placement placement = client.setDrained(target, drained);
            for (ClusterApi.Node node : placement.nodes()) {
                if (node.id().equals(target) || node.id().startsWith(target + "n")) {
                    client.awaitDrainState(node, placement.version());
                }
            }
        }
        System.out.printf("%s is %s.%n", target, drained ? "drained" : "in service");
    }

    private static void writeFiles(ClusterApi client, ClusterDirectory.Change change)
            throws IOException, GeneralSecurityException {
        try {
            change.writeFiles();
        } catch (IOException exception) {
            throw client.classifyFailure(exception);
        }
    }

    private static boolean hasAddress(ClusterApi.Node node, NodeAddress address) {
        return node.host().equals(address.host())
                && node.apiPort() == address.apiPort()
                && node.peerPort() == address.peerPort();
    }

    private static void printNextSteps(ClusterDirectory directory, NodeAddress address) throws IOException {
        System.out.printf(
                "%s has api_port=%d and peer_port=%d. Move %s to %s and start the node there.%n",
                NodeIds.format(address.node()),
                address.apiPort(),
                address.peerPort(),
                directory.getNodeDirectory(address.node()),
                address.host());
        if (directory.needsSuppliedCertificate()) {
            System.out.println("The cluster directory has no ca.key: supply the node's TLS files before starting it.");
        }
        directory
                .findMissingArchiveKeyFile(address.node())
                .ifPresent(file -> System.out.printf(
                        "If the cluster has an archive, copy archive_key_file=%s from a running node before starting it.%n",
                        file));
    }

    private static Optional<ClusterApi.Node> findNode(ClusterApi client, String nodeId)
            throws IOException, InterruptedException {
        return client.getPlacement().nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst();
    }

    private static ClusterApi.Node getNode(ClusterApi client, String nodeId) throws IOException, InterruptedException {
        return findNode(client, nodeId)
                .orElseThrow(() -> new IllegalArgumentException("node=%s is not in the cluster".formatted(nodeId)));
    }
}
