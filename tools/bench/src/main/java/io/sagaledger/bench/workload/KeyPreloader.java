package io.sagaledger.bench.workload;

import io.sagaledger.bench.Scenario;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.metrics.SegmentTimer;
import io.sagaledger.bench.report.PreloadReport;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Fills the key index with transfers at the cluster's maximum rate, and compares that rate at the start and after {@code keyCount}
 * keys. The transfers are recorded like those of the load, so the final check covers them.
 */
final class KeyPreloader {
    private static final int PRELOAD_SEGMENT_COUNT = 20;
    /** Adds 15% more keys, which includes a merge into the oldest index run: that happens after each 12.5%. */
    private static final int FULL_SEGMENT_COUNT = 3;
    /** The request window grows to its full size during this untimed fraction of a segment. */
    private static final int RAMPS_PER_SEGMENT = 10;

    private static final int RETRIED_KEY_COUNT = 100_000;

    private final Scenario.Environment environment;
    private final List<SagaRegistry> sagasByWorker;

    KeyPreloader(Scenario.Environment environment, List<SagaRegistry> sagasByWorker) {
        this.environment = environment;
        this.sagasByWorker = sagasByWorker;
    }

    PreloadReport preloadKeys(long keyCount, Consumer<String> progress) throws IOException {
        long segmentSize = Math.ceilDiv(keyCount, PRELOAD_SEGMENT_COUNT);
        var timer = new SegmentTimer(
                Math.ceilDiv(segmentSize, RAMPS_PER_SEGMENT),
                segmentSize,
                PRELOAD_SEGMENT_COUNT + FULL_SEGMENT_COUNT,
                count -> progress.accept(String.format(Locale.ROOT, "%,15d keys", count)));
        sendTransfers(timer);
        return new PreloadReport(
                keyCount,
                timer.computeRate(0, 1),
                timer.computeRate(PRELOAD_SEGMENT_COUNT, PRELOAD_SEGMENT_COUNT + FULL_SEGMENT_COUNT),
                timer.computeSegmentRates(),
                retryEarliestTransfers(Math.min(keyCount, RETRIED_KEY_COUNT)));
    }

    private void sendTransfers(SegmentTimer timer) throws IOException {
        environment.workers().runBulkJobs(workerIndex -> (itemIndex, job) -> {
            if (itemIndex * sagasByWorker.size() + workerIndex >= timer.getTotalEventCount()) {
                return false;
            }
            SagaRegistry sagas = sagasByWorker.get(workerIndex);
            SagaPlan plan = sagas.planNextSaga();
            job.submitRequest(plan.request(), result -> {
                sagas.recordCreation(plan, result);
                timer.recordEvent(System.nanoTime());
                if (result.state != SagaState.COMPLETED) {
                    job.failJob("preloaded request=%s did not complete: %s".formatted(plan.request(), result));
                }
            });
            return true;
        });
    }

    /** Resends the acknowledged transfers among the first {@code maxCount} of the run, and returns their number. */
    private long retryEarliestTransfers(long maxCount) throws IOException {
        var retriedCount = new LongAdder();
        environment.workers().runBulkJobs(workerIndex -> (sequence, job) -> {
            if (sequence * sagasByWorker.size() + workerIndex >= maxCount) {
                return false;
            }
            SagaRegistry sagas = sagasByWorker.get(workerIndex);
            SagaPlan plan = sagas.getOwnSaga(sequence);
            Outcome original = sagas.getOutcome(plan);
            if (original.observation().provesExistence()) {
                retriedCount.increment();
                job.submitRequest(plan.request(), result -> {
                    if (!original.permitsResult(result)) {
                        environment
                                .violationLog()
                                .addViolation("retry of request=%s after the preload: expected %s, got %s"
                                        .formatted(plan.request(), original, result));
                    }
                });
            }
            return true;
        });
        return retriedCount.sum();
    }
}
