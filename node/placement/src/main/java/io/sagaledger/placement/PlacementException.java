package io.sagaledger.placement;

import io.sagaledger.model.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** A change of the cluster map that was refused or not confirmed. */
public final class PlacementException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public PlacementException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Throws if {@code future} has failed with anything but a refusal, which a background task would otherwise hide. */
    static void rethrowUnexpected(CompletableFuture<?> future, String taskName) {
        if (future.isCompletedExceptionally() && !(future.exceptionNow() instanceof PlacementException)) {
            throw new IllegalStateException(taskName + " failed", future.exceptionNow());
        }
    }
}
