package io.sagaledger.bench.load;

import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.MetricsTimeline;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.ViolationLog;

/** Where one worker's operations record what happened to them. */
public record Recorder(MetricsTimeline timeline, ViolationLog violationLog, MissCauses missCauses) {
    public void recordMiss(LatencyKind kind, long scheduledNanos, String cause) {
        timeline.recordMiss(kind, scheduledNanos);
        missCauses.addMiss(cause);
    }

    public void countTerminal(SagaState state, long nowNanos) {
        timeline.incrementCounter(state == SagaState.COMPLETED ? Counter.COMPLETED : Counter.COMPENSATED, nowNanos);
    }
}
