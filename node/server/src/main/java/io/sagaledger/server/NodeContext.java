package io.sagaledger.server;

import io.netty.handler.ssl.SslContextBuilder;
import io.sagaledger.consensus.FrameSender;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.recovery.RecoveryFile;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.placement.recovery.RecoveryState;
import io.sagaledger.replica.Topology;
import io.sagaledger.server.access.OperatorTokenExchange;
import io.sagaledger.server.adapter.LogClock;
import io.sagaledger.server.adapter.NodeArchivePorts;
import io.sagaledger.server.approval.ApprovalPoster;
import io.sagaledger.server.approval.NodeRelay;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.dispatch.RequestDispatcher;
import io.sagaledger.server.health.DivergenceMarkers;
import io.sagaledger.server.health.Watchdog;
import io.sagaledger.server.metrics.MetricRegistry;
import io.sagaledger.server.metrics.PeerMetrics;
import io.sagaledger.server.placement.Membership;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.server.timing.EntryTimer;
import io.sagaledger.server.timing.HopTimer;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.upgrade.ActiveFeatureLevel;
import io.sagaledger.server.upgrade.NodeDescriptions;
import io.sagaledger.server.wire.ControlMessage;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.transport.BackgroundResolver;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import io.sagaledger.transport.TransportConfig;
import java.io.IOException;
import java.time.InstantSource;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The components that {@link NodeReplicas}, {@link NodeMonitoring} and {@link NodeApi} share. */
final class NodeContext {
    final NodeConfig config;
    final int node;
    final Watchdog watchdog;
    final DivergenceMarkers divergenceMarkers;
    final ActiveFeatureLevel featureLevel;
    final Consumer<Throwable> onFatalError;
    final Topology topology;
    final @Nullable TlsReloader tls;
    final NodeResources resources;
    final NodeArchivePorts archivePorts;
    final NodeThreads threads;
    final EntryTimer entries;
    final HopTimer hops;
    final PeerTransport transport;
    final Membership membership;
    final NodeDescriptions descriptions;
    final ApprovalPoster approvals;
    final NodeRelay relay;
    final RequestDispatcher requests;
    final OperatorTokenExchange operatorTokens;
    final MetricRegistry metrics = new MetricRegistry();
    final PeerMetrics peerMetrics = new PeerMetrics();
    final LogClock logClock = new LogClock();

    /** What the data directory held at the start. */
    final RecoveryState recovery;

    final Runnable restart;
    final DeferredAuditLog auditLog;

    /** The id is that of {@link #recovery}, which can become established while the node runs. */
    volatile Supplier<RecoveryIdentity> recoveryIdentity;

    NodeContext(NodeSupervisor supervisor, Watchdog watchdog) throws IOException {
        this.watchdog = watchdog;
        config = supervisor.config;
        restart = supervisor::requestRestart;
        node = config.self().node();
        divergenceMarkers = new DivergenceMarkers(config.dataDirectory());
        featureLevel =
                new ActiveFeatureLevel(supervisor.release, config.cluster().initialFeatureLevel());
        Consumer<Throwable> recordError = divergenceMarkers::recordError;
        onFatalError = recordError.andThen(featureLevel::recordError).andThen(supervisor.onFatalError);
        topology = config.cluster().createInitialTopology();
        recovery = new RecoveryFile(new LocalFileSystem(config.dataDirectory()))
                .loadState(ClusterMap.createInitial(topology, topology.initialNodesPerSite()));
        recoveryIdentity = recovery::identity;
        tls = config.tls() == null ? null : new TlsReloader(config.tls(), NodeIds.format(node), InstantSource.system());
        resources = new NodeResources(config, topology);
        archivePorts = new NodeArchivePorts(config, resources.memory);
        threads = new NodeThreads(topology.workerCount(), config.tuning().batchIntervalNanos(), onFatalError);
        entries = new EntryTimer(
                threads.phases,
                NodeIds.getSite(node),
                topology.sharding().getGroupCount(),
                System::nanoTime,
                logClock::getTimeMillis,
                shard -> threads.workers.get(topology.getWorker(shard)).getCycleStartNanos());
        hops = new HopTimer(threads.phases, NodeIds.getSite(node), System::nanoTime);
        transport = new PeerTransport(createTransportConfig(), threads.getPeerEventLoop());
        membership = new Membership(config, transport);
        descriptions = new NodeDescriptions(node, recovery.identity().id(), featureLevel, membership, transport);
        approvals = new ApprovalPoster(
                SslContextBuilder.forClient()
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build(),
                ApprovalPoster.DEFAULT_TIMEOUT,
                config.approvalHosts()::includesHost,
                BackgroundResolver.INSTANCE,
                resources.memory.getRequestBudget(),
                resources.descriptors.endpointConnectionCount(),
                logClock::getWallTime);
        requests = new RequestDispatcher(topology, threads.workers);
        relay = new NodeRelay(
                node,
                new NodeRelay.NodeState(
                        requests::getSettings, () -> membership.getMap().nodes(), logClock::getTimeMillis),
                threads,
                transport,
                approvals,
                resources.descriptors.endpointConnectionCount());
        auditLog = new DeferredAuditLog(supervisor.unrecordedActions, requests::executeRequest);
        operatorTokens = new OperatorTokenExchange(
                node, requests::getSettings, descriptions::listNodes, this::sendControlMessage);
    }

    void sendControlMessage(int destination, ControlMessage.Builder message) {
        transport.sendFrame(destination, Lane.CONTROL, 0, message.build().toByteArray());
    }

    FrameSender createSender(Lane lane) {
        return (destination, frame) -> transport.sendFrame(destination, lane, 0, frame);
    }

    private TransportConfig createTransportConfig() {
        return new TransportConfig(
                config.cluster().id(),
                config.cluster().computeFingerprint(),
                config.self().node(),
                () -> featureLevel.encodeDescription(recovery.identity().id()),
                peer -> NodeIds.getSite(peer) != NodeIds.getSite(config.self().node()),
                NodeIds::format,
                config::findPeerProxy,
                tls == null ? null : tls::getPeerTls,
                TransportConfig.DEFAULT_SILENCE_TIMEOUT_MILLIS,
                recovery.identity().id());
    }
}
