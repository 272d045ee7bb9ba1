package io.sagaledger.bench.load;

import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.MissCauses;

/** An operation of the load. It counts as a miss if the cluster refuses it or does not answer. */
public abstract class MeasuredOperation extends Operation {
    private final Recorder recorder;
    private final LatencyKind kind;
    private boolean missed;

    protected MeasuredOperation(ApiRequest request, long scheduledNanos, LatencyKind kind, Recorder recorder) {
        super(request, scheduledNanos);
        this.kind = kind;
        this.recorder = recorder;
        if (kind == LatencyKind.TRANSFER) {
            recorder.timeline().incrementCounter(Counter.TRANSFER_SCHEDULED, scheduledNanos);
        }
    }

    /** Receives a definite answer, which may be an error such as 404. */
    protected abstract void onAnswer(Result result, long nowNanos);

    /** Called instead of {@link #onAnswer} after the last attempt was refused or timed out. */
    protected void onUnavailable(long nowNanos) {}

    @Override
    protected final void onResult(Result result, long nowNanos) {
        if (result.isUnavailable()) {
            recordMiss(result.code.isEmpty() ? MissCauses.TIMEOUT : result.code);
            onUnavailable(nowNanos);
        } else {
            onAnswer(result, nowNanos);
        }
    }

    @Override
    protected long onOverloaded(String code, long nowNanos) {
        recorder.timeline().incrementCounter(Counter.OVERLOADED, nowNanos);
        recorder.timeline().recordLatency(LatencyKind.REFUSAL, getAttemptStartNanos(), nowNanos);
        recordMiss(code);
        return NO_RETRY;
    }

    /** Counts this operation as a miss, once, even if a later attempt succeeds. */
    protected final void recordMiss(String cause) {
        if (!missed) {
            missed = true;
            recorder.recordMiss(kind, getScheduledNanos(), cause);
        }
    }

    protected final void recordLatency(long nowNanos) {
        recordLatency(kind, nowNanos);
    }

    protected final void recordLatency(LatencyKind actualKind, long nowNanos) {
        if (!missed) {
            recorder.timeline().recordLatency(actualKind, getScheduledNanos(), nowNanos);
        }
    }

    protected final void reportViolation(String expected, Result result) {
        recorder.violationLog()
                .addViolation("request=%s: expected %s, got %s".formatted(getRequest(), expected, result));
    }
}
