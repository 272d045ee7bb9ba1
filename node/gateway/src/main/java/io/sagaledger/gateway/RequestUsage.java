package io.sagaledger.gateway;

/**
 * One participant's recent requests and batch lines at all nodes.
 *
 * @param requestsPerSecond over the last 5 to 10 s
 * @param requestCount in the last minute
 * @param refusalCount those of {@code requestCount} that got 429
 */
public record RequestUsage(double requestsPerSecond, long requestCount, long refusalCount) {
    public static final RequestUsage NONE = new RequestUsage(0, 0, 0);

    public RequestUsage plus(RequestUsage other) {
        return new RequestUsage(
                requestsPerSecond + other.requestsPerSecond,
                requestCount + other.requestCount,
                refusalCount + other.refusalCount);
    }
}
