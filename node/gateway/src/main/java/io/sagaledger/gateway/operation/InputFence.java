package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.util.concurrent.TimeUnit;

/** Refuses a write that has waited in this node, because its client may since have sent later writes to another one. */
public final class InputFence {
    private InputFence() {}

    /** Throws if the input has waited through an interruption or too long in a pipeline, and otherwise returns its wait in milliseconds. */
    public static long checkInput(Exchange exchange) {
        if (exchange.isInputStale()) {
            throw ApiException.of(
                    ErrorCode.NO_QUORUM,
                    "The request waited while this node was paused or had no quorum. It had no effect.");
        }
        long inputWaitMillis = TimeUnit.NANOSECONDS.toMillis(exchange.getStallWaitNanos());
        if (exchange.isPipelined() && inputWaitMillis > FencedWrite.TIMEOUT_MILLIS) {
            throw ApiException.of(
                    ErrorCode.NO_QUORUM,
                    "The update waited too long behind earlier requests of its connection. It had no effect.");
        }
        return inputWaitMillis;
    }

    /** Checks the input, and returns a thread-safe check that throws once {@link FencedWrite#TIMEOUT_MILLIS} have passed. */
    public static Runnable startDeadline(Exchange exchange) {
        // The clock is read first, so that a pause after the check counts against the deadline.
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FencedWrite.TIMEOUT_MILLIS);
        checkInput(exchange);
        return () -> {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw ApiException.of(
                        ErrorCode.NO_QUORUM,
                        "The request did not start within timeout_ms=%d. It had no effect."
                                .formatted(FencedWrite.TIMEOUT_MILLIS));
            }
        };
    }
}
