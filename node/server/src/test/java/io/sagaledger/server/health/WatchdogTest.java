package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.Health;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private final Watchdog watchdog = new Watchdog();

    @Test
    void acceptsAComponentDuringAPoll() {
        watchdog.addCondition("first", Health.DISK_STALLED, () -> {
            watchdog.addCondition("second", Health.DISK_FULL, () -> true);
            return false;
        });

        watchdog.pollComponents();

        assertThat(watchdog.pollComponents()).isEqualTo(Health.DISK_FULL);
    }

    @Test
    void reportsThreadOnlyWhileItMakesNoProgress() {
        Runnable recordCycle = watchdog.addThread("worker-0");
        for (int cycle = 0; cycle < 3; cycle++) {
            recordCycle.run();
            for (int poll = 0; poll < Watchdog.STALL_POLL_COUNT; poll++) {
                assertThat(watchdog.pollComponents()).isEqualTo(Health.HEALTHY);
            }
        }
        assertThat(watchdog.pollComponents()).isEqualTo(Health.THREAD_STALLED);

        watchdog.addCondition("log", Health.LOG_STALLED, () -> true);
        assertThat(watchdog.pollComponents()).isEqualTo(Health.THREAD_STALLED);
        recordCycle.run();
        assertThat(watchdog.pollComponents()).isEqualTo(Health.LOG_STALLED);
    }

    @Test
    void reportsOneBlockedTaskOfAPoolButNotAnIdlePool() {
        try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
            Executor monitored = watchdog.addPool("storage-read", Health.STORAGE_STALLED, pool);
            assertReportsBlockedTask(monitored, Health.STORAGE_STALLED);
        }
    }

    @Test
    void reportsABlockedEventLoop() {
        try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
            watchdog.addEventLoop("api", loop);
            assertReportsBlockedTask(loop, Health.THREAD_STALLED);
        }
    }

    @Test
    void countsOnlyProbesThatSucceedAsProgress() {
        var failing = new AtomicBoolean();
        watchdog.addExecutor("disk", Health.DISK_STALLED, Runnable::run, () -> 0, () -> {
            if (failing.get()) {
                throw new IllegalStateException("injected failure");
            }
        });
        for (int poll = 0; poll < 3 * Watchdog.STALL_POLL_COUNT; poll++) {
            assertThat(watchdog.pollComponents()).isEqualTo(Health.HEALTHY);
        }

        failing.set(true);
        pollUntil(Health.DISK_STALLED);
        failing.set(false);
        pollUntil(Health.HEALTHY);
    }

    private void assertReportsBlockedTask(Executor executor, Health expected) {
        var release = new Semaphore(0);
        executor.execute(release::acquireUninterruptibly);
        try {
            pollUntil(expected);
        } finally {
            release.release();
        }
        pollUntil(Health.HEALTHY);
    }

    private void pollUntil(Health expected) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (watchdog.pollComponents() != expected) {
            assertThat(System.nanoTime())
                    .as("time while waiting for health=%s", expected)
                    .isLessThan(deadlineNanos);
            LockSupport.parkNanos(1_000_000);
        }
    }
}
