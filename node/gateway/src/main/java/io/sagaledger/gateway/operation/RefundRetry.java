package io.sagaledger.gateway.operation;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/**
 * Answers a refund request whose original transfer is not found. It may be the retry of a refund that has outlived the record of its
 * original. Only that record named the account that scopes the key, so every shard is asked for the account.
 */
final class RefundRetry {
    private final BackendClient client;
    private final Principal principal;
    private final TransferAuthorizer.Refund refund;
    private final Consumer<Response> callback;
    private int remainingShardCount;
    private Response failure = TransferAuthorizer.TRANSFER_NOT_FOUND;

    RefundRetry(
            BackendClient client, Principal principal, TransferAuthorizer.Refund refund, Consumer<Response> callback) {
        this.client = client;
        this.principal = principal;
        this.refund = refund;
        this.callback = callback;
    }

    void searchShards(int shardCount) {
        remainingShardCount = shardCount;
        for (int shard = 0; shard < shardCount; shard++) {
            client.submitRequest(
                    Principal.OPERATOR,
                    new Request.FindRefundPayer(shard, refund.original(), true),
                    this::onShardResponse);
        }
    }

    private void onShardResponse(Response response) {
        if (remainingShardCount == 0) {
            return;
        }
        if (response instanceof Response.Account payer) {
            remainingShardCount = 0;
            findRefund(payer);
            return;
        }
        // A shard that did not answer may have the refund, so its error takes precedence over "not found".
        if (!TransferAuthorizer.isNotFound(response)) {
            failure = response;
        }
        if (--remainingShardCount == 0) {
            callback.accept(failure);
        }
    }

    private void findRefund(Response.Account payer) {
        if (principal.canAccess(payer.participantId())) {
            client.submitRequest(
                    principal,
                    new Request.FindTransfer(payer.id(), refund.key(), true),
                    response -> onKeyLookup(payer.id(), response));
        } else {
            callback.accept(TransferAuthorizer.TRANSFER_NOT_FOUND);
        }
    }

    private void onKeyLookup(long payer, Response response) {
        if (response instanceof Response.Transfer stored) {
            // The shard compares the retry and waits for the outcome. Should the key expire first,
            // originalFinishedAtMillis=0
            // is outside the refund window, so no second refund can start.
            client.submitRequest(
                    principal,
                    new Request.CreateRefund(
                            payer, refund.key(), stored.payee(), refund.amount(), refund.original(), 0, 0),
                    callback);
        } else {
            callback.accept(TransferAuthorizer.isNotFound(response) ? TransferAuthorizer.TRANSFER_NOT_FOUND : response);
        }
    }
}
