package io.sagaledger.gateway.api;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Retries work that found no room in the memory budget. It polls, because any thread may release the memory. */
final class MemoryWaiter {
    private static final long MIN_DELAY_MILLIS = 2;
    private static final long MAX_DELAY_MILLIS = 200;

    private final EventExecutor eventLoop;
    private final Runnable retryAction;
    private @Nullable Future<?> timer;
    private long delayMillis = MIN_DELAY_MILLIS;

    MemoryWaiter(EventExecutor eventLoop, Runnable retryAction) {
        this.eventLoop = eventLoop;
        this.retryAction = retryAction;
    }

    /** Returns the answer to a request that cannot wait. */
    static ApiException createRefusal() {
        return ApiException.of(
                ErrorCode.OVERLOADED,
                "the caller's requests and unread results exceed its share of this node's memory; the request had no effect");
    }

    /** Runs the action once, after a delay that doubles until {@link #resetDelay}. */
    void scheduleRetry() {
        if (timer == null) {
            timer = eventLoop.schedule(this::runRetry, delayMillis, TimeUnit.MILLISECONDS);
            delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        }
    }

    void resetDelay() {
        delayMillis = MIN_DELAY_MILLIS;
    }

    void cancelRetry() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void runRetry() {
        timer = null;
        retryAction.run();
    }
}
