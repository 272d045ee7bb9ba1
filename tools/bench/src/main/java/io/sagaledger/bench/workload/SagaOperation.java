package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.LatencyKind;
import java.util.concurrent.TimeUnit;

/** A measured request whose answer is the state of one generated saga. */
abstract class SagaOperation extends MeasuredOperation {
    /** The delay after a 429 for a request that finishes a saga, which a client cannot drop. */
    static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Session session;
    private final SagaPlan plan;

    /** Copies of what most answers need from the plan, which would be another cache miss. */
    private final SagaKind sagaKind;

    private final long sequence;

    SagaOperation(Session session, SagaPlan plan, ApiRequest request, LatencyKind kind, long scheduledNanos) {
        super(request, scheduledNanos, kind, session.recorder());
        this.session = session;
        this.plan = plan;
        sagaKind = plan.kind();
        sequence = plan.sequence();
    }

    final SagaPlan getPlan() {
        return plan;
    }

    final SagaKind getKind() {
        return sagaKind;
    }

    final long getSequence() {
        return sequence;
    }

    /** Counts a terminal result. A compensation that the request did not cause is a miss. */
    final void recordTerminal(Result result, long nowNanos) {
        session.recorder().countTerminal(result.state, nowNanos);
        if (result.state == SagaState.COMPLETED && !sagaKind.mayComplete()) {
            reportViolation("a compensation for kind=" + sagaKind, result);
        } else if (result.state == SagaState.COMPENSATED && !sagaKind.expectsReason(result.reason)) {
            recordMiss(result.reason);
        }
        recordLatency(nowNanos);
    }

    /** Reports a violation, and returns false, if the result contradicts an earlier answer for the same key. */
    final boolean checkConsistent(Result result) {
        return checkConsistent(session.sagas().getOutcome(plan), result);
    }

    final boolean checkConsistent(Outcome earlier, Result result) {
        boolean consistent = earlier.permitsResult(result);
        if (!consistent) {
            reportViolation(earlier.toString(), result);
        }
        return consistent;
    }
}
