package io.sagaledger.server.approval;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.TransferId;
import io.sagaledger.relay.Post;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One attempt to send a post. Whichever of the response, a failure and the timeout comes first completes {@code result}. */
record ApprovalPost(
        Post request,
        CompletableFuture<Map<TransferId, ApprovalBatch.Answer>> result,
        MemoryBudget.Reservation memory) {
    static final String NO_MEMORY_REASON = "the endpoint's open posts exceed their share of the node's memory";

    /** Reserves memory until the post ends. Fails the post and returns false if there is none. */
    boolean reserveOrFail(long byteCount) {
        if (!result.isDone() && !memory.tryReserve(byteCount)) {
            recordFailure(NO_MEMORY_REASON);
        }
        return !result.isDone();
    }

    void recordUnreachable(String reason) {
        result.completeExceptionally(new PostFailedException(Post.Status.UNREACHABLE, reason));
    }

    void recordUnavailable(String reason) {
        result.completeExceptionally(new PostFailedException(Post.Status.UNAVAILABLE, reason));
    }

    void recordFailure(String reason) {
        result.completeExceptionally(new PostFailedException(Post.Status.REFUSED, reason));
    }
}
