package io.sagaledger.bench.check;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.MajorityOutages;
import io.sagaledger.bench.metrics.ViolationLog;
import java.time.Duration;
import java.time.Instant;

/** Reports a saga that stays unfinished for longer than {@code limit} while a majority of sites is up (P2 and P4). */
public record DeadlineChecker(Duration limit, MajorityOutages outages, ViolationLog violationLog) {
    public static final Duration PROMISED_LIMIT = Duration.ofSeconds(30);

    /** Checks the step times of a lookup. A saga that is not terminal has lasted until {@code nowMillis}. */
    void checkSaga(CreateSaga request, Result result, long nowMillis) {
        if (result.status != Result.OK) {
            return;
        }
        if (result.firstStepTime.isEmpty()) {
            violationLog.addViolation("lookup of request=%s: expected steps, got %s".formatted(request, result));
            return;
        }
        long startMillis = parseMillis(result.firstStepTime);
        long endMillis = result.state.isTerminal() ? parseMillis(result.lastStepTime) : nowMillis;
        if (request.mode() != SagaMode.HOLD) {
            checkInterval("P2", "its first step", startMillis, endMillis, result);
        } else if (result.acceptStepTime.isEmpty()) {
            checkInterval("P4", "its deadline", startMillis + request.timeoutMillis(), endMillis, result);
        } else {
            checkInterval("P2", "its accept", parseMillis(result.acceptStepTime), endMillis, result);
        }
    }

    /** Returns whether a lookup shows a saga that is in a step, and still has time to end it. */
    boolean mayStillFinish(Result result, long nowMillis) {
        return result.status == Result.OK
                && (result.state == SagaState.APPROVING || result.state == SagaState.CREDITING)
                && !result.firstStepTime.isEmpty()
                && nowMillis - parseMillis(result.firstStepTime) <= limit.toMillis();
    }

    /** Returns false, after reporting a violation, if the saga exceeded the limit between the two wall times. */
    boolean checkInterval(String promise, String startName, long startMillis, long endMillis, Result result) {
        boolean inTime = outages.findLongestUptimeMillis(startMillis, endMillis) <= limit.toMillis();
        if (!inTime) {
            violationLog.addViolation(
                    "%s: a saga was unfinished %d ms after %s at %s, above limit=%d ms with a majority up: %s"
                            .formatted(
                                    promise,
                                    endMillis - startMillis,
                                    startName,
                                    Instant.ofEpochMilli(startMillis),
                                    limit.toMillis(),
                                    result));
        }
        return inTime;
    }

    private static long parseMillis(String time) {
        return Instant.parse(time).toEpochMilli();
    }
}
