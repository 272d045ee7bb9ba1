package io.sagaledger.gateway.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.http.HttpViolation;
import io.sagaledger.gateway.http.RequestHandler;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.api.Field;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Routes and authenticates the requests of one event loop. */
public final class HttpRouter implements RequestHandler {
    /** More than any route has, so that a request whose further parameters are ignored is invalid anyway. */
    private static final int MAX_QUERY_PARAMETERS = 32;

    /** No participant has this id. A share of their own keeps viewers and scrapers from locking out the admins. */
    private static final int READ_ONLY_OPERATOR_SHARE_ID = Integer.MAX_VALUE;

    private final LoopContext context;
    private final Responder responder;
    private final RouteTable routeTable;

    public HttpRouter(
            GatewayContext gateway,
            EventExecutor eventLoop,
            FlushQueue flushQueue,
            List<ExtraRoute> extraRoutes,
            EventFeed eventFeed) {
        context = LoopContext.create(gateway, eventLoop, flushQueue);
        responder = context.responder();
        List<Route> routes = new ArrayList<>();
        for (Operation operation : Operation.ALL) {
            // A read uses POST if its input must stay out of the URL.
            boolean write = !operation.route().getMethod().equals("GET")
                    && operation.spec().workClass() != WorkClass.READ;
            routes.add(new Route(
                    operation.route().getMethod(),
                    Route.splitPath(operation.route().getPathPattern()),
                    operation.getAccess(),
                    write,
                    operation.route().parameterFields().contains(Field.IF_MATCH),
                    new OperationEndpoint(context, operation)::serveRequest));
        }
        // Each line is authorized separately.
        routes.add(new Route(
                "POST",
                Route.splitPath("/v1/batch"),
                Access.AUTHENTICATED,
                false,
                false,
                request -> BatchOpener.openBatch(context, request)));
        EventRouter events = new EventRouter(context, eventFeed);
        routes.add(Route.of(
                "GET", "/v1/events", Access.AUTHENTICATED, request -> EventStreamOpener.openStream(events, request)));
        routes.add(Route.of(
                "GET", "/v1/messages", Access.AUTHENTICATED, request -> MessageStream.openStream(context, request)));
        routes.add(Route.of(
                "POST",
                "/v1/messages/acknowledgements",
                Access.AUTHENTICATED,
                request -> MessageAcknowledgements.serveRequest(context, request)));
        routes.add(Route.of("POST", "/v1/iso20022", Access.AUTHENTICATED, new IsoEndpoint(context)::serveRequest));
        routes.add(Route.of(
                "GET",
                "/v1/windows/{id}/statement",
                Access.AUTHENTICATED,
                request -> StatementStream.openStream(context, request)));
        routes.addAll(new NodeEndpoints(context).createRoutes(extraRoutes));
        routeTable = new RouteTable(routes);
    }

    @Override
    public void onRequest(Exchange exchange) {
        HttpViolation violation = exchange.getHead().violation();
        if (violation != null) {
            onViolation(exchange, violation);
            return;
        }
        RouteTable.Match match;
        Map<String, List<String>> query;
        try {
            QueryStringDecoder target = new QueryStringDecoder(
                    RequestTarget.normalizeUri(exchange.getHead().uri()),
                    StandardCharsets.UTF_8,
                    true,
                    MAX_QUERY_PARAMETERS,
                    true);
            match = routeTable.matchPath(target.rawPath());
            query = target.parameters();
        } catch (IllegalArgumentException exception) {
            onViolation(exchange, HttpViolation.ofMalformedRequest("invalid percent-encoding or UTF-8 in the URI"));
            return;
        }
        for (Route route : match.routes()) {
            if (route.matchesMethod(exchange.getHead().method())) {
                authenticateRequest(
                        route,
                        exchange,
                        credential -> serveRequest(
                                route,
                                new ApiRequest(
                                        exchange, credential, route.extractParameters(match.segments()), query)));
                return;
            }
        }
        rejectUnrouted(exchange, match);
    }

    @Override
    public void onViolation(Exchange exchange, HttpViolation violation) {
        responder.sendResult(exchange, ApiException.of(violation.status(), violation.code(), violation.detail()));
    }

    @Override
    public void onMemoryExhausted(Exchange exchange) {
        responder.sendResult(exchange, MemoryWaiter.createRefusal());
    }

    @Override
    public boolean isAuthenticated(@Nullable CharSequence authorization) {
        return context.authenticator().isKnownToken(authorization);
    }

    private void authenticateRequest(Route route, Exchange exchange, Consumer<Credential> onSuccess) {
        if (route.access() == Access.PUBLIC) {
            onSuccess.accept(Credential.ANONYMOUS);
        } else {
            context.authenticator()
                    .authenticateToken(exchange, onSuccess, failure -> responder.sendResult(exchange, failure));
        }
    }

    private void serveRequest(Route route, ApiRequest request) {
        if (request.exchange().isClosed()) {
            return;
        }
        try {
            route.access()
                    .checkPrincipal(
                            request.credential().principal(),
                            route.write(),
                            context.gateway().settings());
            if (request.exchange().getHead().ifMatch() != null
                    && !route.conditional()
                    && !route.method().equals("GET")) {
                throw ApiException.ofInvalidField("If-Match", "is not supported by this operation");
            }
            if (route.access() != Access.PUBLIC
                    && !request.exchange()
                            .getMemory()
                            .tryAssignParticipant(
                                    request.credential().principal().participantId(),
                                    selectMemoryShare(request.credential().principal()))) {
                throw MemoryWaiter.createRefusal();
            }
            route.endpoint().accept(request);
        } catch (RuntimeException exception) {
            responder.sendFailure(request.exchange(), exception);
        }
    }

    private int selectMemoryShare(Principal principal) {
        return principal.isOperator()
                        && context.gateway().settings().getOperatorTokens().findRole(principal) != OperatorRole.ADMIN
                ? READ_ONLY_OPERATOR_SHARE_ID
                : principal.participantId();
    }

    private void rejectUnrouted(Exchange exchange, RouteTable.Match match) {
        String[] segments = match.segments();
        String methods = match.routes().stream()
                .map(route -> route.matchesMethod("HEAD") ? "GET, HEAD" : route.method())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
        if (methods.isEmpty()) {
            boolean trailingSlash = segments.length > 2 && segments[segments.length - 1].isEmpty();
            String hint = trailingSlash ? "remove the trailing slash or see /openapi.yaml" : "see /openapi.yaml";
            responder.sendResult(exchange, ApiException.of(404, "route_not_found", "no route has this path; " + hint));
        } else {
            responder.sendResult(
                    exchange,
                    ApiException.of(405, "method_not_allowed", "this path supports only " + methods),
                    Map.of("allow", methods));
        }
    }
}
