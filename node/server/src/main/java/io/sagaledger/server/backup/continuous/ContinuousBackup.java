package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.config.ClusterIdentity;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.storage.archive.ArchivePorts;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the continuous backup. It uploads the shards whose uploader is on the node, on its own threads. The owner of the control shard
 * also makes all shards log a cut at each interval.
 */
public final class ContinuousBackup implements AutoCloseable {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(ContinuousBackup.class);
    private static final int LOG_THREAD_COUNT = 4;
    private static final Duration MAX_LOG_RETRY_DELAY = Duration.ofSeconds(2);

    /** Each attempt takes a snapshot. */
    private static final Duration MAX_BASE_RETRY_DELAY = Duration.ofSeconds(20);

    private static final int MAX_UPLOADED_CUTS_PER_INTERVAL = 3;

    /**
     * An archive with its own threads, so that one that hangs does not delay its successor. One thread uploads bases, which limits a node to
     * one additional snapshot.
     */
    private record Target(
            String url,
            ObjectStore store,
            ObjectStore unmonitoredStore,
            ExecutorService logThreads,
            ExecutorService baseThread,
            ExecutorService scrubThread,
            ExecutorService historyThread) {}

    private record ShardJobs(
            ShardUploader uploader,
            BackgroundJob logJob,
            BackgroundJob baseJob,
            BackupScrubber scrubber,
            BackgroundJob scrubJob,
            BackgroundJob historyJob) {

        boolean isIdle() {
            return logJob.isIdle() && baseJob.isIdle() && scrubJob.isIdle() && historyJob.isIdle();
        }
    }

    private final NodeConfig config;
    private final NodeThreads threads;
    private final ArchivePorts.StoreProvider stores;
    private final LongSupplier logClock;
    private final Topology topology;
    private final BackupManifest description;
    private final KeyRemovalMonitor keyRemovals;

    private final Map<Integer, ShardJobs> jobsByShard = new ConcurrentHashMap<>();
    private final LongAdder uploadedBytes = new LongAdder();
    private final LongAdder scrubbedBytes = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private @Nullable String url;
    private @Nullable Target target;
    private @Nullable BackgroundJob keyFileJob;
    /** The log time since which this node is the uploader of each shard. */
    private final Map<Integer, Long> roleStartMillisByShard = new ConcurrentHashMap<>();
    /** The last recovery points of ended roles. At the start of an outage, a role moves to nodes that have not noticed it yet, and returns. */
    private final Map<Integer, Long> formerCutMillisByShard = new ConcurrentHashMap<>();

    /** The recovery point when all shards were last available. Reads can make the available ones log later cuts, which no restore can use. */
    private volatile double commonCutMillis = Double.NEGATIVE_INFINITY;

    private volatile boolean allShardsAvailable;
    private volatile Retention retention = Retention.DEFAULT;
    private volatile long nextCutNanos = System.nanoTime();

    /** Whether {@code url} is set and writable, even if this node cannot open it. */
    private volatile boolean enabled;

    public ContinuousBackup(
            NodeConfig config, NodeThreads threads, ArchivePorts.StoreProvider stores, LongSupplier logClock) {
        this.config = config;
        this.threads = threads;
        this.stores = stores;
        this.logClock = logClock;
        keyRemovals = new KeyRemovalMonitor(config.archive().keyFile(), logClock);
        ClusterIdentity cluster = config.cluster();
        topology = cluster.createInitialTopology();
        description = new BackupManifest(
                BackupManifest.FORMAT_VERSION,
                cluster.id(),
                HexFormat.of().toHexDigits(cluster.keyHashSeed()),
                cluster.shardCount(),
                "",
                config.carriedSettings().values(),
                Map.of());
    }

    private static ExecutorService createPool(String name, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(name, 1).daemon().factory());
    }

    /** Starts the work that is due, without blocking. One thread calls it every {@link #POLL_INTERVAL}. */
    public void pollShards(Settings settings, List<ShardStatus> replicas, BooleanSupplier areAllShardsAvailable) {
        retention = Objects.requireNonNullElse(settings.retention(), Retention.DEFAULT);
        selectArchive(retention.archiveUrl());
        if (!enabled) {
            return;
        }
        replicas.forEach(status -> refreshRole(status.shard()));
        roleStartMillisByShard
                .keySet()
                .retainAll(replicas.stream().map(ShardStatus::shard).collect(Collectors.toSet()));
        allShardsAvailable = areAllShardsAvailable.getAsBoolean();
        if (allShardsAvailable) {
            long nowMillis = logClock.getAsLong();
            commonCutMillis = nowMillis - 1000 * computeUploadAgeSeconds(nowMillis);
        }
        if (target != null) {
            // It also runs without a role, because the node can get one after a removal.
            Objects.requireNonNull(keyFileJob).startIfIdle();
            startJobs(target, Set.copyOf(roleStartMillisByShard.keySet()));
        }
        // Other nodes upload these cuts if this one cannot open the archive.
        if (replicas.stream()
                .anyMatch(status -> status.shard() == topology.sharding().getControlShard()
                        && status.ownerSite() == NodeIds.getSite(status.node()))) {
            advanceCutIfDue();
        }
    }

    private void startJobs(Target currentTarget, Set<Integer> shards) {
        // A job that waits for a hung archive stays, so that changes of role cannot queue further jobs.
        jobsByShard.forEach((shard, jobs) -> {
            if (!shards.contains(shard) && jobs.isIdle()) {
                if (jobs.uploader().hasListedArchive()) {
                    formerCutMillisByShard.put(shard, jobs.uploader().getRecoveryPointMillis());
                }
                jobsByShard.remove(shard);
            }
        });
        for (int shard : shards) {
            ShardJobs jobs = jobsByShard.computeIfAbsent(shard, _ -> createShardJobs(currentTarget, shard));
            jobs.uploader().setMinBaseMillis(keyRemovals.getLastRemovalMillis());
            jobs.logJob().startIfIdle();
            if (jobs.uploader().isActive() && !jobs.logJob().isFailing()) {
                jobs.scrubJob().startIfIdle();
                jobs.historyJob().startIfIdle();
            }
            if (jobs.uploader().isBaseDue() && !jobs.logJob().isFailing()) {
                jobs.baseJob().startIfIdle();
            }
        }
    }

    /** Updates {@code roleStartMillisByShard} for the next poll. */
    private void refreshRole(int shard) {
        threads.workers.get(topology.getWorker(shard)).postTask(host -> {
            BackupSource source = host.findBackupSource(shard);
            if (source != null && source.isUploader()) {
                roleStartMillisByShard.putIfAbsent(shard, logClock.getAsLong());
            } else {
                roleStartMillisByShard.remove(shard);
            }
        });
    }

    private void selectArchive(@Nullable String newUrl) {
        if (Objects.equals(url, newUrl)) {
            return;
        }
        url = newUrl;
        close();
        roleStartMillisByShard.clear();
        jobsByShard.clear();
        formerCutMillisByShard.clear();
        enabled = newUrl != null && stores.isWritable(newUrl);
        if (newUrl != null && enabled) {
            try {
                target = new Target(
                        newUrl,
                        stores.getStore(newUrl),
                        stores.getUnmonitoredStore(newUrl),
                        createPool("backup-log-", LOG_THREAD_COUNT),
                        createPool("backup-base-", 1),
                        createPool("backup-scrub-", 1),
                        createPool("backup-history-", 1));
                keyFileJob = new BackgroundJob(
                        "check of the key file",
                        target.logThreads(),
                        MAX_LOG_RETRY_DELAY,
                        failureCount,
                        keyRemovals::pollKeyFile);
            } catch (IOException error) {

                failureCount.increment();
                LOG.error(
                        "This node cannot upload the continuous backup to archive_url={}: {}",
                        newUrl,
                        error.getMessage());
            }
        }
    }

    private ShardJobs createShardJobs(Target archive, int shard) {
        var objects = new BackupObjects(archive.store(), config.cluster().id(), shard);
        Duration backupRetention = config.archive().backupRetention();
        var history = new BaseHistoryMonitor(
                objects,
                base -> objects.checkHistoryExists(
                        stores,
                        archive.url(),
                        BaseObjects.readCatalog(objects, base),
                        retention.getClaimCutoffMillis(logClock.getAsLong())));
        var uploader = new ShardUploader(
                objects,
                new QueuedReplicaAccess(
                        shard, archive.url(), threads.workers.get(topology.getWorker(shard)), threads.consensus),
                description,
                history,
                base -> BaseObjects.readCatalog(objects, base).computeFormerEndPages(archive.url()),
                config.archive().backupInterval().dividedBy(MAX_UPLOADED_CUTS_PER_INTERVAL),
                uploadedBytes::add);
        // A monitored read that fails would end this node's role before it has replaced the object.
        var scrubber = new BackupScrubber(
                new BackupObjects(archive.unmonitoredStore(), config.cluster().id(), shard),
                uploader::reportLoss,
                scrubbedBytes::add);
        return new ShardJobs(
                uploader,
                new BackgroundJob(
                        "log backup of shard=" + shard,
                        archive.logThreads(),
                        MAX_LOG_RETRY_DELAY,
                        failureCount,
                        uploader::uploadLog),
                new BackgroundJob(
                        "base backup of shard=" + shard,
                        archive.baseThread(),
                        MAX_BASE_RETRY_DELAY,
                        failureCount,
                        () -> uploader.uploadBase(backupRetention)),
                scrubber,
                new BackgroundJob(
                        "scrub of the backup of shard=" + shard,
                        archive.scrubThread(),
                        MAX_BASE_RETRY_DELAY,
                        failureCount,
                        () -> scrubber.runStep(logClock.getAsLong() - backupRetention.toMillis())),
                new BackgroundJob(
                        "check of the history in the backup of shard=" + shard,
                        archive.historyThread(),
                        MAX_BASE_RETRY_DELAY,
                        failureCount,
                        uploader::checkHistory));
    }

    private void advanceCutIfDue() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextCutNanos >= 0) {
            nextCutNanos = nowNanos + config.archive().backupInterval().toNanos();
            threads.workers
                    .getFirst()
                    .postTask(host -> host.advanceCut(accepted -> {
                        if (!accepted) {
                            nextCutNanos = nowNanos;
                        }
                    }));
        }
    }

    /** Returns the highest age of an uploaded shard's newest restorable cut, which is infinite if one has no known cut, or 0 without an archive. */
    public double getAgeSeconds() {
        long nowMillis = logClock.getAsLong();
        double ageSeconds = computeUploadAgeSeconds(nowMillis);
        // A node that uploads nothing may be the one that is cut off.
        return allShardsAvailable || !enabled || roleStartMillisByShard.isEmpty()
                ? ageSeconds
                : Math.max(ageSeconds, (nowMillis - commonCutMillis) / 1000);
    }

    private double computeUploadAgeSeconds(long nowMillis) {
        return roleStartMillisByShard.entrySet().stream()
                .filter(_ -> enabled)
                .mapToDouble(role -> {
                    ShardJobs jobs = jobsByShard.get(role.getKey());
                    return ShardUploader.computeAgeSeconds(
                            jobs == null ? null : jobs.uploader(),
                            formerCutMillisByShard.getOrDefault(role.getKey(), 0L),
                            role.getValue(),
                            nowMillis);
                })
                .reduce(0, Math::max);
    }

    public long getUploadedBytes() {
        return uploadedBytes.sum();
    }

    public long getScrubbedBytes() {
        return scrubbedBytes.sum();
    }

    public int getLostObjectCount() {
        return jobsByShard.values().stream()
                .mapToInt(jobs -> jobs.scrubber().getLostObjectCount())
                .sum();
    }

    public long getFailureCount() {
        return failureCount.sum();
    }

    /** Interrupts the uploads without waiting for them. It must not overlap {@link #pollShards}. */
    @Override
    public void close() {
        if (target != null) {
            target.logThreads().shutdownNow();
            target.baseThread().shutdownNow();
            target.scrubThread().shutdownNow();
            target.historyThread().shutdownNow();
            target = null;
        }
    }
}
