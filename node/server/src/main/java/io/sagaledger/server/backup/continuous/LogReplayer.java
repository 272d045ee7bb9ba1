package io.sagaledger.server.backup.continuous;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.ledger.table.PageCopier;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.model.Retention;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StorageListener;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.backup.OmittedHistory;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.Witness;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds one shard at a cut. It runs a node's own replica and storage code on the calling thread, in a temporary directory, and exports
 * the cut as a replica does for the {@code backup} command.
 */
final class LogReplayer implements StorageListener {
    private static final Logger LOG = LoggerFactory.getLogger(LogReplayer.class);
    private static final int NODE = 0;
    private static final long INDEX_CACHE_BYTES = 32 << 20;

    private final BackupObjects objects;
    private final LogChain chain;
    private final Path backupDirectory;
    private final int shard;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private @Nullable Throwable storageError;

    LogReplayer(BackupObjects objects, LogChain chain, Path backupDirectory) {
        this.objects = objects;
        this.chain = chain;
        this.backupDirectory = backupDirectory;
        shard = objects.shard();
    }

    /** Replaces the downloaded base in the backup directory by the shard's files at {@code cutNumber}, and returns the catalog of the base. */
    ArchiveCatalog replayToCut(BackupManifest manifest, long cutNumber) throws IOException {
        var omittedHistory = new OmittedHistory(backupDirectory, objects.clusterId(), shard);
        omittedHistory.prepareReplay();
        replaceFiles(manifest, cutNumber);
        omittedHistory.completeReplay();
        return omittedHistory.getBaseCatalog();
    }

    private void replaceFiles(BackupManifest manifest, long cutNumber) throws IOException {
        Path dataDirectory = backupDirectory.resolve("replay-" + shard);
        long keyHashSeed = HexFormat.fromHexDigitsToLong(manifest.keyHashSeed());
        try (NodeStorage storage = openStorage(new LocalFileSystem(dataDirectory), keyHashSeed)) {
            ShardHost host = new ShardHost(
                    new HostConfig(
                            NODE,
                            0,
                            new SecureRandom().nextLong(),
                            keyHashSeed,
                            HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS,
                            HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES,
                            HostConfig.DEFAULT_MAX_IN_FLIGHT_COUNT,
                            HostConfig.DEFAULT_MIN_WRITE_WINDOW,
                            FeatureLevelConfig.DEFAULT),
                    Topology.createUniform(manifest.shardCount(), 1, 1),
                    new PaymentProtocol(
                            Retention.createDefault(
                                    manifest.getCarriedSettings().getRetentionHours()),
                            ScratchSpace.HEAP,
                            PageCopier.UNLIMITED),
                    new ReplayEnvironment());
            host.addReplica(shard, storage.openShard(shard, tasks::add, () -> new int[] {NODE}));
            BackupSource source = Objects.requireNonNull(host.findBackupSource(shard));
            source.addRegistration(cutNumber, () -> {}, refusal -> {
                throw new IllegalStateException(refusal.detail());
            });
            applyLog(host, () -> source.getCutNumber() >= cutNumber);
            ShardExport export = source.findExport();
            if (export == null) {
                throw new IOException("cannot write the state of shard=%d to %s".formatted(shard, dataDirectory));
            }
            writeFiles(export);
        } finally {
            PathUtils.deleteDirectory(dataDirectory);
        }
    }

    private NodeStorage openStorage(LocalFileSystem fileSystem, long keyHashSeed) throws IOException {
        String clusterId = objects.clusterId();
        NodeStorage.formatDirectory(clusterId, NODE, fileSystem, Witness.NONE);
        try (ShardArchive base = ShardArchive.open(backupDirectory, clusterId, shard)) {
            base.writeReplica(
                    fileSystem,
                    clusterId,
                    base.getPosition(),
                    base.getSnapshot(),
                    base.getHistory().catalog());
        }
        return NodeStorage.open(
                new StorageConfig(
                        clusterId,
                        NODE,
                        0,
                        StorageSizes.createDefault(StorageSizes.DEFAULT.recentKeyCount(), INDEX_CACHE_BYTES),
                        PaymentProtocol.createKeyHashPredictor(keyHashSeed),
                        PaymentProtocol.RECORD_TIME_READER),
                new StoragePorts(
                        fileSystem,
                        Witness.NONE,
                        Witness.NONE,
                        tasks::add,
                        tasks::add,
                        tasks::add,
                        () -> 0,
                        (_, _) -> {},
                        this));
    }

    private void applyLog(ShardHost host, BooleanSupplier hasReachedCut) throws IOException {
        try (LogPrefetcher logs =
                new LogPrefetcher(objects, chain.logs(), chain.base().index())) {
            while (logs.hasNext()) {
                for (LogEntry entry : logs.takeNext().entries()) {
                    if (entry.index() > host.getAppliedIndex(shard)) {
                        host.onCommitted(shard, entry);
                        runStorageTasks();
                        if (hasReachedCut.getAsBoolean()) {
                            return;
                        }
                    }
                }
            }
        }
        throw new IOException("the archived log of shard=%d ends at index=%d, before the cut that its names claim"
                .formatted(shard, host.getAppliedIndex(shard)));
    }

    private void writeFiles(ShardExport export) throws IOException {
        for (ShardExport.Part part : ShardExport.Part.values()) {
            Path file = backupDirectory.resolve(ShardArchive.getFileName(shard, part));
            try (OutputStream output = Files.newOutputStream(file)) {
                for (long index = 0; index * ShardExport.BLOCK_BYTES < export.getSizeBytes(part); index++) {
                    List<byte[]> blocks = new ArrayList<>();
                    export.readBlock(part, index, blocks::add, () -> {});
                    runStorageTasks();
                    if (blocks.isEmpty()) {
                        throw new IOException("cannot read block=%d for %s from the local disk".formatted(index, file));
                    }
                    output.write(blocks.getFirst());
                }
            }
        }
    }

    private void runStorageTasks() throws IOException {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        if (storageError != null) {
            throw new IOException(
                    "cannot replay shard=%d in %s: %s".formatted(shard, backupDirectory, storageError), storageError);
        }
    }

    @Override
    public void onWalSynced(long position) {}

    @Override
    public void onFatalError(Throwable error) {
        storageError = error;
    }

    @Override
    public void onWarning(String message) {
        LOG.warn(message);
    }
}
