package io.sagaledger.gateway.api;

import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.HttpReply;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.InputFence;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorAction;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.replica.machine.Principal;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs extra routes, and records their calls in the audit log. Confined to one event loop. */
final class ExtraRouteAuditor {
    private static final int MAX_DETAIL_LENGTH = 256;
    private static final int MAX_PARAMETER_COUNT = 4;

    private final LoopContext context;

    ExtraRouteAuditor(LoopContext context) {
        this.context = context;
    }

    CompletionStage<HttpReply> executeRoute(
            ExtraRoute route, Exchange exchange, Principal principal, Map<String, String> parameters, byte[] body) {
        Runnable deadlineCheck = route.fenced() ? InputFence.startDeadline(exchange) : () -> {};
        Supplier<CompletionStage<HttpReply>> handler = () -> {
            deadlineCheck.run();
            return route.handler().handleRequest(parameters, body, deadlineCheck);
        };
        ExtraRoute.Auditing auditing = route.auditing();
        if (auditing == null) {
            return handler.get();
        }
        var request = new RecordAction(principal.tokenId(), describeCall(auditing.action(), route, parameters, body));
        if (auditing.deferred()) {
            return context.gateway()
                    .backend()
                    .refreshOperatorTokens()
                    .thenComposeAsync(
                            hasMajority -> {
                                Response.Problem refusal = findRefusal(principal, hasMajority);
                                return refusal == null
                                        ? handler.get()
                                        : CompletableFuture.completedFuture(
                                                new HttpReply.Problem(ApiException.of(refusal)));
                            },
                            context.eventLoop())
                    .thenApplyAsync(
                            reply -> {
                                if (reply instanceof HttpReply.Content) {
                                    context.gateway().backend().recordActionLater(request);
                                }
                                return reply;
                            },
                            context.eventLoop());
        }
        CompletableFuture<Response> recorded = new CompletableFuture<>();
        context.backendClient().submitRequest(principal, request, recorded::complete);
        return recorded.thenCompose(response -> {
            if (isRefusal(response)) {
                return CompletableFuture.completedFuture(
                        new HttpReply.Problem(ApiException.of((Response.Problem) response)));
            }
            // An interruption can also fall into the wait for the record. A deferred route omits this check, because it
            // must work without a quorum.
            if (route.fenced()) {
                InputFence.checkInput(exchange);
            }
            return handler.get();
        });
    }

    /** No shard checks the token of a route with deferred auditing, so the connected nodes do. */
    private Response.@Nullable Problem findRefusal(Principal principal, boolean hasMajority) {
        if (context.gateway().settings().getOperatorTokens().findRole(principal) == null) {
            return Credential.INVALID_TOKEN;
        }
        return hasMajority
                ? null
                : new Response.Problem(
                        ErrorCode.NO_QUORUM,
                        "This node reaches fewer than two other sites, so it cannot verify the token. The request had no effect.");
    }

    /** A conflict means that the feature level of the audit log is not active yet. */
    private static boolean isRefusal(Response response) {
        return response instanceof Response.Problem problem && problem.code() != ErrorCode.CONFLICT;
    }

    private static OperatorAction describeCall(
            String name, ExtraRoute route, Map<String, String> parameters, byte[] body) {
        // The segment after the version is the resource.
        var action = new OperatorAction(name, Route.splitPath(route.pathPattern())[2]);
        for (String parameter : parameters.keySet().stream()
                .sorted(Comparator.comparing(
                        (String key) -> !route.pathPattern().contains("{" + key + "}")))
                .limit(MAX_PARAMETER_COUNT)
                .toList()) {
            action = action.withText(truncateText(parameter), truncateText(parameters.getOrDefault(parameter, "")));
        }
        return action.withText(
                "body", body.length == 0 ? null : truncateText(new String(body, StandardCharsets.UTF_8).strip()));
    }

    private static String truncateText(String text) {
        return text.substring(
                0, text.offsetByCodePoints(0, Math.min(MAX_DETAIL_LENGTH, text.codePointCount(0, text.length()))));
    }
}
