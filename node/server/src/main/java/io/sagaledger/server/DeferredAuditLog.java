package io.sagaledger.server;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.audit.RecordAction;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Records the operators' calls that ran without a quorum, once there is one. The cluster submits them, because the shards may know a caller's token as revoked. */
final class DeferredAuditLog {
    static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final Queue<RecordAction> actions;
    private final Function<Request, CompletableFuture<Response>> executor;
    private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

    /** {@code actions} must be thread-safe. */
    DeferredAuditLog(Queue<RecordAction> actions, Function<Request, CompletableFuture<Response>> executor) {
        this.actions = actions;
        this.executor = executor;
    }

    /** Thread-safe. */
    void addAction(RecordAction action) {
        actions.add(action);
    }

    /** One thread calls it. */
    void submitNextAction() {
        RecordAction action = actions.peek();
        if (action != null && submission.isDone()) {
            submission = executor.apply(action).thenAccept(response -> {
                if (!(response instanceof Response.Problem)) {
                    actions.remove();
                }
            });
        }
    }
}
