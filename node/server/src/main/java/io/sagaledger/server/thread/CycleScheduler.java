package io.sagaledger.server.thread;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the peer sockets, consensus and the workers. Normally the sockets and consensus have one thread, and each worker another. When
 * cores are scarce, {@link CycleThread}s replace those. Each reads the sockets before it runs its workers and writes them afterwards, so
 * neither input nor output waits for another thread. If a cycle is overdue, as behind a long or hung apply, the other threads resume
 * everything but the worker that it is running.
 *
 * @param <C> the state of consensus
 */
final class CycleScheduler<C> {
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final CyclePolicy policy;
    private final Actor<C> consensus;
    private final Consumer<C> flushLog;
    private final List<? extends Actor<?>> workers;
    private final List<ActorThread> workerThreads;
    private final PeerLoop peerLoop;
    private final List<CycleThread> cycles;
    private volatile boolean workerSuspended;
    private long peerCycleNanos;
    private long sampleNanos = System.nanoTime();

    /** {@code flushLog} passes committed entries to the workers and starts a WAL sync. The flusher of {@code consensus} sends frames. */
    CycleScheduler(
            CyclePolicy policy,
            Actor<C> consensus,
            Consumer<C> flushLog,
            List<? extends Actor<?>> workers,
            Function<String, ThreadFactory> threadFactories) {
        this.policy = policy;
        this.consensus = consensus;
        this.flushLog = flushLog;
        this.workers = workers;
        peerLoop = new PeerLoop(threadFactories.apply("consensus"), this::runPeerIteration);
        ThreadFactory cycleFactory = threadFactories.apply("cycle");
        cycles = IntStream.range(0, workers.size())
                .mapToObj(index -> new CycleThread(policy, index, cycleFactory, () -> runCycle(index)))
                .toList();
        ThreadFactory workerFactory = threadFactories.apply("worker");
        workerThreads = workers.stream()
                .map(worker -> new ActorThread(worker, workerFactory, policy::getIntervalNanos, this::trySuspendWorker))
                .toList();
    }

    void startThreads() {
        consensus.setWakeAction(peerLoop::wakeThread);
        peerLoop.submit(() -> {}).syncUninterruptibly();
        workerThreads.forEach(ActorThread::startThread);
        cycles.forEach(CycleThread::startThread);
    }

    /** Stops consensus and the workers. The event loop runs until it is shut down. */
    void stopThreads() throws InterruptedException {
        consensus.stop();
        for (CycleThread cycle : cycles) {
            cycle.stopThread();
        }
        for (ActorThread thread : workerThreads) {
            thread.stopThread();
        }
    }

    EventLoop getEventLoop() {
        return peerLoop;
    }

    /** Returns what the threads did since the previous call. */
    CyclePolicy.Sample takeSample() {
        long nowNanos = System.nanoTime();
        double elapsedNanos = Math.max(1, nowNanos - sampleNanos);
        sampleNanos = nowNanos;
        List<ThreadUsage.Times> workerTimes = Stream.concat(
                        workerThreads.stream().map(ActorThread::getUsage),
                        cycles.stream().map(CycleThread::getUsage))
                .map(ThreadUsage::takeTimes)
                .toList();
        List<ThreadUsage.Times> allTimes = Stream.concat(
                        workerTimes.stream(), Stream.of(peerLoop.getUsage().takeTimes()))
                .toList();
        return new CyclePolicy.Sample(
                allTimes.stream().mapToLong(ThreadUsage.Times::waitNanos).max().orElse(0) / elapsedNanos,
                workerTimes.stream()
                                .mapToLong(ThreadUsage.Times::runNanos)
                                .max()
                                .orElse(0)
                        / elapsedNanos,
                allTimes.stream().mapToLong(ThreadUsage.Times::runNanos).sum() / elapsedNanos);
    }

    void applySample(CyclePolicy.Sample sample) {
        int previousCount = policy.getCycleCount();
        policy.recordSample(sample);
        if (policy.getCycleCount() > previousCount) {
            cycles.forEach(CycleThread::wakeThread);
        }
    }

    private boolean runCycle(int cycleIndex) {
        int cycleCount = Math.max(1, policy.getCycleCount());
        peerLoop.runIfFree(() -> {
            peerLoop.pollSockets(0);
            consensus.runTasksThen(flushLog);
        });
        // The WAL syncs meanwhile, so the entries that have just arrived are often acknowledged in this cycle.
        boolean backlogged = false;
        for (int index = cycleIndex; index < workers.size(); index += cycleCount) {
            Actor<?> worker = workers.get(index);
            backlogged |= worker.tryRunCycle() && worker.hasBacklog();
        }
        boolean flushed = peerLoop.runIfFree(() -> {
            consensus.tryRunCycle();
            peerLoop.runQueuedTasks();
        });
        return backlogged || (flushed && consensus.hasBacklog());
    }

    /** Returns how long the actors' own threads may stay suspended. It is not positive while no cycle is used, or one is overdue. */
    private long getSuspensionNanos() {
        long suspensionNanos = Long.MAX_VALUE;
        for (CycleThread cycle : cycles) {
            suspensionNanos = Math.min(suspensionNanos, cycle.getRemainingNanos());
        }
        return suspensionNanos == Long.MAX_VALUE ? 0 : suspensionNanos;
    }

    private boolean trySuspendWorker() {
        if (getSuspensionNanos() <= 0) {
            return false;
        }
        workerSuspended = true;
        return true;
    }

    private void runPeerIteration() {
        long suspensionNanos = getSuspensionNanos();
        if (suspensionNanos > 0) {
            LockSupport.parkNanos(suspensionNanos);
            return;
        }
        if (workerSuspended) {
            workerSuspended = false;
            workerThreads.forEach(ActorThread::wakeThread);
        }
        peerCycleNanos = System.nanoTime();
        try {
            peerLoop.runIfFree(this::runPeerCycle);
        } catch (RuntimeException | Error error) {
            // The event loop would only log it.
            consensus.stop();
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), error);
        }
        // A commit passes through consensus three times and through workers twice, so consensus waits less.
        ParkingThread.parkUntil(peerCycleNanos + policy.getIntervalNanos() / 2);
    }

    private void runPeerCycle() {
        boolean polled = consensus.awaitInput(deadlineNanos -> {
            long nowNanos = System.nanoTime();
            peerLoop.pollSockets(Math.min(deadlineNanos, nowNanos + MAX_POLL_NANOS) - nowNanos);
        });
        if (!polled) {
            peerLoop.pollSockets(0);
        }
        peerCycleNanos = System.nanoTime();
        consensus.tryRunCycle(flushLog);
        peerLoop.runQueuedTasks();
    }
}
