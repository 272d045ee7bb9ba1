package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.RouteCall;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Searches all shards for the returns of a payment whose record, which named their shard, is deleted. */
public final class ShardSearch {
    private final Consumer<Response> callback;
    private int remainingShardCount;
    private Response failure = Problems.TRANSFER_NOT_FOUND;

    private ShardSearch(int shardCount, Consumer<Response> callback) {
        this.callback = callback;
        remainingShardCount = shardCount;
    }

    /** Reads every shard, and passes the first response that is no problem to {@code callback}, or else a problem. */
    public static void searchShards(
            RouteCall call, int shardCount, IntFunction<Request> readFactory, Consumer<Response> callback) {
        call.runFanOut(shardCount, () -> {
            var search = new ShardSearch(shardCount, callback);
            for (int shard = 0; shard < shardCount; shard++) {
                call.submitRequest(call.getPrincipal(), readFactory.apply(shard), search::onShardResponse);
            }
        });
    }

    private void onShardResponse(Response response) {
        if (remainingShardCount == 0) {
            return;
        }
        if (!(response instanceof Response.Problem)) {
            remainingShardCount = 0;
            callback.accept(response);
            return;
        }
        // A shard that did not answer may have the result, so its error takes precedence over "not found".
        if (!Problems.isTransferNotFound(response)) {
            failure = response;
        }
        if (--remainingShardCount == 0) {
            callback.accept(failure);
        }
    }
}
