package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.replica.machine.Principal;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call whose writes are submitted with its deadline and its optional idempotency key.
 *
 * @param expiryNanos the time from which no owner applies the writes
 */
record FencedCall(
        RouteCall call,
        long deadlineMillis,
        long waitMillis,
        @Nullable String key,
        @Nullable Long expectedVersion,
        long expiryNanos,
        ScheduledExecutorService eventLoop)
        implements RouteCall {
    /** Bounds how far an owner's log time is behind this node's estimate, including a log clock that slews during the timeout. */
    private static final long CLOCK_MARGIN_MILLIS = 500;

    private static final long EXPIRED_DEADLINE_MILLIS = 1;

    /** Refuses a call that has waited through an interruption, because its client may since have sent later writes to another node. */
    static FencedCall create(
            RouteCall call, Fields fields, Exchange exchange, Backend backend, ScheduledExecutorService eventLoop) {
        String key = fields.hasValue(Field.KEY) ? fields.getKeySpelling() : null;
        long version =
                fields.getIntegerOrDefault(Field.IF_MATCH, 0, RequestFields.MAX_INTEGER, UpdateAccount.ANY_VERSION);
        // The clock is read first, so that a pause after the check counts against the deadline.
        long deadlineMillis = backend.getLogTimeMillis() + FencedWrite.TIMEOUT_MILLIS;
        long inputWaitMillis = InputFence.checkInput(exchange);
        long expiryNanos =
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FencedWrite.TIMEOUT_MILLIS + CLOCK_MARGIN_MILLIS);
        long waitMillis = Math.min(inputWaitMillis, FencedWrite.TIMEOUT_MILLIS);
        return new FencedCall(
                call,
                deadlineMillis,
                waitMillis,
                key,
                version == UpdateAccount.ANY_VERSION ? null : version,
                expiryNanos,
                eventLoop);
    }

    @Override
    public Principal getPrincipal() {
        return call.getPrincipal();
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        call.submitRequest(principal, fenceRequest(request), response -> {
            if (response instanceof Response.Problem problem && problem.code() == ErrorCode.OUTCOME_UNKNOWN) {
                // The write can still be on its way to the log, where it would undo the client's next update.
                var _ = eventLoop.schedule(
                        () -> callback.accept(response), expiryNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } else {
                callback.accept(response);
            }
        });
    }

    @Override
    public void submitRequest(Request request) {
        submitRequest(getPrincipal(), request, call::sendView);
    }

    /** An owner looks up the key before it checks the deadline, so an expired write is a lookup that release 0.5.0 also answers. */
    @Override
    public void findKeyedResponse(Request.Fenceable write, Consumer<@Nullable Response> callback) {
        if (key == null) {
            callback.accept(null);
            return;
        }
        call.submitRequest(
                getPrincipal(),
                new FencedWrite(write, EXPIRED_DEADLINE_MILLIS, key),
                response -> callback.accept(FencedWrite.EXPIRED.equals(response) ? null : response));
    }

    @Override
    public void sendView(View view) {
        call.sendView(view);
    }

    /** An account's update carries its own condition, which needs no feature level. */
    private Request fenceRequest(Request request) {
        return request instanceof Request.Fenceable write
                ? new FencedWrite(
                        write, deadlineMillis, key, waitMillis, write instanceof UpdateAccount ? null : expectedVersion)
                : request;
    }
}
