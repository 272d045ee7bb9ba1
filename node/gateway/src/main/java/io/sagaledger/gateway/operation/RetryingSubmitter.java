package io.sagaledger.gateway.operation;

import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.GetRecallTotal;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.ReturnRequest;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Submits the requests of a batch that can wait, and repeats those that a full queue on their way has refused. */
public final class RetryingSubmitter implements RequestSubmitter {
    private static final long RETRY_INTERVAL_MILLIS = 20;
    private static final int MAX_RETRIES_PER_INTERVAL = 4_096;

    /** Ends the retries if nothing else is answered for this long, as when the participant's approval endpoint has failed. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final RequestSubmitter backend;
    private final EventExecutor eventLoop;
    private final BooleanSupplier cancelled;
    private final ArrayDeque<Runnable> retries = new ArrayDeque<>(0);
    private boolean progressed = true;
    private long progressNanos;

    public RetryingSubmitter(RequestSubmitter backend, EventExecutor eventLoop, BooleanSupplier cancelled) {
        this.backend = backend;
        this.eventLoop = eventLoop;
        this.cancelled = cancelled;
    }

    /** Returns whether the batch should start no further line. */
    public boolean hasWaitingRequests() {
        return !retries.isEmpty();
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        backend.submitRequest(principal, request, wrapCallback(principal, request, callback));
    }

    @Override
    public Consumer<Response> wrapCallback(Principal principal, Request request, Consumer<Response> callback) {
        // A refund or recall restarts as a whole, because each of these requests carries values that an earlier one has
        // read.
        if (request instanceof GetRefundOriginal
                || request instanceof GetRefundTotal
                || request instanceof GetRecallTotal
                || request instanceof ReturnRequest) {
            return callback;
        }
        return response -> {
            boolean refused = Problems.isOverloaded(response);
            progressed |= !refused;
            if (!refused || !tryScheduleRetry(() -> submitRequest(principal, request, callback))) {
                callback.accept(response);
            }
        };
    }

    @Override
    public boolean tryScheduleRetry(Runnable retry) {
        if (cancelled.getAsBoolean() || isStalled()) {
            return false;
        }
        if (retries.isEmpty()) {
            scheduleRetries();
        }
        retries.add(retry);
        return true;
    }

    @Override
    public void recordProgress() {
        progressed = true;
    }

    private boolean isStalled() {
        long nowNanos = System.nanoTime();
        if (progressed) {
            progressed = false;
            progressNanos = nowNanos;
        }
        return nowNanos - progressNanos > STALL_TIMEOUT_NANOS;
    }

    private void scheduleRetries() {
        var _ = eventLoop.schedule(this::runRetries, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void runRetries() {
        for (int count = Math.min(retries.size(), MAX_RETRIES_PER_INTERVAL); count > 0; count--) {
            retries.remove().run();
        }
        if (!retries.isEmpty()) {
            scheduleRetries();
        }
    }
}
