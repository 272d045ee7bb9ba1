package io.sagaledger.server.thread;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Runs a node's cycles on the thread of the peer sockets. A cycle reads the sockets, runs consensus, lets the WAL sync while the workers apply
 * and propose, runs consensus again, and writes each socket once. Input therefore causes its output in the cycle that reads it.
 *
 * <p>A wakeup and a cold cache cost as much as a short run of a worker, so such runs are inline, and only longer ones use the workers' threads.
 * A worker or a sync that is late delays only its own output, so a long apply stops no heartbeat.
 *
 * @param <C> the state of consensus
 */
final class CycleScheduler<C> {
    /** Inline workers run one after the other. Beyond this, that delays each hop by more than their wakeups would. */
    private static final long MAX_INLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final LongSupplier interval;
    private final Actor<C> consensus;
    private final Consumer<C> flushLog;
    private final List<Actor<?>> actors;
    private final List<WorkerThread> workerThreads;
    private final CycleBarrier barrier = new CycleBarrier();
    private final PeerLoop peerLoop;
    private final AtomicLong unsampledCycleCount = new AtomicLong();
    private long sampleNanos = System.nanoTime();

    /** {@code interval} gives the least nanoseconds between two cycles. {@code flushLog} passes committed entries to the workers and starts a WAL sync. The flusher of {@code consensus} sends frames. */
    CycleScheduler(
            LongSupplier interval,
            Actor<C> consensus,
            Consumer<C> flushLog,
            List<? extends Actor<?>> workers,
            WorkerThread.Timeouts workerTimeouts,
            Function<String, ThreadFactory> threadFactories) {
        this.interval = interval;
        this.consensus = consensus;
        this.flushLog = flushLog;
        actors = Stream.<Actor<?>>concat(Stream.of(consensus), workers.stream()).toList();
        peerLoop = new PeerLoop(threadFactories.apply("cycle"), () -> runIteration(true));
        ThreadFactory workerFactory = threadFactories.apply("worker");
        workerThreads = workers.stream()
                .map(worker -> new WorkerThread(
                        worker,
                        barrier.createParty(),
                        () -> peerLoop.runIfReleased(() -> runIteration(false)),
                        workerTimeouts,
                        workerFactory))
                .toList();
    }

    void startThreads() {
        actors.forEach(actor -> actor.setWakeAction(peerLoop::wakeThread));
        workerThreads.forEach(WorkerThread::startThread);
        peerLoop.submit(() -> {}).syncUninterruptibly();
    }

    /** Stops consensus and the workers. The event loop runs until it is shut down. */
    void stopThreads() throws InterruptedException {
        actors.forEach(Actor::stop);
        for (WorkerThread thread : workerThreads) {
            thread.stopThread();
        }
    }

    EventLoop getEventLoop() {
        return peerLoop;
    }

    /** Returns what the threads did since the previous call. */
    CycleInterval.Sample takeSample() {
        long nowNanos = System.nanoTime();
        double elapsedNanos = Math.max(1, nowNanos - sampleNanos);
        sampleNanos = nowNanos;
        List<ThreadUsage.Times> times = Stream.concat(
                        workerThreads.stream().map(WorkerThread::getUsage), Stream.of(peerLoop.getUsage()))
                .map(ThreadUsage::takeTimes)
                .toList();
        double cycleCount = Math.max(1, unsampledCycleCount.getAndSet(0));
        return new CycleInterval.Sample(
                times.stream().mapToLong(ThreadUsage.Times::runNanos).sum() / cycleCount,
                times.stream().mapToLong(ThreadUsage.Times::waitNanos).max().orElse(0) / elapsedNanos);
    }

    private void runIteration(boolean allowsInline) {
        try {
            long nextStartNanos = runCycle(readSockets(), allowsInline);
            // Neither input nor a task ends this pause, so they share the next cycle.
            while (!consensus.hasBacklog() && !peerLoop.isShuttingDown() && System.nanoTime() < nextStartNanos) {
                ParkingThread.parkUntil(Math.min(nextStartNanos, System.nanoTime() + CycleInterval.MAX_INTERVAL_NANOS));
            }
        } catch (RuntimeException | Error error) {
            // The event loop would only log it.
            consensus.stop();
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), error);
        }
    }

    /** Waits until there is input or a timer is due, reads the sockets, and returns when the wait ended. */
    private long readSockets() {
        long dueNanos = Long.MAX_VALUE;
        for (Actor<?> actor : actors) {
            dueNanos = Math.min(dueNanos, actor.beginWait());
        }
        long startNanos = System.nanoTime();
        boolean waited = peerLoop.pollSockets(dueNanos);
        actors.forEach(Actor::endWait);
        return waited ? System.nanoTime() : startNanos;
    }

    /** Returns the earliest start of the next cycle. */
    private long runCycle(long startNanos, boolean allowsInline) {
        long intervalNanos = interval.getAsLong();
        consensus.runTasksThen(flushLog);

        // A quarter of the cycle remains for the sockets and consensus.
        runWorkers(allowsInline ? Math.min(intervalNanos * 3 / 4, MAX_INLINE_NANOS) : -1);
        long endNanos = startNanos + intervalNanos;
        barrier.awaitParties(endNanos);
        workerThreads.forEach(WorkerThread::endCycle);

        consensus.tryRunCycle();
        peerLoop.runQueuedTasks();
        unsampledCycleCount.incrementAndGet();
        return endNanos;
    }

    /** Runs the workers whose expected times fit into {@code inlineNanos} on this thread, after it has started the others. */
    private void runWorkers(long inlineNanos) {
        long nowNanos = System.nanoTime();
        long remainingNanos = inlineNanos;
        List<WorkerThread> inlineWorkers = new ArrayList<>();
        for (WorkerThread thread : workerThreads) {
            if (thread.beginCycle(nowNanos)) {
                long expectedNanos = thread.getExpectedNanos();
                if (expectedNanos <= remainingNanos) {
                    remainingNanos -= expectedNanos;
                    inlineWorkers.add(thread);
                } else {
                    thread.startRun();
                }
            }
        }
        inlineWorkers.forEach(thread -> peerLoop.runReleased(thread::runInline));
    }
}
