package io.sagaledger.storage;

import io.sagaledger.consensus.FrameSender;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.machine.RecordTimeReader;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.MappedWitness;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.file.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Storage with default sizes on real files and threads. The calling thread acts as the worker. */
public final class ThreadedNode implements StorageListener, AutoCloseable {
    private static final String CLUSTER_ID = "storage-test";

    public final NodeStorage storage;
    public final Semaphore walSyncs = new Semaphore(0);

    private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    private final List<ExecutorService> pools = new ArrayList<>();
    private final AtomicInteger pendingTaskCount = new AtomicInteger();

    public ThreadedNode(Path directory, int node, FrameSender sender) throws IOException {
        String witnessName = CLUSTER_ID + ProcessHandle.current().pid();
        Path witnessDirectory =
                Files.isDirectory(MappedWitness.DEFAULT_DIRECTORY) ? MappedWitness.DEFAULT_DIRECTORY : directory;
        Witness witness = MappedWitness.open(witnessDirectory, witnessName, node);
        Files.delete(MappedWitness.getPath(witnessDirectory, witnessName, node));
        StorageFileSystem fileSystem = new LocalFileSystem(directory);
        NodeStorage.formatDirectory(CLUSTER_ID, node, fileSystem, witness);
        storage = NodeStorage.open(
                new StorageConfig(CLUSTER_ID, node, 1, StorageSizes.DEFAULT, _ -> 0, _ -> RecordTimeReader.NO_TIME),
                new StoragePorts(
                        fileSystem,
                        witness,
                        Witness.NONE,
                        createPool(1),
                        createPool(4),
                        createPool(2),
                        System::nanoTime,
                        sender,
                        this));
        storage.replayWal((_, _) -> {});
    }

    public static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    public ShardStore openShard(int shard) throws IOException {
        return storage.openShard(shard, countTasks(callbacks::add), () -> new int[0]);
    }

    public void runCallbacksUntil(BooleanSupplier condition) throws InterruptedException {
        while (!callbacks.isEmpty() || !condition.getAsBoolean()) {
            Runnable callback = callbacks.poll(1, TimeUnit.MILLISECONDS);
            if (callback != null) {
                callback.run();
            }
        }
    }

    public void waitUntilIdle() throws InterruptedException {
        runCallbacksUntil(() -> pendingTaskCount.get() == 0);
    }

    private Executor createPool(int threadCount) {
        pools.add(Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform()
                        .daemon()
                        .uncaughtExceptionHandler((_, error) -> onFatalError(error))
                        .factory()));
        return countTasks(pools.getLast());
    }

    private Executor countTasks(Executor executor) {
        return task -> {
            pendingTaskCount.incrementAndGet();
            executor.execute(() -> {
                task.run();
                pendingTaskCount.decrementAndGet();
            });
        };
    }

    @Override
    public void onWalSynced(long position) {
        walSyncs.release();
    }

    @Override
    public void onFatalError(Throwable error) {
        callbacks.add(() -> {
            throw new IllegalStateException(error);
        });
    }

    @Override
    public void onWarning(String message) {
        System.err.println(message);
    }

    @Override
    public void close() throws IOException {
        storage.close();
        pools.forEach(ExecutorService::close);
    }
}
