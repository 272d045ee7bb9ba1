package io.sagaledger.bench.load;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Result;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures how long a site that is cut off takes to refuse new transfers with 503. */
public final class RefusalProbe implements Activity {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** The nodes of a site take turns, so one refusal does not show that all of them refuse. */
    private static final long REQUIRED_REFUSAL_NANOS = 20 * PROBE_INTERVAL_NANOS;

    private static final long MAX_REFUSAL_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final FailoverClient client;
    private final int siteIndex;
    private final long faultNanos;
    private long nextProbeNanos;
    private int unansweredCount;
    /** The send time of the latest probe that was refused at once. */
    private long lastRefusedNanos;
    /** The send time of the latest probe that was accepted, or refused only after waiting. */
    private long lastAcceptedNanos;

    public RefusalProbe(FailoverClient client, int siteIndex, long faultNanos) {
        this.client = client;
        this.siteIndex = siteIndex;
        this.faultNanos = faultNanos;
        nextProbeNanos = faultNanos;
        lastAcceptedNanos = faultNanos;
        lastRefusedNanos = faultNanos;
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        if (isRefusing() && unansweredCount == 0) {
            return true;
        }
        if (nextProbeNanos <= nowNanos) {
            unansweredCount++;
            nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
            client.submitOperation(new Probe(nowNanos), nowNanos);
        }
        return nowNanos - faultNanos > MAX_DURATION_NANOS;
    }

    /** Returns the time from the fault until every probe was refused, or null if that did not happen. */
    public @Nullable Long getRefusedMillis() {
        return !isRefusing()
                ? null
                : TimeUnit.NANOSECONDS.toMillis(lastAcceptedNanos + PROBE_INTERVAL_NANOS - faultNanos);
    }

    private boolean isRefusing() {
        return lastRefusedNanos - lastAcceptedNanos >= REQUIRED_REFUSAL_NANOS;
    }

    /** A transfer from an account that does not exist, so it has no effect even if it arrives after the heal. */
    private final class Probe extends Operation {
        Probe(long scheduledNanos) {
            super(
                    new CreateSaga(
                            SagaMode.WAIT_TERMINAL,
                            "refusal-probe",
                            AccountRange.MAX_ID,
                            AccountRange.MAX_ID - 1,
                            1,
                            0),
                    scheduledNanos);
        }

        @Override
        protected int getPinnedSiteIndex() {
            return siteIndex;
        }

        @Override
        protected void onResult(Result result, long nowNanos) {
            unansweredCount--;
            if (result.status != Result.NO_QUORUM || nowNanos - getScheduledNanos() > MAX_REFUSAL_LATENCY_NANOS) {
                lastAcceptedNanos = Math.max(lastAcceptedNanos, getScheduledNanos());
            } else {
                lastRefusedNanos = Math.max(lastRefusedNanos, getScheduledNanos());
            }
        }
    }
}
