package io.sagaledger.transport;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs an action once when a handshake or a session has received nothing for a timeout. It counts checks rather than time, so that a
 * pause of this process does not end every session. Used on the event loop.
 */
final class IdleTimeout {
    private static final int CHECKS_PER_TIMEOUT = 4;

    private final Runnable action;
    private final ScheduledFuture<?> checks;
    private int idleCheckCount;

    IdleTimeout(ScheduledExecutorService eventLoop, long timeoutMillis, Runnable action) {
        this.action = action;
        long intervalMillis = timeoutMillis / CHECKS_PER_TIMEOUT;
        checks = eventLoop.scheduleWithFixedDelay(
                this::checkInput, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    void recordInput() {
        idleCheckCount = 0;
    }

    void cancel() {
        checks.cancel(false);
    }

    private void checkInput() {
        if (++idleCheckCount > CHECKS_PER_TIMEOUT) {
            cancel();
            action.run();
        }
    }
}
