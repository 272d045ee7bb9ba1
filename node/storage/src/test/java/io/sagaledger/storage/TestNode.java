package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.archive.ArchiveLimits;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.file.Witness;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One node of a {@link TestCluster}, with an in-memory witness, that records what storage reports. */
final class TestNode implements Witness, StorageListener {
    static final int SHARD = 3;
    static final String SHARD_PATH = "shard-3/";

    final int id;
    final TestCluster cluster;
    final List<byte[]> replayedRecords = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    MemoryDisk disk = new MemoryDisk();
    UnaryOperator<StorageFileSystem> fileSystemDecorator = UnaryOperator.identity();
    StorageSizes sizes = StorageSizes.SMALL;
    NodeStorage storage;
    ShardStore store;
    DiskState diskState;
    long syncedPosition;
    Throwable fatalError;
    Witness diskWitness = Witness.NONE;

    ArchivePorts.StoreProvider archiveStores = ArchivePorts.NONE.stores();

    /** Whether tasks that use the archive never end. */
    boolean archiveHangs;

    Duration archiveLatency = Duration.ZERO;

    ArchiveLimits archiveLimits = ArchiveLimits.MAX;
    long deletionDelayMillis;

    private Mark mark;

    TestNode(TestCluster cluster, int id) {
        this.cluster = cluster;
        this.id = id;
    }

    /** Ends the process, if any, and starts another on the same page cache and witness. */
    void restartProcess() throws IOException {
        if (storage != null) {
            storage.close();
        }
        fatalError = null;
        replayedRecords.clear();
        var config = new StorageConfig(
                TestCluster.CLUSTER_ID,
                id,
                cluster.random.nextLong(),
                sizes,
                row -> 31 * row[0],
                cluster::readTimeMillis);
        storage = NodeStorage.open(config, createPorts());
        diskState = storage.replayWal((_, record) -> replayedRecords.add(record));
        openShard();
    }

    /** Ends an injected failure, and restarts after a process crash or a power failure that the witness survives. */
    void recoverFromCrash() throws IOException {
        disk.failAfter(Long.MAX_VALUE);
        if (cluster.random.nextInt(4) > 0) {
            disk.losePower(cluster.random);
        }
        restartProcess();
    }

    void rebootHost() throws IOException {
        mark = null;
        disk.losePower(cluster.random);
        restartProcess();
    }

    void openShard() throws IOException {
        store = storage.openShard(
                SHARD,
                cluster::scheduleTask,
                () -> IntStream.range(0, cluster.nodes.size()).toArray());
    }

    StoragePorts createPorts() {
        Executor executor = cluster::scheduleTask;
        Executor archiveExecutor = task -> {
            if (!archiveHangs) {
                cluster.scheduleTask(archiveLatency, task);
            }
        };
        return new StoragePorts(
                fileSystemDecorator.apply(disk),
                this,
                diskWitness,
                executor,
                executor,
                executor,
                () -> cluster.nowNanos,
                (destination, frame) -> cluster.sendFrame(id, destination, frame),
                this,
                new ArchivePorts(
                        new ArchivePorts.StoreProvider() {
                            @Override
                            public ObjectStore getStore(String url) throws IOException {
                                return archiveStores.getStore(url);
                            }

                            @Override
                            public ObjectStore getUnmonitoredStore(String url) throws IOException {
                                return archiveStores.getUnmonitoredStore(url);
                            }

                            @Override
                            public ArchiveAccess getAccess(String url, int[] members) {
                                return archiveStores.getAccess(url, members);
                            }
                        },
                        archiveExecutor,
                        archiveExecutor,
                        Runnable::run,
                        archiveLimits,
                        deletionDelayMillis,
                        null));
    }

    /** Returns false if the node stopped before {@code condition} held. */
    boolean waitUntil(BooleanSupplier condition) {
        cluster.runUntil(() -> condition.getAsBoolean() || fatalError != null);
        return condition.getAsBoolean();
    }

    @Override
    public Mark readMark() {
        return mark;
    }

    @Override
    public void writeMark(Mark newMark) {
        mark = newMark;
    }

    @Override
    public void onWalSynced(long position) {
        assertThat(mark.position()).as("witnessed position").isEqualTo(position);
        syncedPosition = position;
    }

    @Override
    public void onFatalError(Throwable error) {
        assertThat(error).isInstanceOf(IOException.class);
        fatalError = error;
    }

    @Override
    public void onWarning(String message) {
        warnings.add(message);
    }
}
