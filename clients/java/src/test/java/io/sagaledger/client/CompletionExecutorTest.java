package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CompletionExecutorTest {
    private static final int TASK_COUNT = 30_000;

    @Test
    void taskThatBlocksOrSetsItsInterruptStatusAffectsNoOtherTask() throws InterruptedException {
        var executor = new CompletionExecutor();
        var unblocked = new CompletableFuture<Boolean>();
        var started = new CountDownLatch(TASK_COUNT);
        var interruptedCount = new AtomicInteger();

        for (int index = 0; index < TASK_COUNT; index++) {
            int behaviour = index % 3;
            executor.execute(() -> {
                interruptedCount.addAndGet(Thread.currentThread().isInterrupted() ? 1 : 0);
                started.countDown();
                if (behaviour == 0) {
                    unblocked.join();
                } else if (behaviour == 1) {
                    Thread.currentThread().interrupt();
                }
            });
        }

        assertThat(started.await(60, TimeUnit.SECONDS)).isTrue();
        assertThat(interruptedCount).hasValue(0);
        unblocked.complete(true);
    }
}
