package io.sagaledger.server.metrics;

import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.server.admission.AdmissionController;
import io.sagaledger.server.approval.ApprovalPoster;
import io.sagaledger.server.backup.continuous.ContinuousBackup;
import io.sagaledger.server.health.BackgroundAudit;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.health.RecoveryMonitor;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.usage.ParticipantMetrics;
import io.sagaledger.storage.StorageMetrics;
import io.sagaledger.storage.archive.ArchiveMetrics;
import io.sagaledger.transport.PeerTransport;
import java.io.File;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Collects the node's Prometheus metrics from counters and samples. They are documented in docs/monitoring.md. */
public final class NodeMetrics {
    private static final String PREFIX = "sagaledger_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private volatile boolean degraded;
    private volatile long linkBacklogNanos;

    public NodeMetrics() {
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    public void registerHealth(HealthMonitor health) {
        addGauge("ready", "1 if the node should get requests", () -> health.isReady() ? 1 : 0);
        addLabelledGauge("health", "1 for the worst state of the node and its replicas", () -> {
            Health current = health.getHealth();
            return Arrays.stream(Health.values())
                    .collect(Collectors.toMap(
                            state -> Labels.of("state", state.getLabel()), state -> state == current ? 1 : 0));
        });
        addGauge("caught_up", "1 if the node can serve every shard", () -> health.isCaughtUp() ? 1 : 0);
        addGauge(
                "has_quorum",
                "1 if the node reaches a majority of sites",
                () -> health.getClusterView().hasQuorum() ? 1 : 0);
        addGauge(
                "unreachable_nodes",
                "Nodes to which this node has no connection",
                () -> health.getClusterView().nodes().stream()
                        .filter(node -> !node.reachable())
                        .count());
        ReplicaMetrics replicas = new ReplicaMetrics(health);
        replicas.addGauge(
                "shard_owned",
                "1 if this replica owns the shard",
                status -> status.lease() && status.ownerSite() == NodeIds.getSite(status.node()) ? 1 : 0);
        replicas.addGauge("shard_epoch", "Current ownership epoch", ShardStatus::epoch);
        replicas.addGauge("shard_lag_entries", "Committed entries not yet applied", ShardStatus::lag);
        replicas.addGauge(
                "shard_serving", "1 if the replica is current and answers clients", status -> status.serving() ? 1 : 0);
        replicas.addGauge(
                "shard_recovering", "1 while the replica recovers from peers", status -> status.recovering() ? 1 : 0);
        registerSagas(replicas);
    }

    public void registerRecovery(RecoveryMonitor recovery) {
        addGauge(
                "blocked_shards",
                "Replicas whose recovery waits for absent sites or the operator",
                () -> recovery.getSample().blockedShards().size());
        addGauge(
                "generation",
                "Id of the newest generation of any local replica",
                () -> recovery.getSample().generation());
        addGauge(
                "set_aside_replicas",
                "Directories with committed entries that a newer generation lacks",
                recovery::countSetAsideReplicas);
        addGauge(
                "clock_error_seconds",
                "This host's clock minus the majority's",
                () -> recovery.getSample().clock().localErrorMillis() / 1e3);
        addGauge(
                "log_time_lead_seconds",
                "How far log time is ahead of the majority's clocks",
                () -> recovery.getSample().clock().logLeadMillis() / 1e3);
    }

    private static void registerSagas(ReplicaMetrics replicas) {
        replicas.addGauge(
                "accounts", "Accounts", status -> SagaStatistics.of(status).accounts());
        replicas.addGauge(
                "sagas_in_flight",
                "Sagas that are not terminal",
                status -> SagaStatistics.of(status).inFlight());
        replicas.addGauge(
                "sagas_approving",
                "Sagas that await a verdict",
                status -> SagaStatistics.of(status).approving());
        replicas.addGauge(
                "sagas_held",
                "Holds that await a decision",
                status -> SagaStatistics.of(status).held());
        replicas.addGauge(
                "sagas_inherited",
                "Active sagas begun under an earlier epoch",
                status -> SagaStatistics.of(status).inherited());
        replicas.addGauge(
                "oldest_active_saga_seconds",
                "Age of the oldest approving or crediting saga",
                status -> getSecondsSince(SagaStatistics.of(status).oldestActiveMillis()));
        replicas.addGauge(
                "hold_overdue_seconds",
                "Time since the earliest deadline of an open hold",
                status -> getSecondsSince(SagaStatistics.of(status).nextDeadlineMillis()));
        replicas.addCounter(
                "sagas_completed",
                "Completed sagas",
                status -> SagaStatistics.of(status).completed());
        replicas.addCounter(
                "sagas_compensated",
                "Compensated sagas",
                status -> SagaStatistics.of(status).compensated());
        replicas.addCounter(
                "fenced_decisions",
                "Decisions rejected for a stale epoch",
                status -> SagaStatistics.of(status).fencedDecisions());
    }

    public void registerArchive(Supplier<ArchiveMetrics> archive) {
        addGauge(
                "archive_lag_seconds",
                "Age of the oldest sealed history segment that is not archived",
                () -> Unit.millisToSeconds(archive.get().lagMillis()));
        addGauge(
                "archived_history_bytes",
                "History of the local replicas that the archive holds",
                () -> archive.get().archivedBytes());
        addCounter(
                "archive_uploaded_bytes",
                "Bytes of history and key indexes uploaded and verified",
                () -> archive.get().uploadedBytes());
        addCounter(
                "archive_scrubbed_bytes",
                "Bytes of archived history that the scrub has verified",
                () -> archive.get().scrubbedBytes());
        addGauge(
                "archive_lost_objects",
                "Objects of archived history that are missing or damaged",
                () -> archive.get().lostObjectCount());
        addCounter(
                "archive_failures",
                "Failed uploads, checks, deletions and reads of archived history",
                () -> archive.get().failureCount());
    }

    public void registerStorage(Supplier<StorageMetrics> storage) {
        addCounter("wal_syncs", "WAL syncs", () -> storage.get().walSyncCount());
        addCounter(
                "wal_sync_seconds",
                "Time spent in WAL syncs",
                () -> Unit.nanosToSeconds(storage.get().walSyncNanos()));
        addCounter(
                "wal_written_bytes",
                "Bytes written to the WAL",
                () -> storage.get().walWrittenBytes());
        addCounter("checkpoints", "Checkpoints written", () -> storage.get().checkpointCount());
        addCounter(
                "installed_snapshots",
                "Snapshots copied from peers",
                () -> storage.get().installedSnapshotCount());
        addCounter(
                "repaired_ranges",
                "Damaged history ranges repaired from peers",
                () -> storage.get().repairedRangeCount());
        addGauge("wal_disk_bytes", "Size of the WAL", () -> storage.get().walDiskBytes());
        addGauge(
                "history_bytes",
                "Size of the retained history",
                () -> storage.get().historyBytes());
        addGauge(
                "retained_keys",
                "Idempotency keys in the index",
                () -> storage.get().retainedKeyCount());
        addGauge(
                "index_memory_bytes",
                "Memory of the key index",
                () -> storage.get().indexMemoryBytes());
    }

    public void registerCapacity(NodeCapacity capacity) {
        addGauge(
                "state_bytes",
                "Estimated heap of the accounts, sagas and refund counters on this node",
                capacity::getTableBytes);
        addGauge(
                "state_limit_bytes",
                "The state_bytes at which the shards of this node refuse growth",
                capacity::getMaxTableBytes);
    }

    public void registerVolume(File dataDirectory) {
        addGauge("volume_bytes", "Size of the data directory's file system", dataDirectory::getTotalSpace);
        addGauge("volume_free_bytes", "Space that the node can still use there", dataDirectory::getUsableSpace);
    }

    public void registerCycleInterval(LongSupplier intervalNanos) {
        addGauge(
                "cycle_interval_seconds",
                "Least time between two cycles, which grows when cores are scarce or workers are busy",
                () -> intervalNanos.getAsLong() / 1e9);
    }

    public void registerAdmission(AdmissionController admission) {
        addGauge(
                "admission_delay_seconds",
                "How much queueing adds to a commit, without the slowest site",
                () -> admission.getClusterDelayNanos() / 1e9);
        addGauge(
                "admission_share_writes_per_second",
                "Most that one participant may use of the cluster; infinite without a limit",
                admission::getShareWritesPerSecond);
    }

    public void registerPeerTraffic(PeerTransport transport, FrameDispatcher frames) {
        addCounter(
                "peer_sent_frames",
                "Frames queued for peers",
                () -> transport.getMetrics().sentFrameCount());
        addCounter(
                "peer_sent_bytes",
                "Bytes queued for peers",
                () -> transport.getMetrics().sentBytes());
        addCounter(
                "peer_dropped_frames",
                "Frames dropped at a full send or receive queue",
                () -> transport.getMetrics().droppedFrameCount() + frames.getDroppedFrameCount());
        addGauge(
                "peer_lossy_links",
                "Peers that get data as datagrams, because packets were lost in the last 30 s",
                () -> transport.getMetrics().lossyPeerCount());
        addGauge(
                "peer_udp_blocked_links",
                "Connected peers in other sites that no full-size datagram reaches",
                () -> transport.getMetrics().datagramBlockedPeerCount());
        addGauge(
                "peer_tcp_blocked_links",
                "Peers that only datagrams reach",
                () -> transport.getMetrics().streamBlockedPeerCount());
        addCounter(
                "peer_tcp_timeouts",
                "Connections to peers that were replaced because they delivered nothing",
                () -> transport.getMetrics().streamTimeoutCount());
        addGauge(
                "peer_backlog_seconds",
                "How long new entries wait for the links that a majority needs",
                () -> linkBacklogNanos / 1e9);
        addGauge(
                "degraded",
                "1 while the node leads no shard, because it is slow, loses packets or stalled recently",
                () -> degraded ? 1 : 0);
    }

    /** Called by the consensus thread. */
    public void recordLinkHealth(boolean nodeDegraded, long backlogNanos) {
        degraded = nodeDegraded;
        linkBacklogNanos = backlogNanos;
    }

    public void registerApprovals(ApprovalPoster approvals) {
        addLabelledCounter(
                "approval_posts",
                "Posts to approval endpoints that have ended",
                () -> collectPostCounts(approvals, ApprovalPoster.PostCounts::postCount));
        addLabelledCounter(
                "approval_post_failures",
                "Approval posts without a valid response",
                () -> collectPostCounts(approvals, ApprovalPoster.PostCounts::failureCount));
    }

    private static Map<Labels, Number> collectPostCounts(
            ApprovalPoster approvals, Function<ApprovalPoster.PostCounts, Number> value) {
        return approvals.getPostCountsByParticipant().entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> Labels.of("participant", entry.getKey()), entry -> value.apply(entry.getValue())));
    }

    public void registerParticipants(ParticipantMetrics participants) {
        addLabelledCounter(
                "participant_requests",
                "Responses and batch results of this node",
                () -> labelByParticipant(participants.collectQueueCounters(ParticipantQueue::getResultCount)));
        addLabelledCounter(
                "participant_refusals",
                "Responses and batch results of this node with status 429",
                () -> labelByParticipant(participants.collectQueueCounters(ParticipantQueue::getRefusalCount)));
        addLabelledGauge(
                "participant_accounts",
                "Accounts in the cluster",
                () -> labelByParticipant(participants.collectCounts(Response.Usage.Counts::accounts)));
        addLabelledGauge(
                "participant_open_sagas",
                "Open sagas in the cluster",
                () -> labelByParticipant(participants.collectCounts(Response.Usage.Counts::openSagas)));
    }

    private static Map<Labels, Number> labelByParticipant(Map<String, Long> valuesByName) {
        return valuesByName.entrySet().stream()
                .collect(Collectors.toMap(entry -> Labels.of("participant", entry.getKey()), Map.Entry::getValue));
    }

    public void registerAudit(BackgroundAudit audit) {
        addCounter("audits", "Background audits finished by this node", audit::getAuditCount);
        addCounter(
                "audit_mismatches",
                "Audited totals where balances plus holds differ from issued",
                audit::getMismatchCount);
    }

    public void registerBackup(ContinuousBackup backup) {
        addGauge(
                "backup_age_seconds",
                "Age of the newest restorable cut of the owned shard that is furthest behind",
                backup::getAgeSeconds);
        addCounter(
                "backup_uploaded_bytes", "Bytes of logs and bases that this node uploaded", backup::getUploadedBytes);
        addCounter("backup_failures", "Failed attempts to upload or prune a backup", backup::getFailureCount);
    }

    public void registerTls(TlsReloader tls) {
        addLabelledGauge(
                "certificate_expiry_timestamp_seconds",
                "Unix time at which a loaded certificate expires",
                () -> tls.getStatus().expiryTimes().entrySet().stream()
                        .collect(Collectors.toMap(
                                expiry -> Labels.of("certificate", expiry.getKey()),
                                expiry -> expiry.getValue().getEpochSecond())));
        addGauge(
                "certificate_reload_failing",
                "1 while the node refuses the content of its TLS files",
                () -> tls.findReloadError().isPresent() ? 1 : 0);
    }

    public MetricSnapshots collectMetrics() {
        return registry.scrape();
    }

    /** Returns 0 for a time in the future and for 0, which stands for no time. */
    private static double getSecondsSince(long timeMillis) {
        return timeMillis == 0 ? 0 : Unit.millisToSeconds(Math.max(0, System.currentTimeMillis() - timeMillis));
    }

    private void addGauge(String name, String help, Supplier<Number> value) {
        addLabelledGauge(name, help, () -> Map.of(Labels.EMPTY, value.get()));
    }

    private void addCounter(String name, String help, Supplier<Number> value) {
        addLabelledCounter(name, help, () -> Map.of(Labels.EMPTY, value.get()));
    }

    private void addLabelledGauge(String name, String help, Supplier<Map<Labels, Number>> values) {
        registry.register(() -> {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(PREFIX + name).help(help);
            values.get()
                    .forEach((labels, value) -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value.doubleValue())
                            .build()));
            return gauge.build();
        });
    }

    private void addLabelledCounter(String name, String help, Supplier<Map<Labels, Number>> values) {
        registry.register(() -> {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(PREFIX + name).help(help);
            values.get()
                    .forEach((labels, value) -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value.doubleValue())
                            .build()));
            return counter.build();
        });
    }

    /** Adds metrics that have one series per local replica. */
    private final class ReplicaMetrics {
        private final HealthMonitor health;

        ReplicaMetrics(HealthMonitor health) {
            this.health = health;
        }

        void addGauge(String name, String help, Function<ShardStatus, Number> value) {
            addLabelledGauge(name, help, () -> collectValues(value));
        }

        void addCounter(String name, String help, Function<ShardStatus, Number> value) {
            addLabelledCounter(name, help, () -> collectValues(value));
        }

        private Map<Labels, Number> collectValues(Function<ShardStatus, Number> value) {
            return health.getReplicaStatuses().stream()
                    .collect(Collectors.toMap(status -> Labels.of("shard", Integer.toString(status.shard())), value));
        }
    }
}
