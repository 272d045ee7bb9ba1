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
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
            ExecutorService logThreads,
            ExecutorService baseThread,
            ExecutorService scrubThread) {}

    private record ShardJobs(
            ShardUploader uploader,
            BackgroundJob logJob,
            BackgroundJob baseJob,
            BackupScrubber scrubber,
            BackgroundJob scrubJob,
            long startMillis) {
        /** Counts from the start of the role until this node knows a restorable cut. */
        long getRecoveryPointMillis() {
            return uploader.getRecoveryPointMillis() > 0 ? uploader.getRecoveryPointMillis() : startMillis;
        }

        boolean isIdle() {
            return logJob.isIdle() && baseJob.isIdle() && scrubJob.isIdle();
        }
    }

    private final NodeConfig config;
    private final NodeThreads threads;
    private final ArchivePorts.StoreProvider stores;
    private final LongSupplier logClock;
    private final Topology topology;
    private final BackupManifest description;

    private final Map<Integer, ShardJobs> jobsByShard = new ConcurrentHashMap<>();
    private final LongAdder uploadedBytes = new LongAdder();
    private final LongAdder scrubbedBytes = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private @Nullable String url;
    private @Nullable Target target;
    private final Set<Integer> currentShards = ConcurrentHashMap.newKeySet();
    private volatile long nextCutNanos = System.nanoTime();

    /** The time at which {@code url} proved unusable, or 0. */
    private volatile long refusalMillis;

    public ContinuousBackup(
            NodeConfig config, NodeThreads threads, ArchivePorts.StoreProvider stores, LongSupplier logClock) {
        this.config = config;
        this.threads = threads;
        this.stores = stores;
        this.logClock = logClock;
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
    public void pollShards(Settings settings, List<ShardStatus> replicas) {
        Retention retention = settings.retention();
        selectArchive(retention == null ? null : retention.archiveUrl());
        Target currentTarget = target;
        if (currentTarget == null) {
            return;
        }
        replicas.forEach(status -> refreshRole(status.shard()));
        currentShards.retainAll(replicas.stream().map(ShardStatus::shard).collect(Collectors.toSet()));
        Set<Integer> shards = Set.copyOf(currentShards);
        // A job that waits for a hung archive stays, so that changes of role cannot queue further jobs.
        jobsByShard
                .entrySet()
                .removeIf(entry ->
                        !shards.contains(entry.getKey()) && entry.getValue().isIdle());
        for (int shard : shards) {
            ShardJobs jobs = jobsByShard.computeIfAbsent(shard, _ -> createShardJobs(currentTarget, shard));
            jobs.logJob().startIfIdle();
            if (jobs.uploader().isActive() && !jobs.logJob().isFailing()) {
                jobs.scrubJob().startIfIdle();
            }
            if (jobs.uploader().isBaseDue() && !jobs.logJob().isFailing()) {
                jobs.baseJob().startIfIdle();
            }
        }
        if (replicas.stream()
                .anyMatch(status -> status.shard() == topology.sharding().getControlShard()
                        && status.ownerSite() == NodeIds.getSite(status.node()))) {
            advanceCutIfDue();
        }
    }

    /** Updates {@code currentShards} for the next poll. */
    private void refreshRole(int shard) {
        threads.workers.get(topology.getWorker(shard)).postTask(host -> {
            BackupSource source = host.findBackupSource(shard);
            if (source != null && source.isUploader()) {
                currentShards.add(shard);
            } else {
                currentShards.remove(shard);
            }
        });
    }

    private void selectArchive(@Nullable String newUrl) {
        if (Objects.equals(url, newUrl)) {
            return;
        }
        url = newUrl;
        close();
        refusalMillis = 0;
        jobsByShard.clear();
        if (newUrl != null && stores.isWritable(newUrl)) {
            try {
                target = new Target(
                        newUrl,
                        stores.getStore(newUrl),
                        createPool("backup-log-", LOG_THREAD_COUNT),
                        createPool("backup-base-", 1),
                        createPool("backup-scrub-", 1));
            } catch (IOException error) {
                refusalMillis = logClock.getAsLong();
                failureCount.increment();
                LOG.error("There is no continuous backup to archive_url={}: {}", newUrl, error.getMessage());
            }
        }
    }

    private ShardJobs createShardJobs(Target archive, int shard) {
        var objects = new BackupObjects(archive.store(), config.cluster().id(), shard);
        Duration retention = config.archive().backupRetention();
        var uploader = new ShardUploader(
                objects,
                new QueuedReplicaAccess(
                        shard, archive.url(), threads.workers.get(topology.getWorker(shard)), threads.consensus),
                description,
                config.archive().backupInterval().dividedBy(MAX_UPLOADED_CUTS_PER_INTERVAL),
                uploadedBytes::add);
        var scrubber = new BackupScrubber(objects, uploader::reportLoss, scrubbedBytes::add);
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
                        () -> uploader.uploadBase(retention)),
                scrubber,
                new BackgroundJob(
                        "scrub of the backup of shard=" + shard,
                        archive.scrubThread(),
                        MAX_BASE_RETRY_DELAY,
                        failureCount,
                        () -> scrubber.runStep(logClock.getAsLong() - retention.toMillis())),
                logClock.getAsLong());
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

    /** Returns the highest age of an uploaded shard's newest restorable cut, or 0 without an archive. */
    public double getAgeSeconds() {
        long nowMillis = logClock.getAsLong();
        return currentShards.stream()
                        .flatMap(shard -> Stream.ofNullable(jobsByShard.get(shard)))
                        .mapToLong(jobs -> nowMillis - jobs.getRecoveryPointMillis())
                        .reduce(refusalMillis == 0 ? 0 : nowMillis - refusalMillis, Math::max)
                / 1000.0;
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
            target = null;
        }
    }
}
