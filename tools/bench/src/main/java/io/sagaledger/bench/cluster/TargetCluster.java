package io.sagaledger.bench.cluster;

import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The cluster under test, and whatever control this process has over it. */
public final class TargetCluster implements AutoCloseable {
    private final Path clusterFile;
    private final ClusterAccess access;
    private final @Nullable LocalCluster localCluster;
    private final boolean exclusive;
    /** Null for an existing cluster, whose nodes another process may stop. */
    private final @Nullable NodeExits nodeExits;

    private TargetCluster(Path clusterFile, @Nullable LocalCluster localCluster, boolean exclusive) throws IOException {
        this.clusterFile = clusterFile;
        access = createAccess(ClusterFile.readFrom(clusterFile));
        this.localCluster = localCluster;
        this.exclusive = exclusive;
        nodeExits = exclusive && localCluster != null ? new NodeExits(localCluster) : null;
    }

    /** Starts a local cluster, which {@link #close()} removes. */
    public static TargetCluster startTemporary(
            ClusterOptions options, long nodeHeapMebibytes, @Nullable Integer localHistorySeconds, List<Fault> faults)
            throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.createTemporary(options);
        if (nodeHeapMebibytes > 0) {
            cluster.reserveNodeHeap(nodeHeapMebibytes);
        }
        if (faults.stream().noneMatch(Fault::partitionsSingleNode)) {
            cluster.bypassProxyWithinSites();
        }
        if (localHistorySeconds != null) {
            cluster.setLocalHistorySeconds(localHistorySeconds);
        }
        cluster.startNodes();
        return new TargetCluster(cluster.getDirectory(), cluster, true);
    }

    /** Uses the running cluster that {@code path}, a cluster.json or its directory, describes. */
    public static TargetCluster openExisting(Path path) throws IOException {
        Path directory = Files.isDirectory(path) ? path : path.resolveSibling(".");
        return new TargetCluster(path, LocalCluster.existsIn(directory) ? LocalCluster.open(directory) : null, false);
    }

    /** Returns the argument with which {@link #openExisting} opens this cluster. */
    public Path getClusterFile() {
        return clusterFile;
    }

    public ClusterAccess getAccess() {
        return access;
    }

    /** Returns true if no other client uses the cluster, so that the audit's totals are known exactly. */
    public boolean isExclusive() {
        return exclusive;
    }

    public boolean canInjectFaults() {
        return localCluster != null;
    }

    /** Returns null unless the nodes run on this host behind the link proxy. */
    public @Nullable String getNetworkProfile() {
        return localCluster == null ? null : localCluster.getOptions().network().toString();
    }

    /** Saves the log of each node that exited without an injected fault next to {@code reportFile}, and returns a message for each. */
    public List<String> saveLogsOfExitedNodes(Path reportFile) throws IOException {
        return nodeExits == null ? List.of() : nodeExits.saveLogs(reportFile);
    }

    @Override
    public void close() {
        if (exclusive && localCluster != null) {
            localCluster.close();
        }
    }

    void injectFault(Fault fault) throws IOException, InterruptedException {
        if (nodeExits != null) {
            nodeExits.recordFault(fault);
        }
        Objects.requireNonNull(localCluster).getFaults().injectFault(fault.action(), fault.targets());
    }

    /** Returns the nodes on this host. Their process ids change at a restart. */
    List<ClusterFile.Node> getLocalNodes() throws IOException {
        return localCluster == null ? List.of() : localCluster.getNodes();
    }

    OptionalLong getLinkProxyPid() throws IOException {
        return localCluster == null
                ? OptionalLong.empty()
                : OptionalLong.of(localCluster.readClusterFile().getLinkProxyPid());
    }

    private static ClusterAccess createAccess(ClusterFile file) throws IOException {
        if (file.getNodes().isEmpty() || file.getOperatorToken().isEmpty()) {
            throw new IOException("the cluster file must have operator_token and nodes");
        }
        List<String> sites =
                file.getNodes().stream().map(ClusterFile.Node::site).distinct().toList();
        var nodes = new ArrayList<Node>();
        for (ClusterFile.Node node : file.getNodes()) {
            if (node.url().getHost() == null) {
                throw new IOException(
                        "url=\"%s\" of node=%s in the cluster file has no host".formatted(node.url(), node.id()));
            }
            nodes.add(new Node(nodes.size(), node.id(), sites.indexOf(node.site()), node.site(), node.url()));
        }
        return new ClusterAccess(nodes, file.getOperatorToken(), file.getCaCertificate());
    }
}
