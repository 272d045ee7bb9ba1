package io.sagaledger.server.config;

import io.sagaledger.consensus.NodeIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a new cluster. Error messages name the options of the {@code init} command.
 *
 * @param hosts one host for all nodes, one per site, or one per node in the order s1n1, s1n2, ...
 * @param tls null to use TLS exactly if a host is not a loopback address
 * @param proxyPort the loopback port of the HTTP proxy for peer connections
 */
public record InitOptions(
        int nodesPerSite,
        int shardCount,
        int workerCount,
        int basePort,
        List<String> hosts,
        @Nullable Boolean tls,
        @Nullable Integer proxyPort) {
    private static final int PORTS_PER_NODE = 2;
    private static final int MIN_DEFAULT_SHARDS = 60;
    private static final int LARGE_NODE_CORES = 8;
    private static final int LARGE_NODE_WORKERS = 4;

    public InitOptions {
        checkRange("--nodes-per-site", nodesPerSite, ClusterIdentity.MAX_NODES_PER_SITE);
        checkRange("--shards", shardCount, ClusterIdentity.MAX_SHARDS);
        checkRange("--worker-threads", workerCount, ClusterIdentity.MAX_WORKERS);
        int nodeCount = nodesPerSite * NodeIds.SITE_COUNT;
        checkRange("--base-port", basePort, NodeAddress.MAX_PORT - PORTS_PER_NODE * nodeCount + 1);
        if (proxyPort != null) {
            checkRange("--link-proxy-base-port", proxyPort, NodeAddress.MAX_PORT);
        }
        if (hosts.size() != 1 && hosts.size() != NodeIds.SITE_COUNT && hosts.size() != nodeCount) {
            throw new ConfigException("--hosts has %d entries; expected 1, one per site (%d) or one per node (%d)"
                    .formatted(hosts.size(), NodeIds.SITE_COUNT, nodeCount));
        }
        for (String host : hosts) {
            if (!NodeAddress.isValidHost(host)) {
                throw new ConfigException("--hosts entry '%s' is not a host name or an IP address".formatted(host));
            }
        }
    }

    public boolean isLocal() {
        return hosts.stream().allMatch(NodeAddress::isLoopbackHost);
    }

    public boolean usesTls() {
        return tls == null ? !isLocal() : tls;
    }

    List<NodeAddress> createAddresses() {
        int nodeCount = nodesPerSite * NodeIds.SITE_COUNT;
        List<NodeAddress> addresses = new ArrayList<>();
        for (int ordinal = 0; ordinal < nodeCount; ordinal++) {
            String host = hosts.get(ordinal * hosts.size() / nodeCount);
            int apiPort = basePort + PORTS_PER_NODE * ordinal;
            addresses.add(new NodeAddress(
                    NodeIds.of(ordinal / nodesPerSite, ordinal % nodesPerSite), host, host, apiPort, apiPort + 1));
        }
        return addresses;
    }

    /** Returns the default shard count. Nodes get shards in runs of five, so any other remainder would load them unevenly. */
    public static int selectShardCount(int nodesPerSite) {
        checkRange("--nodes-per-site", nodesPerSite, ClusterIdentity.MAX_NODES_PER_SITE);
        int nodeCount = nodesPerSite * NodeIds.SITE_COUNT;
        return Math.ceilDiv(MIN_DEFAULT_SHARDS, nodeCount) * nodeCount;
    }

    /** Returns the default worker count for {@code hosts} that each have {@code coresPerHost}. It is the best of journal/cluster-results.md for 4 and 8 cores. */
    public static int selectWorkerCount(int nodesPerSite, List<String> hosts, int coresPerHost) {
        long nodeCount = (long) nodesPerSite * NodeIds.SITE_COUNT;
        return (long) coresPerHost * Set.copyOf(hosts).size() >= LARGE_NODE_CORES * nodeCount
                ? LARGE_NODE_WORKERS
                : ClusterIdentity.DEFAULT_WORKERS;
    }

    private static void checkRange(String option, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new ConfigException("%s=%d must be from 1 to %d".formatted(option, value, maximum));
        }
    }
}
