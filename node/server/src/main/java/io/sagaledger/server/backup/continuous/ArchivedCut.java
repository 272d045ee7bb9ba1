package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.runtime.RestoredState;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.backup.BlockingTasks;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The last consistent cut of a cluster, up to a given time, for which an archive has every shard's base and log. */
public final class ArchivedCut {
    private static final int REQUEST_THREAD_COUNT = 16;

    /** A replay holds a shard's tables, which take a multiple of its checkpoint, and its recent keys. */
    private static final long HEAP_BYTES_PER_CHECKPOINT_BYTE = 12;

    private static final long MIN_HEAP_BYTES_PER_REPLAY = 192L << 20;

    private final List<ShardCatalog> catalogs;
    private final List<LogChain> chains;
    private final long cutNumber;

    private ArchivedCut(List<ShardCatalog> catalogs, List<LogChain> chains, long cutNumber) {
        this.catalogs = catalogs;
        this.chains = chains;
        this.cutNumber = cutNumber;
    }

    /**
     * Finds the cut, or throws an error that says why there is none.
     *
     * @param clusterId may be null if only one cluster has a backup
     * @param time null for the newest cut
     */
    public static ArchivedCut findCut(ObjectStore store, @Nullable String clusterId, @Nullable Instant time)
            throws IOException {
        long endMillis = time == null ? Long.MAX_VALUE : time.toEpochMilli();
        Map<String, String> baseKeys = BackupObjects.findBaseKeysByCluster(store);
        if (baseKeys.isEmpty() || (clusterId != null && !baseKeys.containsKey(clusterId))) {
            throw new IOException("the archive has no backup in %s%s"
                    .formatted(
                            store.formatUrl("backup"),
                            baseKeys.isEmpty()
                                    ? ""
                                    : " for cluster %s, only for %s".formatted(clusterId, baseKeys.keySet())));
        }
        if (clusterId != null) {
            baseKeys.keySet().retainAll(List.of(clusterId));
        }
        Map.Entry<String, String> cluster = selectCluster(baseKeys, endMillis);
        var sharding = new Sharding(readShardCount(new BackupObjects(store, cluster.getKey(), 0), cluster.getValue()));
        List<ShardCatalog> catalogs = BlockingTasks.runInParallel(
                sharding.getGroupCount(),
                REQUEST_THREAD_COUNT,
                shard -> new ShardCatalog(new BackupObjects(store, cluster.getKey(), shard), endMillis));
        return findClusterCut(catalogs, endMillis, describeCluster(cluster));
    }

    /** Any manifest will do, so one that is damaged or has just expired prevents no restore. */
    private static int readShardCount(BackupObjects firstShard, String baseKey) throws IOException {
        try {
            return BackupObjects.readManifest(firstShard.store(), baseKey).shardCount();
        } catch (IOException error) {
            List<BaseName> bases = firstShard.listBases();
            if (bases.isEmpty()) {
                throw error;
            }
            return BackupObjects.readManifest(firstShard.store(), firstShard.getBaseKey(bases.getLast()))
                    .shardCount();
        }
    }

    /** Never guesses between two clusters: the newer one may be a rehearsal, or have had writes before its oldest remaining base. It reads no object, because their keys can differ. */
    private static Map.Entry<String, String> selectCluster(Map<String, String> baseKeysByCluster, long endMillis)
            throws IOException {
        Map.Entry<String, String> cluster =
                baseKeysByCluster.entrySet().iterator().next();
        if (baseKeysByCluster.size() == 1 && parseBaseMillis(cluster.getValue()) <= endMillis) {
            return cluster;
        }
        String descriptions = baseKeysByCluster.entrySet().stream()
                .map(ArchivedCut::describeCluster)
                .collect(Collectors.joining("; "));
        throw new IOException(
                baseKeysByCluster.size() == 1
                        ? "the archive has no backup before %s: %s"
                                .formatted(Instant.ofEpochMilli(endMillis), descriptions)
                        : "the archive has backups of several clusters, so select one with --source-cluster: "
                                + descriptions);
    }

    private static long parseBaseMillis(String baseKey) {
        return BaseName.parseKey(baseKey).orElseThrow().timeMillis();
    }

    private static String describeCluster(Map.Entry<String, String> idAndBaseKey) {
        return "cluster %s has a backup from %s on"
                .formatted(idAndBaseKey.getKey(), Instant.ofEpochMilli(parseBaseMillis(idAndBaseKey.getValue())));
    }

    private static ArchivedCut findClusterCut(List<ShardCatalog> catalogs, long endMillis, String description)
            throws IOException {
        List<Long> timelines = catalogs.stream()
                .flatMap(catalog -> catalog.getBases().stream())
                .filter(base -> base.timeMillis() <= endMillis)
                .map(BaseName::timeline)
                .distinct()
                .sorted(Comparator.reverseOrder())
                .toList();
        for (long timeline : timelines) {
            ArchivedCut cut = findTimelineCut(catalogs, timeline);
            if (cut != null) {
                return cut;
            }
        }
        throw new IOException(
                "the archive has no cut that is complete for all shards%s; a cut must follow a base of every shard; %s"
                        .formatted(
                                endMillis == Long.MAX_VALUE ? " yet" : " before " + Instant.ofEpochMilli(endMillis),
                                description));
    }

    /** Lowers the cut number until every shard can restore it. */
    private static @Nullable ArchivedCut findTimelineCut(List<ShardCatalog> catalogs, long timeline)
            throws IOException {
        long cutNumber = Long.MAX_VALUE;
        while (true) {
            long maxCutNumber = cutNumber;
            List<ShardCatalog.Coverage> coverages = BlockingTasks.runInParallel(
                            catalogs.size(),
                            REQUEST_THREAD_COUNT,
                            shard -> Optional.ofNullable(catalogs.get(shard).findCoverage(timeline, maxCutNumber)))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
            if (coverages.size() < catalogs.size()) {
                return null;
            }
            cutNumber = coverages.stream()
                    .mapToLong(ShardCatalog.Coverage::maxCutNumber)
                    .min()
                    .orElseThrow();
            if (cutNumber == maxCutNumber) {
                return new ArchivedCut(
                        catalogs,
                        coverages.stream().map(ShardCatalog.Coverage::chain).toList(),
                        cutNumber);
            }
        }
    }

    BaseName getBase(int shard) {
        return chains.get(shard).base();
    }

    long getCutNumber() {
        return cutNumber;
    }

    public String getClusterId() {
        return catalogs.getFirst().getObjects().clusterId();
    }

    /** Returns the time at which the first shard reached the cut, which has every write acknowledged before then. */
    public Instant readTime() throws IOException {
        return Instant.ofEpochMilli(Collections.min(BlockingTasks.runInParallel(
                catalogs.size(),
                REQUEST_THREAD_COUNT,
                shard -> catalogs.get(shard).findCutTimeMillis(chains.get(shard), cutNumber))));
    }

    public int getShardCount() {
        return catalogs.size() - 1;
    }

    /**
     * Replays the logs up to the cut, and fills the empty {@code directory} with what the {@code backup} command would have written there.
     *
     * @param onProgress receives the number of finished shards, on any thread
     * @return the catalog of each shard's base, which is the one that {@link #checkObjectsExist} checks
     */
    public List<ArchiveCatalog> writeBackup(Path directory, IntConsumer onProgress) throws IOException {
        List<ShardCatalog.DownloadedBase> bases = downloadBases(directory);
        List<BackupManifest> manifests =
                bases.stream().map(ShardCatalog.DownloadedBase::manifest).toList();
        Map<String, BackupManifest.FileSummary> files = new ConcurrentSkipListMap<>();
        AtomicInteger finishedCount = new AtomicInteger();
        List<ArchiveCatalog> baseCatalogs =
                BlockingTasks.runInParallel(catalogs.size(), computeThreadCount(manifests), shard -> {
                    ArchiveCatalog baseCatalog = new LogReplayer(
                                    catalogs.get(shard).getObjects(),
                                    bases.get(shard).chain(),
                                    directory)
                            .replayToCut(manifests.get(shard), cutNumber);
                    for (ShardExport.Part part : ShardExport.Part.values()) {
                        String name = ShardArchive.getFileName(shard, part);
                        files.put(name, BackupManifest.FileSummary.computeFor(directory.resolve(name)));
                    }
                    onProgress.accept(finishedCount.incrementAndGet());
                    return baseCatalog;
                });
        manifests.getLast().withContent(readTime(), files).writeTo(directory);
        return baseCatalogs;
    }

    /**
     * Throws an error that names a part of a base or a segment of history that a restore needs and {@code stores} lack. It
     * reads one page of each segment, and verifies no other content.
     *
     * @param url that of the archive that has this cut
     */
    public void checkObjectsExist(ArchivePorts.StoreProvider stores, String url) throws IOException {
        List<ArchiveCatalog> histories = BlockingTasks.runInParallel(catalogs.size(), REQUEST_THREAD_COUNT, shard -> {
            ShardCatalog catalog = catalogs.get(shard);
            return catalog.readUsableBase(
                    chains.get(shard), cutNumber, chain -> BaseObjects.readCatalog(catalog.getObjects(), chain.base()));
        });
        if (histories.stream()
                .allMatch(history ->
                        history.bounds().firstIndexedPage() == history.bounds().releasedPage())) {
            return;
        }
        long keyCutoffMillis = readRetention().getClaimCutoffMillis(readTime().toEpochMilli());
        BlockingTasks.runInParallel(catalogs.size(), REQUEST_THREAD_COUNT, shard -> {
            catalogs.get(shard)
                    .getObjects()
                    .createRestoredCatalog(stores, url)
                    .checkObjectsReadable(histories.get(shard), keyCutoffMillis);
            return shard;
        });
    }

    /** Throws an error that names a log object that a restore needs and cannot read. A listing does not show which key an object has. */
    public void verifyLogs() throws IOException {
        BlockingTasks.runInParallel(catalogs.size(), REQUEST_THREAD_COUNT, shard -> {
            catalogs.get(shard).verifyLog(chains.get(shard), cutNumber);
            return shard;
        });
    }

    /** Replays the control shard in a temporary directory. */
    private Retention readRetention() throws IOException {
        var sharding = new Sharding(getShardCount());
        int shard = sharding.getControlShard();
        Path directory = Files.createTempDirectory("sagaledger-replay-");
        try {
            ShardCatalog.DownloadedBase base =
                    catalogs.get(shard).downloadBase(chains.get(shard), cutNumber, directory);
            new LogReplayer(catalogs.get(shard).getObjects(), base.chain(), directory)
                    .replayToCut(base.manifest(), cutNumber);
            var config = new SagaConfig(
                    shard,
                    sharding,
                    HexFormat.fromHexDigitsToLong(base.manifest().keyHashSeed()));
            try (ShardArchive files = ShardArchive.open(directory, getClusterId(), shard)) {
                Settings settings = files.restoreState((_, chunks) -> new RestoredState(config, chunks))
                        .getMachine()
                        .getSettings();
                return Objects.requireNonNullElse(settings.retention(), Retention.DEFAULT);
            }
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    List<ShardCatalog.DownloadedBase> downloadBases(Path directory) throws IOException {
        return BlockingTasks.runInParallel(
                catalogs.size(),
                REQUEST_THREAD_COUNT,
                shard -> catalogs.get(shard).downloadBase(chains.get(shard), cutNumber, directory));
    }

    private static int computeThreadCount(List<BackupManifest> manifests) {
        long checkpointBytes = manifests.stream()
                .mapToLong(BaseObjects::countCheckpointBytes)
                .max()
                .orElseThrow();
        Runtime runtime = Runtime.getRuntime();
        return Math.clamp(
                runtime.maxMemory() / (MIN_HEAP_BYTES_PER_REPLAY + HEAP_BYTES_PER_CHECKPOINT_BYTE * checkpointBytes),
                1,
                runtime.availableProcessors());
    }
}
