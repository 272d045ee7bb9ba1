package io.sagaledger.engine.runtime;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/** Executes payment requests on a shard worker. */
public final class PaymentRequests {
    private PaymentRequests() {}

    /** Runs on the thread of {@code host}, and calls {@code callback} exactly once. */
    public static void submitRequest(
            ShardHost host, Principal principal, Request request, Consumer<Response> callback) {
        if (request instanceof GetStatus) {
            host.collectSiteStatuses(statuses -> callback.accept(new Response.SiteStatus(statuses)));
        } else if (request.getSpec().authorization() == Authorization.OPERATOR && !principal.isOperator()) {
            // Every shard would refuse it too, but a query only after it has taken a cut.
            callback.accept(Problems.createOperatorRequired("operation=" + request.getSpec()));
        } else {
            host.submitRequest(principal, request, response -> callback.accept((Response) response));
        }
    }
}
