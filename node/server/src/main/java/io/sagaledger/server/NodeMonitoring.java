package io.sagaledger.server;

import io.sagaledger.consensus.Health;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.replica.AdmissionStatus;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.adapter.ClockOffsetFile;
import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.server.console.DeliveryCollector;
import io.sagaledger.server.console.IncidentFile;
import io.sagaledger.server.console.IncidentTimeline;
import io.sagaledger.server.console.LatencyCollector;
import io.sagaledger.server.health.BackgroundAudit;
import io.sagaledger.server.health.ChangeLogger;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.health.RecoveryMonitor;
import io.sagaledger.server.metrics.ApprovalMetrics;
import io.sagaledger.server.metrics.CapMetrics;
import io.sagaledger.server.metrics.HealthMetrics;
import io.sagaledger.server.metrics.LoadMetrics;
import io.sagaledger.server.metrics.MetricRegistry;
import io.sagaledger.server.metrics.PersistenceMetrics;
import io.sagaledger.server.metrics.ReplicaMetrics;
import io.sagaledger.server.metrics.TimingMetrics;
import io.sagaledger.server.thread.Actor;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.usage.ParticipantMetrics;
import io.sagaledger.server.usage.RequestReporter;
import io.sagaledger.server.usage.RequestWindow;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Schedules the node's health checks, audits and usage reports, and registers its metrics. */
final class NodeMonitoring {
    final HealthMonitor health;
    final LatencyCollector latencies;
    final DeliveryCollector deliveries;
    final IncidentTimeline incidents;
    final RequestWindow requestWindow = new RequestWindow(System.nanoTime());
    private final NodeContext context;
    private final NodeThreads threads;
    private final MetricRegistry metrics;
    private final BackgroundAudit audit;

    NodeMonitoring(NodeContext context) {
        this.context = context;
        threads = context.threads;
        metrics = context.metrics;
        health = new HealthMonitor(
                context.config,
                threads,
                context.descriptions,
                context.requests,
                context.membership,
                context.watchdog,
                context.tls);
        audit = new BackgroundAudit(context.topology.sharding().getControlShard(), health, context.requests);
        incidents = new IncidentTimeline(
                context.node,
                (shard, site) -> context.membership.getMap().topology().getNode(shard, site));
        deliveries =
                new DeliveryCollector(context.node, context::sendControlMessage, health::getClusterView, context.relay);
        latencies = new LatencyCollector(context.node, context::sendControlMessage, health::getClusterView);
    }

    void startMonitoring(NodeStorage storage, FrameDispatcher frames) throws IOException {
        context.watchdog.addExecutor(
                "disk",
                Health.DISK_STALLED,
                threads.wal,
                () -> storage.getMetrics().walSyncCount(),
                context.resources.diskSpace::syncProbeFile);
        context.watchdog.addCondition("disk", Health.DISK_FULL, context.resources.diskSpace::isFull);
        Path identityFile = context.config.dataDirectory().resolve(NodeStorage.getIdentityPath());
        // Open files still sync after their directory is deleted, but a restart would not find what they acknowledge.
        context.watchdog.addCondition("data-directory", Health.DISK_STALLED, () -> Files.notExists(identityFile));
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> {
            health.pollHealth();
            storage.setReadsStalled(context.watchdog.hasFault("storage-read"));
        });
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, new ChangeLogger(health)::logChanges);
        startIncidentTimeline();
        threads.scheduleTask(Duration.ofNanos(context.config.tuning().auditIntervalNanos()), audit::startAudit);

        RecoveryMonitor recovery = new RecoveryMonitor(threads.consensus, storage);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> {
            recovery.pollState();
            context.logClock.setLeadMillis(recovery.getSample().clock().logLeadMillis());
        });
        var clockFile =
                new ClockOffsetFile(new LocalFileSystem(context.config.dataDirectory()), ClockOffsetFile.BOOT_ID_FILE);
        threads.scheduleBlockingTask(
                ClockOffsetFile.SAVE_INTERVAL,
                () -> recovery.getSample().clock().confirmedOffsetMillis().ifPresent(clockFile::saveOffset));
        HealthMetrics.registerRecovery(metrics, recovery);
        HealthMetrics.registerHealth(metrics, health);
        new ReplicaMetrics(metrics, health, context.logClock::getTimeMillis).registerMetrics();
        HealthMetrics.registerAudit(metrics, audit);
        new ApprovalMetrics(metrics, context.relay, audit::ownsControlShard)
                .registerMetrics(context.approvals::getConnectionCount);
        LoadMetrics.registerCycleInterval(metrics, threads::getBatchIntervalNanos);
        TimingMetrics.registerPhases(metrics, threads.phases, context.hops);
        TimingMetrics.registerThreads(metrics, threads.times);
        startAdmissionMetrics();
        LoadMetrics.registerCapacity(metrics, context.resources.capacity);
        PersistenceMetrics.registerStorage(metrics, storage::getMetrics);
        PersistenceMetrics.registerArchive(metrics, storage::getArchiveMetrics);
        PersistenceMetrics.registerVolume(
                metrics, context.config.dataDirectory().toFile());
        context.peerMetrics.registerPeerTraffic(metrics, context.transport, frames);
        TlsReloader tls = context.tls;
        if (tls != null) {
            threads.scheduleBlockingTask(TlsReloader.POLL_INTERVAL, tls::pollFiles);
            HealthMetrics.registerTls(metrics, tls);
        }
    }

    private void startAdmissionMetrics() {
        Map<Actor<ShardHost>, AdmissionStatus> statusesByWorker = new ConcurrentHashMap<>();
        threads.scheduleTask(
                HealthMonitor.POLL_INTERVAL,
                () -> threads.workers.forEach(
                        worker -> worker.postTask(host -> statusesByWorker.put(worker, host.getAdmissionStatus()))));
        LoadMetrics.registerAdmission(metrics, statusesByWorker.values());
    }

    private void startIncidentTimeline() throws IOException {
        IncidentFile file = new IncidentFile(new LocalFileSystem(context.config.dataDirectory()), incidents);
        file.loadIncidents();
        threads.scheduleBlockingTask(IncidentFile.SAVE_INTERVAL, file::saveChanges);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> {
            long nowMillis = context.logClock.getTimeMillis();
            incidents.recordTick(System.nanoTime(), nowMillis);
            incidents.recordSample(health.getClusterView(), health.getReplicaStatuses(), nowMillis);
            threads.consensus.postTask(consensus ->
                    incidents.recordSilences(consensus.getSilenceNanosByPeer(), context.logClock.getTimeMillis()));
        });
    }

    void startUsageReports(ParticipantQueues queues) {
        RequestReporter reporter =
                new RequestReporter(context.node, queues, requestWindow, context::sendControlMessage);
        threads.scheduleTask(RequestReporter.INTERVAL, () -> reporter.reportRequests(context.membership.getMap()));
        ParticipantMetrics participants = new ParticipantMetrics(queues, context.requests);
        threads.scheduleTask(ParticipantMetrics.POLL_INTERVAL, () -> participants.pollCounts(audit.ownsControlShard()));
        var caps = new CapMetrics(metrics, context.requests);
        threads.scheduleTask(CapMetrics.TICK_INTERVAL, () -> caps.pollExposures(audit.ownsControlShard()));
        LoadMetrics.registerParticipants(metrics, participants, context.resources.memory.getRequestBudget());
    }
}
