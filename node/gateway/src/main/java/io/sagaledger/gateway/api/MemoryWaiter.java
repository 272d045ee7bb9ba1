package io.sagaledger.gateway.api;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Retries work that found no room in the memory budget. It polls, because any thread may release the memory. */
final class MemoryWaiter {
    private static final long MIN_DELAY_MILLIS = 2;
    private static final long MAX_DELAY_MILLIS = 200;

    private final EventExecutor eventLoop;
    private final Runnable retryAction;
    private final IntConsumer stallCounter;
    private @Nullable Future<?> timer;
    private long delayMillis = MIN_DELAY_MILLIS;

    private boolean stalled;

    /** {@code stallCounter} gets 1 once the work has waited for about 250 ms, and -1 when it continues or ends. */
    MemoryWaiter(EventExecutor eventLoop, Runnable retryAction, IntConsumer stallCounter) {
        this.eventLoop = eventLoop;
        this.stallCounter = stallCounter;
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
            setStalled(delayMillis == MAX_DELAY_MILLIS);
            timer = eventLoop.schedule(this::runRetry, delayMillis, TimeUnit.MILLISECONDS);
            delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        }
    }

    void resetDelay() {
        delayMillis = MIN_DELAY_MILLIS;
        setStalled(false);
    }

    private void setStalled(boolean isStalled) {
        if (stalled != isStalled) {
            stalled = isStalled;
            stallCounter.accept(isStalled ? 1 : -1);
        }
    }

    void cancelRetry() {
        setStalled(false);
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void runRetry() {
        timer = null;
        retryAction.run();
    }
}
