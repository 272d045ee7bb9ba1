package io.sagaledger.engine.runtime;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/** Executes payment requests on a shard worker. */
public final class PaymentRequests {
    private PaymentRequests() {}

    /** Runs on the thread of {@code host}, and calls {@code callback} exactly once. */
    public static void submitRequest(
            ShardHost host, Principal principal, Request request, Consumer<Response> callback) {
        if (request instanceof Request.GetStatus) {
            host.collectSiteStatuses(statuses -> callback.accept(new Response.SiteStatus(statuses)));
        } else if (request instanceof Request.GetAudit && !principal.isOperator()) {
            callback.accept(new Response.Problem(ErrorCode.FORBIDDEN, "Only the operator may audit."));
        } else {
            host.submitRequest(principal, request, response -> callback.accept((Response) response));
        }
    }
}
