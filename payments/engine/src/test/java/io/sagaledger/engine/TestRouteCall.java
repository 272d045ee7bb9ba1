package io.sagaledger.engine;

import io.sagaledger.model.IsoData;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.Consumer;

/** Runs the handler of a route against a {@link TestCluster}, as a gateway would. */
final class TestRouteCall implements RouteCall {
    private final TestCluster cluster;
    private final Principal caller;
    private final ArrayDeque<Runnable> submissions = new ArrayDeque<>();
    private View result;

    TestRouteCall(TestCluster cluster, Principal caller) {
        this.cluster = cluster;
        this.caller = caller;
    }

    TestRouteCall(TestCluster cluster, Principal caller, OperationSpec<?> spec, Map<Field, Object> values) {
        this(cluster, caller);
        spec.routes().getFirst().handler().executeRoute(createFields(values), this);
    }

    /** Executes the oldest request that the handler has submitted. */
    void executeNextRequest() {
        submissions.remove().run();
    }

    boolean hasEnded() {
        return result != null;
    }

    View awaitResult() {
        while (result == null) {
            executeNextRequest();
        }
        return result;
    }

    private static RequestFields createFields(Map<Field, Object> values) {
        InvocationHandler handler = (proxy, method, arguments) -> method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : switch (method.getName()) {
                    case "getShardCount" -> TestCluster.SHARDING.shardCount();
                    case "getMetadata" -> values.getOrDefault(Field.METADATA, Metadata.EMPTY);
                    case "getKeySpelling" -> values.get(Field.KEY);
                    case "getIsoData" ->
                        String.valueOf(values.get(Field.KEY)).startsWith("pacs.004") ? IsoData.EMPTY : null;
                    case "isAlternativeSelected" -> arguments[2].equals(values.get((Field) arguments[0]));
                    case "hasValue", "hasObject", "isPresent" -> values.containsKey((Field) arguments[0]);
                    default -> values.get((Field) arguments[0]);
                };
        return (RequestFields) Proxy.newProxyInstance(
                RequestFields.class.getClassLoader(), new Class<?>[] {RequestFields.class}, handler);
    }

    @Override
    public Principal getPrincipal() {
        return caller;
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        submissions.add(() -> {
            // Messages stay in transit while a handler confirms a read.
            Response response = request instanceof GetRefundOriginal
                    ? cluster.submitRequest(principal, request)
                    : cluster.awaitResponse(principal, wrapPaymentReturn(request));
            if (response instanceof Response.MessageOutcome outcome && outcome.transferId() != null) {
                response = cluster.getTransfer(outcome.transferId());
            }
            if (response == null) {
                submitRequest(principal, request, callback);
            } else {
                callback.accept(response);
            }
        });
    }

    /** From level 6, a gateway submits the write of a pacs.004 as part of its message. */
    private Request wrapPaymentReturn(Request request) {
        if (cluster.getOwner(0).machine.getFeatureLevel() < FeatureLevel.LEVEL_6) {
            return request;
        }
        return switch (request) {
            case CreateRefund refund
            when refund.attributes().getReturnKey() != null ->
                new ExecuteMessage(createScope(refund.account(), refund.key()), refund, null);
            case AcceptHold accept
            when accept.returnKey() != null ->
                new ExecuteMessage(
                        createScope(cluster.getTransfer(accept.id()).payer(), accept.returnKey()), accept, null);
            default -> request;
        };
    }

    private ExecuteMessage.Scope createScope(long account, String key) {
        return new ExecuteMessage.Scope(
                new MessageKey(caller.participantId(), PackedKey.of(key), 0), 0, account, key, null);
    }

    @Override
    public void submitRequest(Request request) {
        submitRequest(caller, request, this::sendView);
    }

    @Override
    public void sendView(View view) {
        result = view;
    }
}
