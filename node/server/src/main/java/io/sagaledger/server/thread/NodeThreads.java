package io.sagaledger.server.thread;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.replica.host.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The consensus, worker, storage and timer threads of a node. An uncaught error on any of them is fatal. */
public final class NodeThreads {
    private static final int STORAGE_WRITE_THREADS = 4;
    private static final int STORAGE_READ_THREADS = 4;
    private static final long STOP_TIMEOUT_SECONDS = 5;
    private static final int PEER_POLLS_PER_BATCH = 5;

    public final Actor<ConsensusNode> consensus;
    public final List<Actor<ShardHost>> workers;
    public final Actor<PlacementAgent> placement;
    public final ExecutorService wal;
    public final ExecutorService storageWrites;
    public final BatchingExecutor storageReads;

    private final List<BatchInterval> intervals;
    private final ExecutorService storageReadPool;
    private final ScheduledExecutorService timer;
    private final Consumer<Throwable> onFatalError;

    public NodeThreads(int workerCount, long batchIntervalNanos, Consumer<Throwable> onFatalError) {
        this.onFatalError = onFatalError;
        intervals = Stream.generate(() -> new BatchInterval(batchIntervalNanos, System.nanoTime()))
                .limit(workerCount)
                .toList();
        // A commit passes through consensus threads three times and through workers twice, so consensus waits less.
        consensus = new Actor<>(createThreadFactory("consensus"), (_, _) -> getBatchIntervalNanos() / 2);
        ThreadFactory workerFactory = createThreadFactory("worker");
        workers = intervals.stream()
                .map(interval -> new Actor<ShardHost>(workerFactory, interval::recordCycle))
                .toList();
        placement = new Actor<>(createThreadFactory("placement"), (_, _) -> 0);
        wal = createPool("wal", 1);
        storageWrites = createPool("storage-write", STORAGE_WRITE_THREADS);
        storageReadPool = createPool("storage-read", STORAGE_READ_THREADS);
        storageReads = new BatchingExecutor(storageReadPool);
        timer = Executors.newSingleThreadScheduledExecutor(createThreadFactory("timer"));
    }

    /** Returns the interval of the first worker. The others have a similar load. */
    public long getBatchIntervalNanos() {
        return intervals.getFirst().getNanos();
    }

    /** Call it on the thread of {@code worker}. */
    public double getUtilization(int worker) {
        return intervals.get(worker).getUtilization();
    }

    /** A lightly loaded node reacts to its sockets at once. A busy one polls them a few times per batch. */
    public long getPeerPollIntervalNanos() {
        return intervals.getFirst().getGrowthNanos() / PEER_POLLS_PER_BATCH;
    }

    /** A transfer passes through the API twice and through peer sockets about 20 times, so the API can wait longer. */
    public long getApiPollIntervalNanos() {
        return 3 * getPeerPollIntervalNanos();
    }

    /** Repeats {@code task}, which must not block, on the timer thread. */
    public void scheduleTask(Duration interval, Runnable task) {
        // A scheduled executor would otherwise store the error in a future and silently stop repeating the task.
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error error) {
                onFatalError.accept(error);
            }
        };
        var _ = timer.scheduleWithFixedDelay(guardedTask, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Stops producers before consumers, and interrupts no thread: an interrupt would close the file that it is using. */
    public void stopThreads() throws InterruptedException {
        stopPool(timer);
        placement.stopThread();
        consensus.stopThread();
        for (Actor<ShardHost> worker : workers) {
            worker.stopThread();
        }
        for (ExecutorService pool : List.of(wal, storageWrites, storageReadPool)) {
            stopPool(pool);
        }
    }

    private static void stopPool(ExecutorService pool) throws InterruptedException {
        pool.shutdown();
        pool.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Storage bounds the number of queued tasks. Discarding them during shutdown is equivalent to a crash. */
    private ExecutorService createPool(String name, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createThreadFactory(name),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform()
                .name(name + "-", 0)
                .daemon()
                .uncaughtExceptionHandler((_, error) -> onFatalError.accept(error))
                .factory();
    }
}
