package io.sagaledger.server.config;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.HistoryOrigin.RestorePoint;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file as it applies to one node, with absolute paths.
 *
 * @param nodes every node of the cluster, including {@code self}
 */
public record NodeConfig(
        ClusterIdentity cluster,
        @Nullable RestorePoint restorePoint,
        String operatorTokenHash,
        NodeAddress self,
        List<NodeAddress> nodes,
        Path dataDirectory,
        Path witnessDirectory,
        Path diskWitnessDirectory,
        @Nullable Integer retentionHours,
        Duration rereplicationDelay,
        @Nullable InetSocketAddress peerProxy,
        boolean peerProxyWithinSite,
        ApprovalHosts approvalHosts,
        @Nullable TlsFiles tls,
        GatewayLimits limits,
        Tuning tuning,
        ArchiveConfig archive,
        CarriedSettings carriedSettings) {
    public NodeConfig {
        if (witnessDirectory.normalize().startsWith(dataDirectory.normalize())) {
            throw new ConfigException(
                    "witness_directory=%s is inside data_directory=%s, so it cannot reveal an old copy of it"
                            .formatted(witnessDirectory, dataDirectory));
        }
    }

    /** Returns the proxy for connections to {@code node}. */
    public Optional<InetSocketAddress> findPeerProxy(int node) {
        boolean direct = !peerProxyWithinSite && NodeIds.getSite(node) == NodeIds.getSite(self.node());
        return direct ? Optional.empty() : Optional.ofNullable(peerProxy);
    }
}
