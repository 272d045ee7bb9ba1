package io.sagaledger.server.backup.continuous;

import io.sagaledger.storage.task.IoTask;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A task that is started repeatedly on an executor, at most once at a time, and after a growing delay while it fails. Thread-safe. */
final class BackgroundJob {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundJob.class);
    private static final long MIN_RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final String name;
    private final Executor executor;
    private final Duration maxRetryDelay;
    private final IoTask task;
    private final LongAdder failureCount;
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile long nextStartNanos = System.nanoTime();
    private volatile long retryDelayNanos;

    BackgroundJob(String name, Executor executor, Duration maxRetryDelay, LongAdder failureCount, IoTask task) {
        this.name = name;
        this.executor = executor;
        this.maxRetryDelay = maxRetryDelay;
        this.failureCount = failureCount;
        this.task = task;
    }

    boolean isIdle() {
        return !running.get();
    }

    boolean isFailing() {
        return retryDelayNanos > 0;
    }

    void startIfIdle() {
        if (System.nanoTime() - nextStartNanos >= 0 && running.compareAndSet(false, true)) {
            executor.execute(this::runTask);
        }
    }

    private void runTask() {
        try {
            task.run();
            if (retryDelayNanos > 0) {
                LOG.info("The {} continues", name);
            }
            retryDelayNanos = 0;
        } catch (IOException | RuntimeException error) {
            failureCount.increment();
            if (retryDelayNanos == 0) {
                LOG.warn("The {} failed, and is retried until it succeeds: {}", name, error.toString());
            }
            long delayNanos = Math.clamp(2 * retryDelayNanos, MIN_RETRY_DELAY_NANOS, maxRetryDelay.toNanos());
            retryDelayNanos = delayNanos;
            nextStartNanos = System.nanoTime() + delayNanos;
        } finally {
            running.set(false);
        }
    }
}
