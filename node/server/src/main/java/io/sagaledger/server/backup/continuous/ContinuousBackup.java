package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.Topology;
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
 * A node's part in the continuous backup. It uploads the shards that the node owns, on its own threads. The owner of the control shard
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
    private record Target(String url, ObjectStore store, ExecutorService logThreads, ExecutorService baseThread) {}

    private record OwnedShard(ShardUploader uploader, BackgroundJob logJob, BackgroundJob baseJob, long startMillis) {
        /** Counts from the start of the ownership until this node has uploaded a cut. */
        long getRecoveryPointMillis() {
            return uploader.getRecoveryPointMillis() > 0 ? uploader.getRecoveryPointMillis() : startMillis;
        }

        boolean isIdle() {
            return logJob.isIdle() && baseJob.isIdle();
        }
    }

    private final NodeConfig config;
    private final NodeThreads threads;
    private final ArchivePorts.StoreProvider stores;
    private final LongSupplier logClock;
    private final Topology topology;
    private final BackupManifest description;

    private final Map<Integer, OwnedShard> ownedShards = new ConcurrentHashMap<>();
    private final LongAdder uploadedBytes = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private @Nullable String url;
    private @Nullable Target target;
    private volatile Set<Integer> currentShards = Set.of();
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
        Set<Integer> shards = replicas.stream()
                .filter(status -> status.ownerSite() == NodeIds.getSite(status.node()))
                .map(ShardStatus::shard)
                .collect(Collectors.toSet());
        currentShards = shards;
        // A job that waits for a hung archive stays, so that changes of ownership cannot queue more than two jobs per
        // shard.
        ownedShards
                .entrySet()
                .removeIf(entry ->
                        !shards.contains(entry.getKey()) && entry.getValue().isIdle());
        for (int shard : shards) {
            OwnedShard owned = ownedShards.computeIfAbsent(shard, _ -> createOwnedShard(currentTarget, shard));
            owned.logJob().startIfIdle();
            if (owned.uploader().isBaseDue() && !owned.logJob().isFailing()) {
                owned.baseJob().startIfIdle();
            }
        }
        if (shards.contains(topology.sharding().getControlShard())) {
            advanceCutIfDue();
        }
    }

    private void selectArchive(@Nullable String newUrl) {
        if (Objects.equals(url, newUrl)) {
            return;
        }
        url = newUrl;
        close();
        refusalMillis = 0;
        ownedShards.clear();
        if (newUrl != null && stores.isWritable(newUrl)) {
            try {
                target = new Target(
                        newUrl,
                        stores.getStore(newUrl),
                        createPool("backup-log-", LOG_THREAD_COUNT),
                        createPool("backup-base-", 1));
            } catch (IOException error) {
                refusalMillis = logClock.getAsLong();
                failureCount.increment();
                LOG.error("There is no continuous backup to archive_url={}: {}", newUrl, error.getMessage());
            }
        }
    }

    private OwnedShard createOwnedShard(Target archive, int shard) {
        var uploader = new ShardUploader(
                new BackupObjects(archive.store(), config.cluster().id(), shard),
                new QueuedReplicaAccess(
                        shard, archive.url(), threads.workers.get(topology.getWorker(shard)), threads.consensus),
                description,
                config.archive().backupInterval().dividedBy(MAX_UPLOADED_CUTS_PER_INTERVAL),
                uploadedBytes::add);
        return new OwnedShard(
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
                        () -> uploader.uploadBase(config.archive().backupRetention())),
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

    /** Returns the highest age of an owned shard's newest restorable cut, or 0 without an archive. */
    public double getAgeSeconds() {
        long nowMillis = logClock.getAsLong();
        return currentShards.stream()
                        .flatMap(shard -> Stream.ofNullable(ownedShards.get(shard)))
                        .mapToLong(owned -> nowMillis - owned.getRecoveryPointMillis())
                        .reduce(refusalMillis == 0 ? 0 : logClock.getAsLong() - refusalMillis, Math::max)
                / 1000.0;
    }

    public long getUploadedBytes() {
        return uploadedBytes.sum();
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
            target = null;
        }
    }
}
