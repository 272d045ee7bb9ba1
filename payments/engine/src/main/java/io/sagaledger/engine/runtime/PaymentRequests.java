package io.sagaledger.engine.runtime;

import io.sagaledger.model.BranchCapture;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.group.AwaitGroupMovements;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Executes payment requests on a shard worker. */
public final class PaymentRequests {
    private static final Response UNAPPLIED_GROUP = new Response.Problem(
            ErrorCode.NO_QUORUM, "A shard has not confirmed its part of a transfer group that the cut contains.");

    private PaymentRequests() {}

    /** Runs on the thread of {@code host}, and calls {@code callback} exactly once. */
    public static void submitRequest(
            ShardHost host, Principal principal, Request request, Consumer<Response> callback) {
        submitRequest(host, principal, request, RequestSource.SINGLE_REQUEST, callback);
    }

    public static void submitRequest(
            ShardHost host, Principal principal, Request request, RequestSource source, Consumer<Response> callback) {
        if (request instanceof GetStatus) {
            host.collectSiteStatuses(statuses -> callback.accept(new Response.SiteStatus(statuses)));
        } else if (request.getSpec().authorization() == Authorization.OPERATOR && !principal.isOperator()) {
            // Every shard would refuse it too, but a query only after it has taken a cut.
            callback.accept(Problems.createOperatorRequired("operation=" + request.getSpec()));
        } else if (request.getSpec().shardKey() == ShardKey.CUT) {
            host.submitRequest(
                    principal, request, response -> awaitGroupMovements(host, (Response) response, callback));
        } else {
            host.submitRequest(principal, request, source, response -> callback.accept((Response) response));
        }
    }

    /** Delays the result of a cut until the movements that it has counted in advance are applied, so that no later read precedes it. */
    private static void awaitGroupMovements(ShardHost host, Response response, Consumer<Response> callback) {
        if (!(response instanceof Response.WithBranches(Response result, List<BranchCapture> branches, boolean _))) {
            callback.accept(response);
            return;
        }
        Map<Integer, List<TransferId>> groupIdsByShard = branches.stream()
                .collect(Collectors.groupingBy(
                        BranchCapture::shard,
                        TreeMap::new,
                        Collectors.mapping(BranchCapture::groupId, Collectors.toList())));
        List<MachineResponse> replies = new ArrayList<>();
        groupIdsByShard.forEach((shard, groupIds) ->
                host.submitRequest(Principal.OPERATOR, new AwaitGroupMovements(shard, groupIds), reply -> {
                    replies.add(reply);
                    if (replies.size() == groupIdsByShard.size()) {
                        callback.accept(
                                replies.stream().anyMatch(MachineResponse::isProblem) ? UNAPPLIED_GROUP : result);
                    }
                }));
    }
}
