package io.sagaledger.server.thread;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.relay.Relay;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.timing.Phase;
import io.sagaledger.server.timing.PhaseTimes;
import io.sagaledger.server.timing.ThreadKind;
import io.sagaledger.server.timing.ThreadTimes;
import java.nio.file.Path;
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

/** The consensus, worker, relay, storage and timer threads of a node. An uncaught error on any of them is fatal. */
public final class NodeThreads {
    private static final int STORAGE_WRITE_THREADS = 4;
    private static final int STORAGE_READ_THREADS = 4;
    private static final long RELAY_INTERVAL_NANOS = 2_000_000;
    private static final long STOP_TIMEOUT_SECONDS = 5;
    private static final Duration USAGE_SAMPLE_INTERVAL = Duration.ofMillis(100);

    public final PhaseTimes phases = new PhaseTimes();
    public final ThreadTimes times = new ThreadTimes(Path.of("/proc"), System::nanoTime);
    public final Actor<ConsensusNode> consensus;
    public final List<Actor<ShardHost>> workers;
    public final Actor<PlacementAgent> placement;
    public final Actor<Relay> relay;
    public final ExecutorService wal;
    public final ExecutorService storageWrites;
    public final BatchingExecutor storageReads;

    private final CycleInterval cycleInterval;
    private final CycleScheduler<ConsensusNode> cycles;
    private final ActorThread placementThread;
    private final ActorThread relayThread;
    private final ExecutorService storageReadPool;
    private final ScheduledExecutorService timer;
    private final ScheduledExecutorService blockingTimer;
    private final Consumer<Throwable> onFatalError;

    public NodeThreads(int workerCount, long batchIntervalNanos, Consumer<Throwable> onFatalError) {
        this.onFatalError = onFatalError;
        cycleInterval = new CycleInterval(batchIntervalNanos);
        consensus = new Actor<>();
        workers = Stream.generate(
                        () -> new Actor<ShardHost>(nanos -> phases.recordDuration(Phase.GATEWAY_TO_WORKER, nanos)))
                .limit(workerCount)
                .toList();
        cycles = new CycleScheduler<>(
                cycleInterval::getNanos,
                consensus,
                ConsensusNode::flushLog,
                workers,
                WorkerThread.Timeouts.DEFAULT,
                this::createThreadFactory);
        placement = new Actor<>();
        relay = new Actor<>();
        relayThread = new ActorThread(relay, createThreadFactory("approval-relay"), RELAY_INTERVAL_NANOS);
        placementThread = new ActorThread(placement, createThreadFactory("placement"));
        wal = createPool("wal", 1);
        storageWrites = createPool("storage-write", STORAGE_WRITE_THREADS);
        storageReadPool = createPool("storage-read", STORAGE_READ_THREADS);
        storageReads = new BatchingExecutor(storageReadPool);
        timer = Executors.newSingleThreadScheduledExecutor(createThreadFactory("timer"));
        blockingTimer = Executors.newSingleThreadScheduledExecutor(createThreadFactory("blocking-timer"));
    }

    /** Starts the threads, which run each actor from its {@link Actor#start}. */
    public void startThreads() {
        cycles.startThreads();
        placementThread.startThread();
        relayThread.startThread();
        scheduleTask(USAGE_SAMPLE_INTERVAL, () -> cycleInterval.recordSample(cycles.takeSample()));
    }

    /** Returns the event loop for the peer sockets. The caller shuts it down after {@link #stopThreads}. */
    public EventLoop getPeerEventLoop() {
        return cycles.getEventLoop();
    }

    public long getBatchIntervalNanos() {
        return cycleInterval.getNanos();
    }

    public long getEntryIntervalNanos() {
        return cycleInterval.getEntryIntervalNanos();
    }

    /** Repeats {@code task}, which must not block, on the timer thread. */
    public void scheduleTask(Duration interval, Runnable task) {
        repeatTask(timer, interval, task);
    }

    /** Repeats {@code task}, which may block on a file, on a thread that no request depends on. */
    public void scheduleBlockingTask(Duration interval, Runnable task) {
        repeatTask(blockingTimer, interval, task);
    }

    private void repeatTask(ScheduledExecutorService executor, Duration interval, Runnable task) {
        // A scheduled executor would otherwise store the error in a future and silently stop repeating the task.
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error error) {
                onFatalError.accept(error);
            }
        };
        var _ = executor.scheduleWithFixedDelay(guardedTask, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns whether {@link #stopThreads} has been called, which waits for the placement thread without a timeout. */
    public boolean isStopping() {
        return timer.isShutdown();
    }

    /** Stops producers before consumers, and interrupts no thread: an interrupt would close the file that it is using. */
    public void stopThreads() throws InterruptedException {
        stopPool(timer);
        stopPool(blockingTimer);
        placementThread.stopThread();
        relayThread.stopThread();
        cycles.stopThreads();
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
        ThreadKind kind = ThreadKind.fromThreadName(name);
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createThreadFactory(name),
                new ThreadPoolExecutor.DiscardPolicy()) {
            @Override
            public void execute(Runnable task) {
                super.execute(times.timeFileTask(kind, task));
            }
        };
    }

    private ThreadFactory createThreadFactory(String name) {
        // Netty's buffer pools are fastest on the threads of its own factory.
        ThreadFactory factory = new DefaultThreadFactory(name, true);
        return task -> {
            Thread thread = factory.newThread(task);
            thread.setUncaughtExceptionHandler((_, error) -> onFatalError.accept(error));
            return thread;
        };
    }
}
