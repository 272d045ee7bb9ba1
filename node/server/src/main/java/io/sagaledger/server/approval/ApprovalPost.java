package io.sagaledger.server.approval;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.TransferId;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One attempt to post a batch. Whichever of the response, a failure and the timeout comes first completes {@code result}. */
record ApprovalPost(
        ApprovalBatch batch,
        CompletableFuture<Map<TransferId, ApprovalBatch.Answer>> result,
        MemoryBudget.Reservation memory) {
    /** Reserves memory until the post ends. Fails the post and returns false if there is none. */
    boolean reserveOrFail(long byteCount) {
        if (!result.isDone() && !memory.tryReserve(byteCount)) {
            recordFailure("the endpoint's open posts exceed their share of the node's memory");
        }
        return !result.isDone();
    }

    void recordUnavailable(String reason) {
        result.completeExceptionally(new EndpointUnavailableException(reason));
    }

    void recordFailure(String reason) {
        result.completeExceptionally(new IOException(reason));
    }
}
