package io.sagaledger.server.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.ObjectStoreCache;
import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.runtime.CreditsInTransit;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.engine.runtime.RestoredState;
import io.sagaledger.gateway.HistoryOrigin.RestorePoint;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.server.config.ArchiveConfig;
import io.sagaledger.server.config.CarriedSettings;
import io.sagaledger.server.config.ClusterIdentity;
import io.sagaledger.server.config.ClusterInitializer;
import io.sagaledger.storage.archive.RestoredCatalog;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/** Creates a cluster with a new identity whose replicas all start from a backup. */
public final class ClusterRestorer implements ClusterInitializer.InitialData {
    private static final Duration MAX_CLOCK_ERROR = Duration.ofMinutes(1);

    /** Nobody removes the pins of a rehearsal, and they delay the deletions of the live cluster. */
    private static final Duration REHEARSAL_PIN_DURATION = Duration.ofDays(7);

    private static final int MAX_THREAD_COUNT = 8;

    /** Each writer decodes the tables of one shard. */
    private static final long HEAP_BYTES_PER_WRITER = 2L << 30;

    private final Path backupDirectory;
    private final RestoreOptions options;
    private final BackupManifest manifest;
    private final Sharding sharding;
    private final long epoch;
    private final long settingsVersion;
    private final Retention retention;
    private final List<ArchiveCatalog> catalogs;
    private final List<TransferId> transfersWithoutPayee;
    private final Set<String> warnings = new ConcurrentSkipListSet<>();
    private final List<Long> historyEndOffsets = new ArrayList<>();

    /** Verifies the whole backup, and that {@code now} is not before it. Then it pins the archived history. */
    public ClusterRestorer(Path backupDirectory, Instant now) throws IOException {
        this(backupDirectory, now, RestoreOptions.DEFAULT);
    }

    public ClusterRestorer(Path backupDirectory, Instant now, RestoreOptions options) throws IOException {
        this.options = options;
        this.backupDirectory = backupDirectory;
        manifest = BackupManifest.readFrom(backupDirectory);
        if (options.keyFile() != null) {
            KeyRing.readFrom(options.keyFile());
        }
        manifest.verifyFiles(backupDirectory);
        sharding = new Sharding(manifest.shardCount());
        // Approval endpoints ignore low epochs, and the backup cannot tell which were used after it, by its own cluster
        // or by earlier restores. A new generation starts at the Unix time in milliseconds, and elections are far
        // slower.
        long firstUnusedEpoch = now.plus(MAX_CLOCK_ERROR).toEpochMilli();
        // Retention counts in log time, which continues from the cut if that is ahead.
        long restoreMillis = now.toEpochMilli();
        long oldestFileAgeMillis = 0;
        long earliestCutMillis = Long.MAX_VALUE;
        for (int shard = 0; shard < sharding.getGroupCount(); shard++) {
            try (ShardArchive archive = openArchive(shard)) {
                checkKeyFile(archive);
                if (!options.trustsClock()) {
                    checkClock(now, archive.getPosition());
                }
                restoreMillis = Math.max(restoreMillis, archive.getPosition().timeMillis());
                firstUnusedEpoch =
                        Generations.selectFirstTerm(archive.getPosition().term(), firstUnusedEpoch);
                historyEndOffsets.add(archive.getHistoryEndOffset());
                oldestFileAgeMillis = Math.max(oldestFileAgeMillis, archive.getOldestFileAgeMillis());
                earliestCutMillis =
                        Math.min(earliestCutMillis, archive.getPosition().timeMillis());
            }
        }
        epoch = firstUnusedEpoch;
        try (ShardArchive archive = openArchive(sharding.getControlShard())) {
            Settings settings = decodeState(archive, sharding.getControlShard())
                    .getMachine()
                    .getSettings();
            settingsVersion = settings.version();
            Retention continued = RestoredRetention.findSourceRetention(
                            manifest, settings.retention(), Duration.ofMillis(oldestFileAgeMillis))
                    .withoutImplicitDeletion()
                    .continueAfterRestore(earliestCutMillis, restoreMillis);
            retention = options.archiveUrl() == null ? continued : continued.withArchiveUrl(options.archiveUrl());
        }
        transfersWithoutPayee = findTransfersWithoutPayee();
        catalogs = computeCatalogs(restoreMillis);
    }

    private List<TransferId> findTransfersWithoutPayee() throws IOException {
        var credits = new CreditsInTransit(sharding);
        for (int shard : IntStream.range(0, sharding.shardCount()).toArray()) {
            try (ShardArchive archive = openArchive(shard)) {
                var _ = archive.restoreState((_, chunks) -> credits.addShard(shard, chunks));
            }
        }
        return BlockingTasks.runInParallel(sharding.shardCount(), computeDecoderCount(), shard -> {
                    try (ShardArchive archive = openArchive(shard)) {
                        return credits.listTransfersWithoutPayee(
                                shard, () -> decodeState(archive, shard).getMachine());
                    }
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static int computeDecoderCount() {
        return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WRITER, 1, MAX_THREAD_COUNT);
    }

    /** Returns the completed transfers whose payees were created or reopened after the cut. The cut is inconsistent if there is one. */
    public List<TransferId> getTransfersWithoutPayee() {
        return transfersWithoutPayee;
    }

    /** A cut that was read without a key proves that its archive is not encrypted, and a full backup does not. */
    private boolean lacksArchiveKey() {
        return options.keyFile() == null && options.isFullBackup();
    }

    private void checkKeyFile(ShardArchive archive) throws IOException {
        ArchiveBounds bounds = archive.getHistory().catalog().bounds();
        if (lacksArchiveKey() && bounds.firstPage() < bounds.releasedPage()) {
            throw new IOException("the backup refers to archived history; name the source cluster's %s with --key-file"
                    .formatted(ArchiveConfig.DEFAULT_KEY_FILE_NAME));
        }
    }

    private List<ArchiveCatalog> computeCatalogs(long restoreMillis) throws IOException {
        int groupCount = sharding.getGroupCount();
        long pinExpiryMillis = options.rehearsal() ? restoreMillis + REHEARSAL_PIN_DURATION.toMillis() : Long.MAX_VALUE;
        try (ObjectStoreCache stores = new ObjectStoreCache(options.keyFile())) {
            if (options.archiveUrl() != null) {
                // Rejects a malformed URL even if the backup needs no object.
                stores.getStore(options.archiveUrl());
            }
            List<RestoredCatalog> shards = IntStream.range(0, groupCount)
                    .mapToObj(shard -> new RestoredCatalog(
                            stores::getStore,
                            retention.archiveUrl(),
                            manifest.clusterId(),
                            shard,
                            options.allowsDeletedKeys(),
                            warnings::add))
                    .toList();
            List<ArchiveCatalog> verified = BlockingTasks.runInParallel(groupCount, MAX_THREAD_COUNT, shard -> {
                try (ShardArchive archive = openArchive(shard)) {
                    ArchiveCatalog stored = archive.getHistory().catalog();
                    // The backup has the pages of the unreleased segments, whose objects a new key cannot read.
                    ArchiveCatalog catalog = lacksArchiveKey() ? stored.discardUnreleasedSegments() : stored;
                    return shards.get(shard)
                            .computeCatalog(
                                    catalog,
                                    options.isFullBackup()
                                            ? catalog
                                            : options.baseCatalogs().get(shard),
                                    retention.getClaimCutoffMillis(restoreMillis),
                                    PaymentProtocol.RECORD_TIME_READER);
                }
            });
            return BlockingTasks.runInParallel(
                    groupCount,
                    MAX_THREAD_COUNT,
                    shard -> shards.get(shard).pinObjects(verified.get(shard), pinExpiryMillis));
        } catch (IOException error) {
            if (options.archiveUrl() == null && error.getCause() instanceof ArchiveException) {
                throw new IOException(
                        "%s; the backup has archive_url=%s, and if its objects have moved, name the present archive with --archive"
                                .formatted(error.getMessage(), retention.archiveUrl()),
                        error);
            }
            throw error;
        }
    }

    public List<String> getWarnings() {
        return List.copyOf(warnings);
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    public Retention getRetention() {
        return retention;
    }

    /** Returns the number that all epochs of the new cluster exceed. */
    public long getEpoch() {
        return epoch;
    }

    @Override
    public long getKeyHashSeed() {
        return HexFormat.fromHexDigitsToLong(manifest.keyHashSeed());
    }

    @Override
    public RestorePoint getRestorePoint() {
        return new RestorePoint(manifest.clusterId(), List.copyOf(historyEndOffsets.subList(0, sharding.shardCount())));
    }

    @Override
    public CarriedSettings getCarriedSettings() {
        ObjectNode values = manifest.getCarriedSettings().values().deepCopy();
        values.remove(ArchiveConfig.READ_ONLY_URL);
        values.remove(ArchiveConfig.KEY_FILE);
        if (options.rehearsal()) {
            values.put("approval_hosts", "loopback");
            if (retention.archiveUrl() != null) {
                values.put(ArchiveConfig.READ_ONLY_URL, retention.archiveUrl());
            }
        }
        return new CarriedSettings(values);
    }

    @Override
    public String readArchiveKeys() throws IOException {
        if (options.keyFile() != null) {
            return Files.readString(options.keyFile());
        }
        // An archive that was read without a key is not encrypted, and the new cluster keeps reading its history.
        return KeyRing.generateKeyLine() + (options.isFullBackup() ? "" : KeyRing.NO_ENCRYPTION + "\n");
    }

    @Override
    public void writeReplicas(ClusterIdentity cluster, int node, StorageFileSystem fileSystem) throws IOException {
        Topology topology = cluster.createInitialTopology();
        BlockingTasks.runInParallel(sharding.getGroupCount(), computeDecoderCount(), shard -> {
            if (topology.getNode(shard, NodeIds.getSite(node)) == node) {
                writeReplica(cluster.id(), shard, fileSystem);
            }
            return shard;
        });
    }

    private void writeReplica(String clusterId, int shard, StorageFileSystem fileSystem) throws IOException {
        try (ShardArchive archive = openArchive(shard)) {
            RestoredState state = decodeState(archive, shard);
            state.getMachine().discardProperties(settingsVersion);
            state.replaceRetention(retention);
            LogPosition cut = archive.getPosition();
            archive.writeReplica(
                    fileSystem,
                    clusterId,
                    new LogPosition(cut.index(), epoch, cut.timeMillis()),
                    state.takeSnapshot(),
                    catalogs.get(shard));
        }
    }

    /** Either time of a backup can be ahead: that of the host that took it, or the log time, for weeks after clocks were ahead. */
    private void checkClock(Instant now, LogPosition cut) throws IOException {
        Instant backupTime = Instant.ofEpochMilli(
                Math.min(cut.timeMillis(), Instant.parse(manifest.startedAt()).toEpochMilli()));
        if (now.plus(MAX_CLOCK_ERROR).isBefore(backupTime)) {
            throw new IOException(
                    "this host's time=%s is behind the backup, which has time=%s; correct the clock, or use --trust-clock if it is correct"
                            .formatted(now, backupTime));
        }
    }

    private ShardArchive openArchive(int shard) throws IOException {
        return ShardArchive.open(backupDirectory, manifest.clusterId(), shard);
    }

    private RestoredState decodeState(ShardArchive archive, int shard) {
        return archive.restoreState(
                (_, chunks) -> new RestoredState(new SagaConfig(shard, sharding, getKeyHashSeed()), chunks));
    }
}
