package io.sagaledger.gateway.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.http.RequestHandler;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Routes and authenticates the requests of one event loop. */
public final class HttpRouter implements RequestHandler {
    private final LoopContext context;
    private final Responder responder;
    private final List<Route> routes = new ArrayList<>();

    public HttpRouter(
            GatewayContext gateway, EventExecutor eventLoop, FlushQueue flushQueue, List<ExtraRoute> extraRoutes) {
        context = LoopContext.create(gateway, eventLoop, flushQueue);
        responder = context.responder();
        for (Operation operation : Operation.values()) {
            routes.add(Route.of(
                    operation.getMethod(),
                    operation.getPathPattern(),
                    operation.getAccess(),
                    new OperationEndpoint(context, operation)::serveRequest));
        }
        routes.add(Route.of(
                "POST", "/v1/batch", Access.AUTHENTICATED, request -> BatchStream.openStream(context, request)));
        routes.add(Route.of(
                "GET", "/v1/events", Access.AUTHENTICATED, request -> EventStreamOpener.openStream(context, request)));
        routes.addAll(new NodeEndpoints(context).createRoutes(extraRoutes));
    }

    @Override
    public void onRequest(Exchange exchange) {
        String[] segments;
        Map<String, List<String>> query;
        try {
            QueryStringDecoder target = new QueryStringDecoder(
                    exchange.getHead().uri(), StandardCharsets.UTF_8, true, Integer.MAX_VALUE, true);
            segments = Route.splitPath(target.rawPath());
            query = target.parameters();
        } catch (IllegalArgumentException exception) {
            onMalformedRequest(exchange, "invalid percent-encoding in the URI");
            return;
        }
        for (Route route : routes) {
            if (route.matchesPath(segments)
                    && route.matchesMethod(exchange.getHead().method())) {
                authenticateRequest(
                        route,
                        exchange,
                        credential -> serveRequest(
                                route, new ApiRequest(exchange, credential, route.extractParameters(segments), query)));
                return;
            }
        }
        rejectUnrouted(exchange, segments);
    }

    @Override
    public void onMalformedRequest(Exchange exchange, String detail) {
        responder.sendResult(exchange, ApiException.of(ErrorCode.INVALID_REQUEST, "malformed HTTP request: " + detail));
    }

    private void authenticateRequest(Route route, Exchange exchange, Consumer<Credential> onSuccess) {
        if (route.access() == Access.PUBLIC) {
            onSuccess.accept(Credential.ANONYMOUS);
        } else {
            context.authenticator()
                    .authenticateToken(
                            exchange.getHead().authorization(),
                            onSuccess,
                            failure -> responder.sendResult(exchange, failure));
        }
    }

    private void serveRequest(Route route, ApiRequest request) {
        if (request.exchange().isClosed()) {
            return;
        }
        try {
            if (route.access() == Access.OPERATOR
                    && !request.credential().principal().isOperator()) {
                throw ApiException.of(ErrorCode.FORBIDDEN, "this route needs the operator token");
            }
            route.endpoint().accept(request);
        } catch (RuntimeException exception) {
            responder.sendFailure(request.exchange(), exception);
        }
    }

    private void rejectUnrouted(Exchange exchange, String[] segments) {
        String methods = routes.stream()
                .filter(route -> route.matchesPath(segments))
                .map(Route::method)
                .distinct()
                .collect(Collectors.joining(", "));
        if (methods.isEmpty()) {
            responder.sendResult(
                    exchange, ApiException.of(404, "route_not_found", "no route has this path; see /openapi.yaml"));
        } else {
            responder.sendResult(
                    exchange,
                    ApiException.of(405, "method_not_allowed", "this path supports only " + methods),
                    Map.of("allow", methods));
        }
    }
}
