package io.sagaledger.server.thread;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.transport.EventLoops;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CycleSchedulerTest {
    private static final Duration SHORT_INTERVAL = Duration.ofMillis(2);

    /** No step of a cycle misses a deadline that follows from this interval. */
    private static final Duration LONG_INTERVAL = Duration.ofSeconds(30);

    private final Actor<int[]> consensus = new Actor<>();
    private final List<Actor<int[]>> workers = List.of(new Actor<>(), new Actor<>());
    private final List<Actor<int[]>> actors = List.of(consensus, workers.getFirst(), workers.getLast());
    private final AtomicInteger cycleCount = new AtomicInteger();
    private volatile long intervalNanos = SHORT_INTERVAL.toNanos();
    private CycleScheduler<int[]> scheduler;

    @AfterEach
    void stopThreads() throws InterruptedException {
        scheduler.stopThreads();
        EventLoops.shutDownGroup(scheduler.getEventLoop());
        assertThat(scheduler.getEventLoop().terminationFuture().await().isSuccess())
                .isTrue();
    }

    @Test
    void writesOutputOfWorkersInCycleThatReadTheirInput() {
        intervalNanos = LONG_INTERVAL.toNanos();
        var steps = new ConcurrentLinkedQueue<String>();
        var written = new CountDownLatch(2);
        Consumer<String> sendFrame =
                source -> consensus.postTask(_ -> scheduler.getEventLoop().execute(() -> {
                    steps.add(source + " in cycle " + cycleCount.get());
                    written.countDown();
                }));
        consensus.postTask(_ -> {
            workers.getFirst().postTask(_ -> {
                // A thread can wait this long for a core.
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                sendFrame.accept("first proposal");
            });
            workers.getLast().postTask(_ -> sendFrame.accept("second proposal"));
        });

        startThreads();

        assertThat(awaitLatch(written)).isTrue();
        assertThat(steps).containsExactlyInAnyOrder("first proposal in cycle 1", "second proposal in cycle 1");
    }

    @Test
    void runsShortWorkerInlineAndLongOneOnItsOwnThread() {
        startThreads();
        waitForThread(workers.getFirst(), "cycle");

        slowDownWorker(workers.getFirst());

        waitForThread(workers.getLast(), "cycle");
        waitForThread(workers.getFirst(), "cycle");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cycle", "worker"})
    void keepsConsensusSocketsAndOtherWorkerRunningWhileWorkerHangs(String threadPrefix) {
        startThreads();
        var release = new CompletableFuture<Boolean>();
        boolean hung = false;
        while (!hung) {
            if (threadPrefix.equals("worker")) {
                slowDownWorker(workers.getFirst());
            }
            var onExpectedThread = new CompletableFuture<Boolean>();
            workers.getFirst().postTask(_ -> {
                onExpectedThread.complete(Thread.currentThread().getName().startsWith(threadPrefix));
                if (onExpectedThread.join()) {
                    release.join();
                }
            });
            hung = onExpectedThread.join();
        }

        CompletableFuture<Integer> queued = workers.getFirst().postQuery(counter -> counter[0]);
        assertTasksRunInOrder(List.of(consensus, workers.getLast()), 20);
        scheduler.getEventLoop().submit(() -> {}).syncUninterruptibly();
        assertThat(queued).isNotDone();

        release.complete(true);
        actors.forEach(actor -> waitForThread(actor, "cycle"));
        assertThat(queued).isCompletedWithValue(0);
    }

    @Test
    void keepsWorkersRunningWhileConsensusHangs() {
        startThreads();
        var started = new CompletableFuture<Boolean>();
        var release = new CompletableFuture<Boolean>();
        consensus.postTask(_ -> {
            started.complete(true);
            release.join();
        });
        started.join();

        assertTasksRunInOrder(workers, 3);
        release.complete(true);
    }

    @Test
    void losesNoTaskOrWakeupWhileWorkersChangeThreads() {
        startThreads();
        for (int round = 0; round < 100; round++) {
            if (round % 25 == 0) {
                workers.get(round % 2).postTask(_ -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50)));
            }
            for (Actor<int[]> actor : actors) {
                assertThat(actor.postQuery(counter -> counter[0]++).join()).isEqualTo(round);
            }
        }
    }

    @Test
    void continuesWorkerAtOnceWhileTasksRemain() {
        intervalNanos = LONG_INTERVAL.toNanos();
        // These tasks need five bursts. With an interval between those, they would exceed the timeout.
        var remainingTasks = new CountDownLatch(50);
        IntStream.range(0, 50)
                .forEach(_ -> workers.getFirst().postTask(_ -> {
                    LockSupport.parkNanos(Actor.MAX_BURST_NANOS / 10);
                    remainingTasks.countDown();
                }));

        startThreads();

        assertThat(awaitLatch(remainingTasks)).isTrue();
    }

    private void startThreads() {
        scheduler = new CycleScheduler<>(
                () -> intervalNanos,
                consensus,
                _ -> cycleCount.incrementAndGet(),
                workers,
                intervalNanos == LONG_INTERVAL.toNanos()
                        ? new WorkerThread.Timeouts(intervalNanos, intervalNanos)
                        : WorkerThread.Timeouts.DEFAULT,
                name -> Thread.ofPlatform().name(name, 0).daemon().factory());
        actors.forEach(actor -> actor.start(new int[1], _ -> Long.MAX_VALUE));
        scheduler.startThreads();
    }

    private static boolean awaitLatch(CountDownLatch latch) {
        try {
            return latch.await(20, TimeUnit.SECONDS);
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** Runs long tasks until one has run on the worker's own thread. */
    private static void slowDownWorker(Actor<?> worker) {
        String threadName;
        do {
            threadName = worker.postQuery(_ -> {
                        LockSupport.parkNanos(SHORT_INTERVAL.multipliedBy(4).toNanos());
                        return Thread.currentThread().getName();
                    })
                    .join();
        } while (!threadName.startsWith("worker"));
    }

    private static void assertTasksRunInOrder(List<Actor<int[]>> runningActors, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (Actor<int[]> actor : runningActors) {
                assertThat(actor.postQuery(counter -> counter[0]++).join()).isEqualTo(round);
            }
        }
    }

    private static void waitForThread(Actor<?> actor, String expectedPrefix) {
        while (!actor.postQuery(_ -> Thread.currentThread().getName()).join().startsWith(expectedPrefix)) {
            Thread.onSpinWait();
        }
    }
}
