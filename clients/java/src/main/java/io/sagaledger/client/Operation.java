package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/** One batch line or request body across its attempts. One thread at a time uses it. */
final class Operation<T> {
    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 2000;

    enum Kind {
        READ,
        IDEMPOTENT_WRITE,
        /** A repetition could apply twice or undo another client's write, so it is retried only after a definite refusal. */
        NON_IDEMPOTENT_WRITE
    }

    private final String line;
    private final Kind kind;
    private final Class<T> resultType;
    private final long deadlineNanos;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private boolean mayHaveApplied;

    Operation(String line, Kind kind, Class<T> resultType, Duration retryTimeout) {
        this.line = line;
        this.kind = kind;
        this.resultType = resultType;
        this.deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    }

    String getLine() {
        return line;
    }

    CompletableFuture<T> getResult() {
        return result;
    }

    /** Binds the parser's next value directly to the result type, and completes the operation with it. */
    void readResult(JsonParser parser) throws IOException {
        result.complete(parser.readValueAs(resultType));
    }

    /** Records a failed attempt. Passes a delay in milliseconds to {@code retry}, or fails the operation. */
    void retryOrFail(SagaledgerException failure, LongConsumer retry) {
        mayHaveApplied |= kind != Kind.READ && failure.isOutcomeUnknown();
        if (!failure.isRetryable()
                || System.nanoTime() - deadlineNanos > 0
                || (mayHaveApplied && kind == Kind.NON_IDEMPOTENT_WRITE)) {
            // A later refusal does not resolve an earlier attempt whose outcome is unknown.
            result.completeExceptionally(
                    mayHaveApplied
                            ? new SagaledgerException(
                                    504,
                                    SagaledgerException.OUTCOME_UNKNOWN,
                                    "An attempt may have taken effect. The last one ended with " + failure.getMessage())
                            : failure);
            return;
        }
        long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        retry.accept(delayMillis);
    }
}
