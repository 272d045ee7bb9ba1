package io.sagaledger.checker.history;

/**
 * One attempt of a request at one node.
 *
 * @param status the HTTP status, {@link #NO_RESPONSE} or {@link #NOT_CONNECTED}
 * @param finalRead whether the call read the final state, after the workload and every saga ended
 */
public record Call(
        Request request,
        String site,
        String node,
        long startMicros,
        long endMicros,
        int status,
        Result result,
        boolean finalRead)
        implements Event {
    public static final int NO_RESPONSE = 0;
    public static final int NOT_CONNECTED = -1;

    public Call withResult(Result newResult) {
        return new Call(request, site, node, startMicros, endMicros, status, newResult, finalRead);
    }

    public boolean hasSucceeded() {
        return status == 200;
    }

    /** Returns false if the API guarantees that this attempt has no effect, ever. */
    public boolean mayHaveEffect() {
        return hasSucceeded() || status == NO_RESPONSE || status == 500 || status == 504;
    }

    public boolean needsRetry() {
        return status <= NO_RESPONSE || status == 429 || status == 503 || status == 504;
    }

    public String formatDescription() {
        return "%s at node=%s (start_micros=%d, status=%d)".formatted(request.operation(), node, startMicros, status);
    }
}
