package io.sagaledger.server.approval;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.TransferId;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One attempt to post a batch. Whichever of the response, a failure and the timeout comes first completes {@code result}. */
record ApprovalPost(ApprovalBatch batch, CompletableFuture<Map<TransferId, ApprovalBatch.Verdict>> result) {
    void recordFailure(String reason) {
        result.completeExceptionally(new IOException(reason));
    }
}
