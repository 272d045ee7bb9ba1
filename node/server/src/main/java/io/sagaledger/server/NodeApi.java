package io.sagaledger.server;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.gateway.GatewayConfig;
import io.sagaledger.gateway.HistoryOrigin;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.server.backup.BackupRoutes;
import io.sagaledger.server.config.NodeAddress;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.console.ConsoleRoutes;
import io.sagaledger.server.placement.ClusterRoutes;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.upgrade.UpgradeFinalizer;
import io.sagaledger.transport.EventLoops;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's HTTP API: the gateway, its event loops, and the routes that the node adds to it. */
final class NodeApi {
    private static final Logger LOG = LoggerFactory.getLogger(NodeApi.class);

    private final NodeContext context;
    private final NodeConfig config;
    private final NodeThreads threads;
    private final NodeMonitoring monitoring;
    private final EventLoopGroup apiLoops;

    NodeApi(NodeContext context, NodeMonitoring monitoring) {
        this.context = context;
        this.monitoring = monitoring;
        config = context.config;
        threads = context.threads;
        apiLoops = EventLoops.createGroup(
                "api", config.tuning().apiThreadCount(), context.requests::getApiPollIntervalNanos);
    }

    /** Starts and returns the gateway, whose channels close with {@code apiLoops}. */
    Gateway startGateway() throws IOException {
        apiLoops.forEach(loop -> context.watchdog.addEventLoop("api", loop));
        TlsReloader tls = context.tls;
        NodeAddress self = config.self();
        InetSocketAddress address = new InetSocketAddress(self.listenHost(), self.apiPort());
        Gateway gateway = Gateway.start(
                new GatewayConfig(
                        address,
                        context.node,
                        config.cluster().shardCount(),
                        new HistoryOrigin(config.cluster().id(), config.restorePoint()),
                        new AliasHasher(config.cluster().keyHashSeed()),
                        config.operatorTokenHash(),
                        tls == null ? null : tls::getApiContext,
                        config.limits().withMaxConnections(context.resources.descriptors.apiConnectionCount()),
                        context.resources.memory.getRequestBudget()),
                createBackend(),
                apiLoops);
        monitoring.latencies.setLocalMetrics(gateway.getMetrics());
        monitoring.startUsageReports(gateway.getQueues());
        LOG.info(
                "Node {} listens on host={} api_port={} peer_port={} tls={}",
                NodeIds.format(context.node),
                self.listenHost(),
                self.apiPort(),
                self.peerPort(),
                tls == null ? "off" : SslContext.defaultServerProvider());
        return gateway;
    }

    void stopGateway() {
        EventLoops.shutDownGroup(apiLoops);
    }

    private NodeBackend createBackend() {
        UpgradeFinalizer finalizer = new UpgradeFinalizer(
                context.descriptions,
                context.requests::executeRequest,
                threads.workers.getFirst(),
                context.topology.sharding().getGroupCount());
        ClusterRoutes clusterRoutes = new ClusterRoutes(
                config,
                context.membership,
                context.recoveryIdentity,
                threads.placement,
                threads.consensus,
                finalizer,
                context.tls);
        return new NodeBackend(
                context.requests,
                context.featureLevel,
                context.operatorTokens,
                this::refreshOperatorTokens,
                context.auditLog,
                context.logClock,
                monitoring.health,
                context.metrics,
                context.relay.getStreams(),
                threads.phases,
                monitoring.requestWindow,
                Stream.of(
                                ConsoleRoutes.createRoutes(
                                        monitoring.latencies, monitoring.deliveries, monitoring.incidents),
                                new BackupRoutes(config, threads.workers).createRoutes(),
                                clusterRoutes.createRoutes())
                        .flatMap(List::stream)
                        .toList());
    }

    /** The participants of an interrupted forced recovery can be a majority only together with those that have not stored its plan. */
    private CompletableFuture<Boolean> refreshOperatorTokens() {
        return context.operatorTokens.queryNodes(
                context.recoveryIdentity.get().isEstablished()
                        ? context.descriptions.listNodes()
                        : context.descriptions.listNodesOfAnyRecovery());
    }
}
