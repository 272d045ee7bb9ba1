package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/** Runs a route as one step of {@code parent}, and passes its result to {@code callback} instead of ending that call. */
record NestedCall(RouteCall parent, Consumer<View> callback) implements RouteCall {
    /** Runs {@code operation}, whose refusal of {@code fields} also reaches the callback of {@code call}. */
    static void executeRoute(Operation operation, Fields fields, RouteCall call) {
        try {
            operation.route().handler().executeRoute(fields, call);
        } catch (ApiException refusal) {
            call.sendView(refusal.toProblem());
        }
    }

    @Override
    public Principal getPrincipal() {
        return parent.getPrincipal();
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> responseCallback) {
        parent.submitRequest(principal, request, responseCallback);
    }

    @Override
    public void submitRequest(Request request) {
        submitRequest(getPrincipal(), request, this::sendView);
    }

    @Override
    public void runFanOut(int shardCount, Runnable task) {
        parent.runFanOut(shardCount, task);
    }

    @Override
    public void sendView(View view) {
        callback.accept(view instanceof View.RefundedTransfer refunded ? refunded.transfer() : view);
    }
}
