package io.sagaledger.server.thread;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.transport.EventLoops;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CycleSchedulerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final CyclePolicy.Sample IDLE = new CyclePolicy.Sample(0.01, 0.1, 0.3);
    private static final CyclePolicy.Sample SCARCE = new CyclePolicy.Sample(0.8, 0.1, 0.3);
    private static final CyclePolicy.Sample SCARCE_AND_BUSY = new CyclePolicy.Sample(0.8, 0.5, 1.2);

    private final CyclePolicy policy = new CyclePolicy(MILLISECOND, 2);
    private final Actor<int[]> consensus = new Actor<>();
    private final List<Actor<int[]>> workers = List.of(new Actor<>(), new Actor<>());
    private final List<Actor<int[]>> actors = List.of(consensus, workers.getFirst(), workers.getLast());
    private final CycleScheduler<int[]> scheduler = new CycleScheduler<>(
            policy,
            consensus,
            _ -> {},
            workers,
            name -> Thread.ofPlatform().name(name, 0).daemon().factory());

    @BeforeEach
    void startThreads() {
        scheduler.startThreads();
        actors.forEach(actor -> actor.start(new int[1], (_, _) -> Long.MAX_VALUE));
    }

    @AfterEach
    void stopThreads() throws InterruptedException {
        scheduler.stopThreads();
        EventLoops.shutDownGroup(scheduler.getEventLoop());
        assertThat(scheduler.getEventLoop().terminationFuture().await().isSuccess())
                .isTrue();
    }

    @Test
    void runsCyclesOnlyWhileCoresAreScarceAndOnePerWorkerIfTheyAreBusy() {
        applySamples(SCARCE);
        assertThat(policy.getIntervalNanos()).isEqualTo(20 * MILLISECOND);
        assertThat(policy.getBatchingDelayNanos()).isEqualTo(48 * MILLISECOND);
        actors.forEach(actor -> waitForThread(actor, "cycle0"));

        applySamples(SCARCE_AND_BUSY);
        waitForThread(workers.getFirst(), "cycle0");
        waitForThread(workers.getLast(), "cycle1");
        waitForThread(consensus, "cycle");

        applySamples(IDLE);
        assertThat(policy.getIntervalNanos()).isEqualTo(MILLISECOND);
        assertThat(policy.getBatchingDelayNanos()).isZero();
        waitForThread(consensus, "consensus");
        workers.forEach(worker -> waitForThread(worker, "worker"));
    }

    @Test
    void keepsIntervalShortWhileWaitsAreModerate() {
        applySamples(SCARCE);
        applySamples(new CyclePolicy.Sample(0.1, 0.3, 0.3));

        assertThat(policy.getIntervalNanos()).isBetween(5 * MILLISECOND, 10 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsConsensusSocketsAndOtherWorkerRunningWhileWorkerHangsInCycle(boolean busy) {
        applySamples(busy ? SCARCE_AND_BUSY : SCARCE);
        var release = new CompletableFuture<Boolean>();
        boolean hung = false;
        while (!hung) {
            var onSharedThread = new CompletableFuture<Boolean>();
            workers.getFirst().postTask(_ -> {
                onSharedThread.complete(Thread.currentThread().getName().startsWith("cycle"));
                if (onSharedThread.join()) {
                    release.join();
                }
            });
            hung = onSharedThread.join();
        }

        waitForThread(consensus, "consensus");
        waitForThread(workers.getLast(), "worker");
        scheduler.getEventLoop().submit(() -> {}).syncUninterruptibly();
        CompletableFuture<Integer> queued = workers.getFirst().postQuery(counter -> counter[0]);
        waitForThread(consensus, "consensus");
        assertThat(queued).isNotDone();

        release.complete(true);
        actors.forEach(actor -> waitForThread(actor, "cycle"));
    }

    @Test
    void losesNoTaskOrWakeupWhileModeChanges() {
        for (int round = 0; round < 100; round++) {
            applySamples(List.of(SCARCE, IDLE, SCARCE_AND_BUSY, SCARCE, SCARCE_AND_BUSY, IDLE)
                    .get(round % 6));
            for (Actor<int[]> actor : actors) {
                assertThat(actor.postQuery(counter -> counter[0]++).join()).isEqualTo(round);
            }
        }
    }

    @Test
    void startsNextCycleAtOnceWhileTasksRemain() throws InterruptedException {
        var slowPolicy = new CyclePolicy(MILLISECOND, 1);
        IntStream.range(0, 100).forEach(_ -> slowPolicy.recordSample(SCARCE));
        // With an interval between them, these cycles would exceed the test's timeout.
        var remainingCycles = new CountDownLatch(10_000);
        var thread = new CycleThread(slowPolicy, 0, Thread.ofPlatform().daemon().factory(), () -> {
            remainingCycles.countDown();
            return remainingCycles.getCount() > 0;
        });

        thread.startThread();

        assertThat(remainingCycles.await(30, TimeUnit.SECONDS)).isTrue();
        thread.stopThread();
    }

    private void applySamples(CyclePolicy.Sample sample) {
        IntStream.range(0, 100).forEach(_ -> scheduler.applySample(sample));
    }

    private static void waitForThread(Actor<?> actor, String expectedPrefix) {
        while (!actor.postQuery(_ -> Thread.currentThread().getName()).join().startsWith(expectedPrefix)) {
            Thread.onSpinWait();
        }
    }
}
