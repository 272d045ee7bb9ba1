package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** One batch line or request body across its attempts. Thread-safe; no code of the caller runs under its lock. */
final class Operation<T> implements CancellableWork {
    enum Kind {
        READ,
        IDEMPOTENT_WRITE,
        /** An idempotent write for which the client's own payments can wait. */
        VERDICT,
        /** Long and without keep-alive lines, so silence does not start a second attempt. */
        LONG_READ,
        LONG_IDEMPOTENT_WRITE,
        /** A repetition could apply twice or undo another client's write, so it is retried only after a definite refusal. */
        NON_IDEMPOTENT_WRITE;

        boolean isWrite() {
            return this != READ && this != LONG_READ;
        }

        boolean allowsConcurrentAttempts() {
            return this == READ || this == IDEMPOTENT_WRITE || this == VERDICT;
        }
    }

    @FunctionalInterface
    interface ResultReader<T> {
        T readResult(JsonParser parser) throws IOException;
    }

    private enum Phase {
        /** The current attempt has not been sent. */
        WAITING,
        SENT,
        /** Sent, and then cancelled too late: the answer to this attempt ends the operation. */
        SENT_LAST_ATTEMPT,
        CANCELLED,
        FINISHED
    }

    /** Ends the operation if the caller completes the future, as {@link CompletableFuture#orTimeout} does. */
    private final class ResultFuture extends OperationFuture<T> {
        ResultFuture() {
            super(Operation.this);
        }

        @Override
        public boolean complete(T value) {
            finishOperation(Phase.FINISHED);
            return super.complete(value);
        }

        @Override
        public boolean completeExceptionally(Throwable failure) {
            finishOperation(Phase.FINISHED);
            return super.completeExceptionally(failure);
        }
    }

    private static final CompletionExecutor COMPLETIONS = new CompletionExecutor();

    private final byte[] json;
    private final Kind kind;
    private final ResultReader<T> reader;
    private final long retryTimeoutNanos;
    private final OutstandingOperations.Entry entry;
    private final CompletableFuture<T> result = new ResultFuture();
    private Phase phase = Phase.WAITING;
    /** Empty while the operation is queued for its first attempt, which does not count against the retry timeout. */
    private OptionalLong firstAttemptNanos = OptionalLong.empty();

    private @Nullable NodeConnection firstNode;
    private int retryCount;
    private int failoverCount;
    /** The writes that were sent before a failover, and are still unanswered. */
    private int supersededWriteCount;
    /** The final failure, while it waits for the superseded writes to show whether the outcome is known. */
    private @Nullable SagaledgerException deferredFailure;

    private boolean mayHaveApplied;

    /** Leaves {@code entry} before the future completes. */
    Operation(
            byte[] json, Kind kind, ResultReader<T> reader, Duration retryTimeout, OutstandingOperations.Entry entry) {
        this.json = json;
        this.kind = kind;
        this.reader = reader;
        this.retryTimeoutNanos = TimeUnit.NANOSECONDS.convert(retryTimeout);
        this.entry = entry;
    }

    byte[] getJson() {
        return json;
    }

    CompletableFuture<T> getResult() {
        return result;
    }

    synchronized boolean isFinished() {
        return phase == Phase.CANCELLED || phase == Phase.FINISHED;
    }

    /** Directs the first attempt to {@code node}, unless that is null. */
    synchronized void setFirstNode(@Nullable NodeConnection node) {
        firstNode = node;
    }

    /** Returns the node of {@link #setFirstNode} once. */
    synchronized Optional<NodeConnection> takeFirstNode() {
        Optional<NodeConnection> node = Optional.ofNullable(firstNode);
        firstNode = null;
        return node;
    }

    /** Only the first call has an effect. */
    synchronized void startRetryTimeout() {
        if (firstAttemptNanos.isEmpty()) {
            firstAttemptNanos = OptionalLong.of(System.nanoTime());
        }
    }

    /** Returns whether the operation may be sent now. */
    synchronized boolean beginAttempt() {
        if (result.isDone()) {
            finishOperation(Phase.FINISHED);
        }
        if (isFinished()) {
            return false;
        }
        phase = Phase.SENT;
        return true;
    }

    /** Binds the parser's next value directly to the result type, and completes the operation with it. */
    void readResult(JsonParser parser) throws IOException {
        completeOperation(reader.readResult(parser));
    }

    void completeOperation(T value) {
        if (finishOperation(Phase.FINISHED)) {
            COMPLETIONS.execute(() -> result.complete(value));
        }
    }

    /** Records a failed attempt. Passes a delay in milliseconds to {@code retry}, or fails the operation. */
    void retryOrFail(SagaledgerException failure, LongConsumer retry) {
        long delayMillis;
        synchronized (this) {
            if (isFinished()) {
                return;
            }
            mayHaveApplied |= isWriteInFlight() && failure.isOutcomeUnknown();
            boolean lastAttempt = phase == Phase.SENT_LAST_ATTEMPT;
            phase = Phase.WAITING;
            if (lastAttempt
                    || !failure.isRetryable()
                    || isRetryTimeoutOver()
                    || (mayHaveApplied && kind == Kind.NON_IDEMPOTENT_WRITE)) {
                // A read has no effect, even if the handshake failed after its request.
                deferredFailure = !kind.isWrite()
                                && failure.isOutcomeUnknown()
                                && failure.getCause() instanceof SSLHandshakeException cause
                        ? SagaledgerException.createNotSent("unreachable", "The TLS handshake failed: " + cause, cause)
                        : failure;
                failIfResolved();
                return;
            }
            delayMillis = Backoff.drawDelayMillis(retryCount++);
        }
        retry.accept(delayMillis);
    }

    boolean allowsConcurrentAttempts() {
        return kind.allowsConcurrentAttempts();
    }

    synchronized int getFailoverCount() {
        return failoverCount;
    }

    /**
     * Returns whether the caller must start another attempt beside the current one. The superseded attempt can still
     * deliver the result, and reports a failure to {@link #endSupersededAttempt}.
     */
    synchronized boolean supersedeAttempt() {
        if (isFinished() || phase == Phase.SENT_LAST_ATTEMPT || !allowsConcurrentAttempts() || isRetryTimeoutOver()) {
            return false;
        }
        supersededWriteCount += isWriteInFlight() ? 1 : 0;
        failoverCount++;
        phase = Phase.WAITING;
        return true;
    }

    /** Records the failure of an attempt that was sent and then superseded. */
    synchronized void endSupersededAttempt(SagaledgerException failure) {
        if (kind.isWrite()) {
            supersededWriteCount--;
            mayHaveApplied |= failure.isOutcomeUnknown();
            failIfResolved();
        }
    }

    private void failIfResolved() {
        SagaledgerException failure = deferredFailure;
        if (failure != null && mayHaveApplied) {
            // A later refusal does not resolve an earlier attempt whose outcome is unknown.
            failOperation(SagaledgerException.createOutcomeUnknown(
                    "An attempt may have taken effect. The last one ended with " + failure.getMessage(), failure));
        } else if (failure != null && supersededWriteCount == 0) {
            failOperation(failure);
        }
    }

    private boolean isRetryTimeoutOver() {
        return firstAttemptNanos.isPresent() && System.nanoTime() - firstAttemptNanos.getAsLong() > retryTimeoutNanos;
    }

    void failOperation(RuntimeException failure) {
        if (finishOperation(Phase.FINISHED)) {
            // With the wrapper, callbacks get the same exception from this future and from its dependent stages.
            COMPLETIONS.execute(() -> result.completeExceptionally(new CompletionException(failure)));
        }
    }

    @Override
    public synchronized StopResult stopAttempts() {
        if (isWriteInFlight()) {
            phase = Phase.SENT_LAST_ATTEMPT;
            return StopResult.MAY_HAVE_EFFECT;
        }
        if (mayHaveApplied || supersededWriteCount > 0) {
            failOperation(SagaledgerException.createOutcomeUnknown(
                    "The operation was cancelled after an attempt that may have taken effect.", null));
            return StopResult.MAY_HAVE_EFFECT;
        }
        finishOperation(Phase.CANCELLED);
        return phase == Phase.CANCELLED ? StopResult.CANCELLED : StopResult.ENDED_WITHOUT_EFFECT;
    }

    @Override
    public void cancelFutures() {
        synchronized (this) {
            if (phase != Phase.CANCELLED) {
                return;
            }
        }
        result.completeExceptionally(new CancellationException());
    }

    private boolean isWriteInFlight() {
        return kind.isWrite() && (phase == Phase.SENT || phase == Phase.SENT_LAST_ATTEMPT);
    }

    /** Returns false if the operation had already finished. */
    private synchronized boolean finishOperation(Phase finalPhase) {
        if (isFinished()) {
            return false;
        }
        mayHaveApplied |= isWriteInFlight() || supersededWriteCount > 0;
        phase = finalPhase;
        entry.removeOperation();
        return true;
    }
}
