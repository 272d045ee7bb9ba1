package io.sagaledger.server.health;

import io.sagaledger.consensus.Health;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the faults of this process that consensus cannot observe. A component has stalled when its counter stops, so one that is busy
 * never has. Time is counted in polls, so a pause of the whole process adds none. One thread at a time calls it.
 */
public final class Watchdog {
    /** 2 s at {@link HealthMonitor#POLL_INTERVAL}. */
    static final int STALL_POLL_COUNT = 10;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record Check(String component, Health fault, BooleanSupplier isFaulty) {}

    private static final class ProgressCounter {
        private final LongSupplier progress;
        private long previousCount;
        private long unchangedPollCount;

        ProgressCounter(LongSupplier progress) {
            this.progress = progress;
        }

        boolean pollStalled() {
            long count = progress.getAsLong();
            unchangedPollCount = count == previousCount ? unchangedPollCount + 1 : 0;
            previousCount = count;
            return unchangedPollCount >= STALL_POLL_COUNT;
        }
    }

    /** A starting node adds components while the timer thread polls. */
    private final List<Check> checks = new CopyOnWriteArrayList<>();

    private final Set<Check> failedChecks = new HashSet<>();

    public void addCondition(String component, Health fault, BooleanSupplier isFaulty) {
        checks.add(new Check(component, fault, isFaulty));
    }

    /** {@code progress} must change at least once per second, also while the component is idle. */
    public void addCounter(String component, Health fault, LongSupplier progress) {
        addCondition(component, fault, new ProgressCounter(progress)::pollStalled);
    }

    /** Runs {@code probe} on {@code executor} whenever {@code progress} pauses, so that an idle component is checked too. */
    public void addExecutor(String component, Health fault, Executor executor, LongSupplier progress, Runnable probe) {
        LongAdder probeCount = new LongAdder();
        var probes = new Poller<>(
                false,
                () -> CompletableFuture.runAsync(probe, executor).handle((_, failure) -> {
                    probeCount.add(failure == null ? 1 : 0);
                    return true;
                }));
        var counter = new ProgressCounter(() -> progress.getAsLong() + probeCount.sum());
        addCondition(component, fault, () -> {
            if (counter.unchangedPollCount >= STALL_POLL_COUNT / 3) {
                probes.refreshResult();
            }
            return counter.pollStalled();
        });
    }

    /** An event loop progresses while it uses CPU time, however long its tasks wait. */
    public void addEventLoop(String name, Executor loop) {
        long threadId = CompletableFuture.supplyAsync(
                        () -> Thread.currentThread().threadId(), loop)
                .join();
        addExecutor(name, Health.THREAD_STALLED, loop, () -> THREADS.getThreadCpuTime(threadId), () -> {});
    }

    /** Returns an executor that uses {@code pool}. A task has stalled when its thread uses no CPU time, so a long one has not. */
    public Executor addPool(String component, Health fault, Executor pool) {
        Map<Long, ProgressCounter> countersByThread = new ConcurrentHashMap<>();
        addCondition(
                component,
                fault,
                () -> countersByThread.values().stream()
                        .map(ProgressCounter::pollStalled)
                        .reduce(false, Boolean::logicalOr));
        return task -> pool.execute(() -> {
            long threadId = Thread.currentThread().threadId();
            countersByThread.put(threadId, new ProgressCounter(() -> THREADS.getThreadCpuTime(threadId)));
            try {
                task.run();
            } finally {
                countersByThread.remove(threadId);
            }
        });
    }

    /** Returns the action that the thread must run in each of its cycles. */
    public Runnable addThread(String name) {
        LongAdder cycleCount = new LongAdder();
        addCounter(name, Health.THREAD_STALLED, cycleCount::sum);
        return cycleCount::increment;
    }

    /** Returns whether {@code component} had a fault at the latest poll. */
    public boolean hasFault(String component) {
        return failedChecks.stream().anyMatch(check -> check.component().equals(component));
    }

    /** Returns the worst fault, or {@code HEALTHY}. */
    Health pollComponents() {
        for (Check check : checks) {
            if (!check.isFaulty().getAsBoolean()) {
                if (failedChecks.remove(check)) {
                    LOG.info(
                            "component={} no longer has fault={}",
                            check.component(),
                            check.fault().getLabel());
                }
            } else if (failedChecks.add(check)) {
                LOG.warn(
                        "component={} has fault={}",
                        check.component(),
                        check.fault().getLabel());
            }
        }
        return failedChecks.stream().map(Check::fault).reduce(Health.HEALTHY, Health::selectWorse);
    }
}
