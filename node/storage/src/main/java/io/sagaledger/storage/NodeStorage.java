package io.sagaledger.storage;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.AbandonedTail;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.FencedReplica;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.RemovedReplica;
import io.sagaledger.consensus.WalWriter;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.archive.ArchiveMetrics;
import io.sagaledger.storage.archive.NodeArchive;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.file.Witness;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.index.SummaryBudget;
import io.sagaledger.storage.snapshotcopy.SnapshotCopyService;
import io.sagaledger.storage.task.ReadTracker;
import io.sagaledger.storage.task.ShardContext;
import io.sagaledger.storage.task.TaskQueues;
import io.sagaledger.storage.task.TaskScope;
import io.sagaledger.storage.wal.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The data directory of one node. Thread-safe, except that the WAL writer belongs to one thread. */
public final class NodeStorage implements Closeable {
    /** Receives replayed WAL records. */
    @FunctionalInterface
    public interface RecordConsumer {
        void acceptRecord(long position, byte[] record);
    }

    /** The {@code directory} of {@link #removeShard}. See {@link RemovedReplica} for {@code knownTerm}. */
    public record RemovedShard(String directory, int shard, long knownTerm) {}

    private static final String SHARD_PREFIX = "shard-";
    static final String SET_ASIDE_PREFIX = "set-aside-";
    private static final String SET_ASIDE_LOG_FILE = "log";
    static final Pattern SHARD_DIRECTORY = Pattern.compile(SHARD_PREFIX + "[0-9]{1,9}");
    private static final String REMOVED_PREFIX = "removed-";
    private static final Pattern REMOVED_DIRECTORY =
            Pattern.compile(REMOVED_PREFIX + SHARD_PREFIX + "([0-9]{1,9})-([0-9]{1,18})-[0-9]+");
    private static final String TAIL_PREFIX = "abandoned-tail-";
    private static final Pattern TAIL_FILE = Pattern.compile(TAIL_PREFIX + SHARD_PREFIX + "[0-9-]+");
    private static final Set<String> ENTRIES_OF_EMPTY_DIRECTORY =
            Set.of(LocalFileSystem.LOCK_FILE, LocalFileSystem.LOST_AND_FOUND);
    private static final long STORE_TIMER_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final StorageConfig config;
    private final StoragePorts ports;
    private final Closeable lock;
    private final TaskScope scope;
    private final TaskQueues queues;
    private final WriteAheadLog wal;
    private final NodeArchive archive;
    private final SnapshotCopyService snapshotCopies;
    private final SummaryBudget summaryBudget;
    private final DescriptorCache descriptors;
    private final StorageCounters counters = new StorageCounters();
    private final Map<Integer, FileShardStore> stores = new ConcurrentSkipListMap<>();
    private final AtomicLong lastCheckpointId;
    private volatile long storeTimerNanos;
    private volatile boolean readsStalled;

    private NodeStorage(StorageConfig config, StoragePorts ports, Closeable lock) throws IOException {
        this.config = config;
        this.ports = ports;
        this.lock = lock;
        scope = TaskScope.createRoot(ports.listener()::onFatalError);
        queues = TaskQueues.create(
                ports.writeExecutor(), ports.readExecutor(), ports.archive().readExecutor());
        archive = new NodeArchive(config.clusterId(), config.node(), ports.archive(), ports.monotonicNanos());
        summaryBudget = new SummaryBudget(config.sizes().indexCacheBytes());
        descriptors = new DescriptorCache(config.sizes().cachedDescriptorCount());
        wal = new WriteAheadLog(config, ports, scope, counters);
        snapshotCopies = new SnapshotCopyService(
                config,
                ports,
                scope,
                queues,
                shard -> Optional.ofNullable(stores.get(shard)).map(FileShardStore::getSource));
        lastCheckpointId = new AtomicLong(new SplittableRandom(config.bootNonce()).nextLong());
        storeTimerNanos = ports.monotonicNanos().getAsLong();
    }

    /** Makes an empty directory a member of a new cluster. */
    public static void formatDirectory(String clusterId, int node, StorageFileSystem fileSystem, Witness witness)
            throws IOException {
        Closeable lock = fileSystem.lockRoot();
        try (lock) {
            List<String> entries = fileSystem.listDirectory("");
            if (!ENTRIES_OF_EMPTY_DIRECTORY.containsAll(entries)) {
                throw new IOException("data directory %s is not empty: it contains %s".formatted(fileSystem, entries));
            }
            IdentityFile.writeIdentity(fileSystem, clusterId, node);
            WriteAheadLog.createEmptyLog(clusterId, node, fileSystem, witness);
        }
    }

    /** Locks and opens the directory. Throws if it belongs to another cluster or node, or has a newer format. */
    public static NodeStorage open(StorageConfig config, StoragePorts ports) throws IOException {
        Closeable lock = ports.fileSystem().lockRoot();
        try {
            IdentityFile.claimDirectory(ports.fileSystem(), config.clusterId(), config.node());
            return new NodeStorage(config, ports, lock);
        } catch (IOException | RuntimeException error) {
            lock.close();
            throw error;
        }
    }

    /** Returns the directory of a replica, relative to the data directory. */
    public static String getShardPath(int shard) {
        return SHARD_PREFIX + shard;
    }

    /** Returns the WAL, which accepts records after {@link #replayWal}. */
    public WalWriter getWal() {
        return wal;
    }

    /** Syncs and replays the WAL on the calling thread. Call it once. */
    public DiskState replayWal(RecordConsumer consumer) throws IOException {
        return wal.replayRecords((record, position) -> consumer.acceptRecord(position, record));
    }

    /** Returns the shards that have files in the directory. */
    public List<Integer> listShards() throws IOException {
        return ports.fileSystem().listDirectory("").stream()
                .filter(SHARD_DIRECTORY.asMatchPredicate())
                .map(name -> Integer.valueOf(name.substring(SHARD_PREFIX.length())))
                .sorted()
                .toList();
    }

    /**
     * Opens or creates a replica's files and verifies its checkpoint. Blocks; shards may be opened in parallel.
     *
     * @param worker runs the store's callbacks on the replica's thread
     * @param members returns, on any thread, the nodes that host the shard, from which damaged history is repaired
     */
    public ShardStore openShard(int shard, Executor worker, Supplier<int[]> members) throws IOException {
        if (stores.containsKey(shard)) {
            throw new IllegalStateException("shard=%d is already open".formatted(shard));
        }
        Directory directory = Directory.open(ports.fileSystem(), getShardPath(shard), config.clusterId());
        ShardContext context = new ShardContext(
                shard,
                directory,
                descriptors,
                config.sizes(),
                config.keyHashPredictor(),
                config.timeReader(),
                scope.createChild(),
                queues,
                worker,
                new ReadTracker(),
                ports.listener()::onWarning);
        try {
            CheckpointFiles checkpoints = new CheckpointFiles(context, lastCheckpointId::incrementAndGet);
            FileShardStore store = new FileShardStore(
                    context,
                    checkpoints,
                    snapshotCopies.createPeers(context, members),
                    summaryBudget,
                    counters,
                    archive,
                    members);
            store.startBackgroundWork();
            stores.put(shard, store);
            return store;
        } catch (IOException | RuntimeException error) {
            directory.close();
            throw error;
        }
    }

    /** Returns the position of an open shard's latest checkpoint, or the initial position if there is none. */
    public LogPosition getCheckpointPosition(int shard) {
        FileShardStore store = stores.get(shard);
        if (store == null) {
            throw new IllegalStateException("shard=%d is not open".formatted(shard));
        }
        return store.getCheckpointMetadata().position();
    }

    /** Closes the shard's store, drops its pending callbacks and deletes its files. It may be opened again at once. */
    public void deleteShard(int shard) throws IOException {
        closeShard(shard);
        if (listShards().contains(shard)) {
            deleteDirectory(ports.fileSystem(), getShardPath(shard));
        }
    }

    static void deleteDirectory(StorageFileSystem fileSystem, String path) throws IOException {
        // Without the checkpoint, the next start discards whatever files a crash leaves behind.
        fileSystem.deleteIfExists(path + "/" + CheckpointFiles.FILE_NAME);
        fileSystem.syncDirectory(path);
        for (String name : fileSystem.listDirectory(path)) {
            fileSystem.deleteIfExists(path + "/" + name);
        }
        fileSystem.deleteIfExists(path);
        fileSystem.syncDirectory("");
    }

    /** Like {@link #deleteShard}, but keeps the files and the log of {@code replica} in a directory, whose name it returns. */
    public String setShardAside(FencedReplica replica) throws IOException {
        return renameShard(replica.group(), replica.encodeLog(), SET_ASIDE_PREFIX, replica.generation());
    }

    /** Like {@link #setShardAside}, but the directory awaits {@link #deleteRemovedShard} or {@link #setRemovedShardAside}. */
    public RemovedShard removeShard(RemovedReplica replica) throws IOException {
        return new RemovedShard(
                renameShard(replica.group(), replica.encodeLog(), REMOVED_PREFIX, replica.knownTerm()),
                replica.group(),
                replica.knownTerm());
    }

    public List<RemovedShard> listRemovedShards() throws IOException {
        return ports.fileSystem().listDirectory("").stream()
                .map(REMOVED_DIRECTORY::matcher)
                .filter(Matcher::matches)
                .map(name ->
                        new RemovedShard(name.group(), Integer.parseInt(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    public void deleteRemovedShard(RemovedShard removed) throws IOException {
        deleteDirectory(ports.fileSystem(), removed.directory());
    }

    /** Returns the new name of the directory. */
    public String setRemovedShardAside(RemovedShard removed, long epoch) throws IOException {
        return renameDirectory(removed.directory(), SET_ASIDE_PREFIX, removed.shard(), epoch);
    }

    private String renameShard(int shard, ByteWriter log, String prefix, long term) throws IOException {
        closeShard(shard);
        String path = getShardPath(shard);
        new ChecksummedFile(ports.fileSystem(), path + "/" + SET_ASIDE_LOG_FILE).replaceContent(log);
        ports.fileSystem().syncDirectory(path);
        return renameDirectory(path, prefix, shard, term);
    }

    private String renameDirectory(String path, String prefix, int shard, long term) throws IOException {
        return renameDirectory(ports.fileSystem(), path, prefix + getShardPath(shard) + "-" + term + "-");
    }

    /** Returns the new name, which is {@code namePrefix} and the first unused number. */
    static String renameDirectory(StorageFileSystem fileSystem, String path, String namePrefix) throws IOException {
        List<String> usedNames = fileSystem.listDirectory("");
        int copyNumber = 1;
        while (usedNames.contains(namePrefix + copyNumber)) {
            copyNumber++;
        }
        fileSystem.renameFile(path, namePrefix + copyNumber);
        fileSystem.syncDirectory("");
        return namePrefix + copyNumber;
    }

    /** Returns the directories of {@link #setShardAside} that the operator has not removed. */
    public List<String> listSetAsideDirectories() throws IOException {
        return ports.fileSystem().listDirectory("").stream()
                .filter(name -> name.startsWith(SET_ASIDE_PREFIX))
                .toList();
    }

    /** Durably writes {@code tail} to a file, whose name it returns. A repetition after a crash replaces that file. */
    public String saveAbandonedTail(AbandonedTail tail) throws IOException {
        String name = TAIL_PREFIX + getShardPath(tail.group()) + "-" + tail.generation() + "-"
                + tail.entries().getLast().index();
        new ChecksummedFile(ports.fileSystem(), name).replaceContent(tail.encodeLog());
        return name;
    }

    /** Returns the files of {@link #saveAbandonedTail} that the operator has not removed. */
    public List<String> listAbandonedTails() throws IOException {
        return ports.fileSystem().listDirectory("").stream()
                .filter(TAIL_FILE.asMatchPredicate())
                .toList();
    }

    private void closeShard(int shard) throws IOException {
        FileShardStore store = stores.remove(shard);
        if (store != null) {
            store.close();
        }
    }

    /** Handles a peer's frame without blocking. Ignores a frame that cannot be decoded. */
    public void onFrame(int sourceNode, byte[] frame) {
        if (scope.isActive()) {
            snapshotCopies.onFrame(sourceNode, frame);
        }
    }

    /** Stops or continues requesting data from peers. A snapshot includes the missing history, which can exceed any reserve of the volume. */
    public void setDownloadsPaused(boolean paused) {
        snapshotCopies.setDownloadsPaused(paused);
    }

    /** Sets whether a thread of the read executor is blocked. History reads then time out, so that other replicas answer them. */
    public void setReadsStalled(boolean stalled) {
        readsStalled = stalled;
    }

    /** Returns the path of a file that exists for as long as an opened data directory does, relative to that directory. */
    public static String getIdentityPath() {
        return IdentityFile.FILE_NAME;
    }

    /** Runs the pacing and retries of snapshot copies without blocking. Call it every 10 to 100 ms. */
    public void onTick() {
        if (!scope.isActive()) {
            return;
        }
        snapshotCopies.runTimers();
        long nowNanos = ports.monotonicNanos().getAsLong();
        if (nowNanos - storeTimerNanos >= STORE_TIMER_INTERVAL_NANOS) {
            storeTimerNanos = nowNanos;
            wal.updateDiskWitness();
            stores.values().forEach(store -> store.runTimers(nowNanos, readsStalled));
        }
    }

    public ArchiveMetrics getArchiveMetrics() {
        return archive.getMetrics(
                stores.values().stream().map(FileShardStore::getArchiver).toList());
    }

    public StorageMetrics getMetrics() {
        long historyBytes = 0;
        long keyCount = 0;
        for (FileShardStore store : stores.values()) {
            HistoryState history = store.getCheckpointMetadata().history();
            historyBytes += (history.getEndPage() - history.firstPage()) * Pages.PAGE_BYTES;
            keyCount += store.peekIndex().estimateKeyCount();
        }
        return new StorageMetrics(
                counters.walSyncCount().get(),
                counters.walSyncNanos().get(),
                counters.walWrittenBytes().get(),
                counters.checkpointCount().get(),
                counters.installedSnapshotCount().get(),
                counters.repairedRangeCount().get(),
                counters.walDiskBytes().get(),
                historyBytes,
                keyCount,
                summaryBudget.getSummaryBytes(),
                summaryBudget.getTableBytes());
    }

    /** Closes all files and releases the lock. Nothing needs flushing: closing is equivalent to a crash. */
    @Override
    public void close() throws IOException {
        scope.stopTasks();
        try (lock;
                wal) {
            for (FileShardStore store : stores.values()) {
                store.close();
            }
        }
    }
}
