package io.sagaledger.gateway.api;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.HttpReply;
import io.sagaledger.gateway.http.RequestMemory;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the probes, the metrics, the OpenAPI file and the node's extra routes. */
final class NodeEndpoints {
    private static final HttpReply PROBE_PASSED =
            HttpReply.ofJson("{\"status\":\"ok\"}\n".getBytes(StandardCharsets.UTF_8));
    private static final HttpReply NOT_READY = HttpReply.ofProblem(
            503,
            "not_ready",
            "this node is drained, stopping, behind, slower than others of its site or without a majority, or its certificate has expired");
    private static final HttpReply NOT_CAUGHT_UP =
            HttpReply.ofProblem(503, "not_ready", "this node cannot serve every shard");
    private static final HttpReply OPENAPI_FILE = HttpReply.ofContent("application/yaml", readOpenApiFile());

    /** A larger reply to a GET is refused if its excess does not fit. */
    private static final long ESTIMATED_REPLY_BYTES = 256 << 10;

    private final LoopContext context;
    private final Backend backend;
    private final ExtraRouteAuditor auditor;

    NodeEndpoints(LoopContext context) {
        this.context = context;
        this.auditor = new ExtraRouteAuditor(context);
        this.backend = context.gateway().backend();
    }

    List<Route> createRoutes(List<ExtraRoute> extraRoutes) {
        List<Route> routes = new ArrayList<>();
        routes.add(createGetRoute("/healthz", Access.PUBLIC, () -> PROBE_PASSED));
        routes.add(Route.of(
                "GET",
                "/readyz",
                Access.PUBLIC,
                request -> context.responder().sendReply(request.exchange(), checkReadiness(request))));
        routes.add(createGetRoute("/openapi.yaml", Access.PUBLIC, () -> OPENAPI_FILE));
        routes.add(Route.of("GET", "/metrics", Access.METRICS, this::serveMetrics));
        for (ExtraRoute route : extraRoutes) {
            routes.add(Route.of(
                    route.method(), route.pathPattern(), route.access(), request -> serveExtraRoute(route, request)));
        }
        return routes;
    }

    private Route createGetRoute(String path, Access access, Supplier<HttpReply> replySupplier) {
        return Route.of(
                "GET", path, access, request -> context.responder().sendReply(request.exchange(), replySupplier.get()));
    }

    private HttpReply checkReadiness(ApiRequest request) {
        String caughtUp =
                request.query().getOrDefault("caught_up", List.of("false")).getLast();
        if (!caughtUp.equals("true") && !caughtUp.equals("false")) {
            return HttpReply.ofProblem(ErrorCode.INVALID_REQUEST, "caught_up must be true or false");
        }
        // A slow node is not ready, but it is caught up, and must not block a rolling restart.
        if (caughtUp.equals("true") ? backend.isCaughtUp() : backend.isReady()) {
            return PROBE_PASSED;
        }
        return backend.isReady() ? NOT_CAUGHT_UP : NOT_READY;
    }

    /** Formatting the series of thousands of participants would delay the payments on this event loop. */
    private void serveMetrics(ApiRequest request) {
        serveWithReservation(request, () -> CompletableFuture.supplyAsync(this::formatMetrics));
    }

    /** The reservation limits how many replies one caller can have under construction. */
    private void serveWithReservation(ApiRequest request, Supplier<CompletionStage<HttpReply>> handler) {
        RequestMemory memory = request.exchange().getMemory();
        if (!memory.tryStartOperation(ESTIMATED_REPLY_BYTES)) {
            throw MemoryWaiter.createRefusal();
        }
        var _ = CompletableFuture.completedFuture(handler)
                .thenCompose(Supplier::get)
                .whenCompleteAsync(
                        createReplySender(request).andThen((_, _) -> memory.endOperation()), this::executeOnEventLoop);
    }

    private BiConsumer<HttpReply, @Nullable Throwable> createReplySender(ApiRequest request) {
        return (reply, failure) -> {
            if (failure == null) {
                context.responder().sendReply(request.exchange(), reply);
            } else {
                context.responder().sendFailure(request.exchange(), failure);
            }
        };
    }

    private HttpReply formatMetrics() {
        String text = context.gateway().metrics().formatText(backend.collectMetrics());
        return HttpReply.ofContent(PrometheusTextFormatWriter.CONTENT_TYPE, text.getBytes(StandardCharsets.UTF_8));
    }

    private void serveExtraRoute(ExtraRoute route, ApiRequest request) {
        Map<String, String> parameters = new HashMap<>(request.pathParameters());
        request.query().forEach((name, values) -> parameters.putIfAbsent(name, values.getFirst()));
        Principal principal = request.credential().principal();
        if (route.access() == Access.PUBLIC) {
            var _ = auditor.executeRoute(route, request.exchange(), principal, parameters, new byte[0])
                    .whenCompleteAsync(createReplySender(request), this::executeOnEventLoop);
        } else {
            BodyAggregator.readBody(
                    context,
                    request,
                    body -> serveWithReservation(
                            request,
                            () -> auditor.executeRoute(route, request.exchange(), principal, parameters, body)));
        }
    }

    /** Queued tasks would keep an unbounded number of anonymous requests reachable. */
    private void executeOnEventLoop(Runnable task) {
        if (context.eventLoop().inEventLoop()) {
            task.run();
        } else {
            context.eventLoop().execute(task);
        }
    }

    private static byte[] readOpenApiFile() {
        try (InputStream input = Objects.requireNonNull(NodeEndpoints.class.getResourceAsStream("/openapi.yaml"))) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
