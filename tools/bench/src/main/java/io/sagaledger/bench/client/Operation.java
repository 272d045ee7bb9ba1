package io.sagaledger.bench.client;

/** A request and its state across attempts. {@link #onResult} is called exactly once, on the client's event loop. */
public abstract class Operation {
    public static final int ANY_SITE = -1;
    public static final long NO_RETRY = -1;

    private final ApiRequest request;
    private final long scheduledNanos;

    long attemptStartNanos;
    int firstSiteIndex = ANY_SITE;
    int lastSiteIndex = ANY_SITE;
    boolean mayHaveEffect;

    protected Operation(ApiRequest request, long scheduledNanos) {
        this.request = request;
        this.scheduledNanos = scheduledNanos;
    }

    /** Receives the last attempt's result, which has the status {@link Result#NO_RESPONSE} if it was not answered. */
    protected abstract void onResult(Result result, long nowNanos);

    /** Receives the error code of a 424 or 429, and returns the delay in nanoseconds before the next attempt, or {@link #NO_RETRY}. */
    protected long onOverloaded(String code, long nowNanos) {
        return NO_RETRY;
    }

    /** Returns the only site that gets this request, in a single attempt, or {@link #ANY_SITE} to fail over. */
    protected int getPinnedSiteIndex() {
        return ANY_SITE;
    }

    /** Returns the most operations like this one that a retry may send as one batch request. */
    protected int getMaxBatchSize() {
        return 1;
    }

    protected final ApiRequest getRequest() {
        return request;
    }

    protected final long getScheduledNanos() {
        return scheduledNanos;
    }

    /** Returns the site of the first attempt. */
    protected final int getFirstSiteIndex() {
        return firstSiteIndex;
    }

    protected final long getAttemptStartNanos() {
        return attemptStartNanos;
    }

    /** Returns true if some attempt got a 504 or no answer. A later refusal does not resolve that attempt. */
    protected final boolean mayHaveEffect() {
        return mayHaveEffect;
    }

    final void recordAttempt(int siteIndex, long nowNanos) {
        attemptStartNanos = nowNanos;
        firstSiteIndex = lastSiteIndex == ANY_SITE ? siteIndex : firstSiteIndex;
        lastSiteIndex = siteIndex;
    }
}
