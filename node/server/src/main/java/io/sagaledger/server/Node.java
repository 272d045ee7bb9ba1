package io.sagaledger.server;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.server.access.OperatorTokenExchange;
import io.sagaledger.server.access.OperatorTokenFile;
import io.sagaledger.server.adapter.ControlDispatcher;
import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.server.backup.continuous.ContinuousBackup;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.health.Watchdog;
import io.sagaledger.server.metrics.PersistenceMetrics;
import io.sagaledger.server.placement.Membership;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.server.upgrade.RetentionMigration;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.file.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. It starts and stops its components in order. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);
    /** Exceeds the 56 s after which every request has an answer. */
    private static final Duration OPEN_REQUEST_TIMEOUT = Duration.ofSeconds(60);
    /** Lets responses reach their sockets, and peers' calls to this node finish: two WAN round trips and some slack. */
    private static final Duration LINGER_DURATION = Duration.ofMillis(500);

    private static final Duration SHUTDOWN_POLL_INTERVAL = Duration.ofMillis(20);

    private final NodeContext context;
    private final NodeReplicas replicas;
    private final NodeMonitoring monitoring;
    private final NodeApi api;
    private final ContinuousBackup backup;
    private volatile BooleanSupplier hasUnsentResponses = () -> false;

    private Node(NodeContext context) {
        this.context = context;
        replicas = new NodeReplicas(context);
        monitoring = new NodeMonitoring(context);
        api = new NodeApi(context, monitoring);
        backup = new ContinuousBackup(
                context.config, context.threads, context.archivePorts, context.logClock::getTimeMillis);
    }

    /** Starts a node and returns once its API listens; it becomes ready later. */
    static Node start(NodeSupervisor supervisor, Watchdog watchdog) throws IOException {
        NodeConfig config = supervisor.config;
        Node node = new Node(new NodeContext(supervisor, watchdog));
        try {
            node.startComponents();
            return node;
        } catch (IOException exception) {
            node.close();
            throw new IOException(
                    "cannot start with data_directory=%s: %s".formatted(config.dataDirectory(), exception), exception);
        } catch (RuntimeException exception) {
            node.close();
            throw exception;
        }
    }

    /** Hands over leadership and finishes open requests, as far as a majority of sites is reachable, and then closes. */
    public void stopGracefully() throws InterruptedException {
        LOG.info("Stopping: handing over leadership and finishing open requests");
        context.requests.refuseNewRequests();
        context.threads.consensus.postTask(ConsensusNode::prepareShutdown);
        waitWhile(() -> hasQuorum() && ownsAnyShard(), HANDOVER_TIMEOUT);
        waitWhile(
                () -> (hasQuorum() && context.requests.hasOpenRequests()) || hasUnsentResponses.getAsBoolean(),
                OPEN_REQUEST_TIMEOUT);
        Thread.sleep(LINGER_DURATION);
        close();
        LOG.info("Stopped");
    }

    /** Stops at once. To peers and clients this is a crash. */
    @Override
    public void close() {
        try {
            context.threads.stopThreads();
            api.stopGateway();
            backup.close();
            context.approvals.close();
            context.transport.close();
            replicas.closeStorage();
            context.archivePorts.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    Membership getMembership() {
        return context.membership;
    }

    Mailbox<PlacementAgent> getPlacementMailbox() {
        return context.threads.placement;
    }

    private void startComponents() throws IOException {
        context.threads.startThreads();
        NodeStorage storage = replicas.openStorage();
        FrameDispatcher frames = new FrameDispatcher(
                context.node,
                context.transport,
                context.hops,
                context.threads,
                storage,
                new ControlDispatcher(
                        context.operatorTokens,
                        timeMillis ->
                                context.threads.consensus.postTask(consensus -> consensus.observeLogTime(timeMillis)),
                        monitoring.requestWindow,
                        monitoring.latencies,
                        monitoring.deliveries),
                context.relay);
        startTokenExchange();
        context.relay.startRelay(
                frames,
                () -> !context.requests.isStopping() && monitoring.health.isReady(),
                context.watchdog.addThread("relay"));
        replicas.startReplicas(storage, frames);
        monitoring.startMonitoring(storage, frames);
        context.threads.scheduleTask(HealthMonitor.POLL_INTERVAL, this::pollFeatureLevel);
        startRetentionMigration();
        startBackup();
        context.threads.scheduleTask(DeferredAuditLog.RETRY_INTERVAL, context.auditLog::submitNextAction);
        hasUnsentResponses = api.startGateway()::hasUnsentResponses;
    }

    private void startTokenExchange() throws IOException {
        var file = new OperatorTokenFile(new LocalFileSystem(context.config.dataDirectory()), context.operatorTokens);
        file.loadTokens();
        context.threads.scheduleBlockingTask(OperatorTokenFile.SAVE_INTERVAL, file::saveChanges);
        context.threads.scheduleTask(OperatorTokenExchange.POLL_INTERVAL, () -> {
            var _ = context.operatorTokens.queryPeers();
        });
    }

    private void pollFeatureLevel() {
        int level =
                Math.max(context.requests.getSettings().featureLevel(), context.descriptions.getHighestActiveLevel());
        if (level > context.featureLevel.getLevel()) {
            context.threads.storageWrites.execute(() -> {
                try {
                    context.featureLevel.raiseLevel(level);
                } catch (UncheckedIOException error) {
                    replicas.reportStorageError(error);
                }
            });
        }
    }

    private void startBackup() {
        context.threads.scheduleTask(
                ContinuousBackup.POLL_INTERVAL,
                () -> backup.pollShards(
                        context.requests.getSettings(),
                        monitoring.health.getReplicaStatuses(),
                        monitoring.health::pollShardAvailability));
        PersistenceMetrics.registerBackup(context.metrics, backup);
    }

    private void startRetentionMigration() {
        Integer retentionHours = context.config.retentionHours();
        if (retentionHours != null) {
            var migration = new RetentionMigration(
                    retentionHours, context.requests::getSettings, context.requests::executeRequest);
            context.threads.scheduleTask(RetentionMigration.POLL_INTERVAL, migration::pollSettings);
        }
    }

    private boolean ownsAnyShard() {
        return monitoring.health.getReplicaStatuses().stream()
                .anyMatch(status -> status.ownerSite() == NodeIds.getSite(context.node));
    }

    private boolean hasQuorum() {
        return monitoring.health.getClusterView().hasQuorum();
    }

    private static void waitWhile(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (condition.getAsBoolean() && System.nanoTime() < deadlineNanos) {
            Thread.sleep(SHUTDOWN_POLL_INTERVAL);
        }
    }
}
