package io.sagaledger.gateway;

/**
 * The resource limits of one node's gateway.
 *
 * @param maxBodyBytes for every request except a batch, whose length is unlimited
 * @param maxLineBytes for one line of a batch
 * @param idleTimeoutMillis closes a connection that transfers nothing and awaits no result
 * @param maxOutstandingOperations operations that await a result; a participant may use at most as many as remain free
 * @param participantOperationsPerSecond the sustained rate, and the burst size, of each participant
 * @param participantAliasLookupsPerSecond the sustained rate of each participant; a burst may have the lookups of 10 s
 */
public record GatewayLimits(
        int maxBodyBytes,
        int maxLineBytes,
        int maxConnections,
        long idleTimeoutMillis,
        int maxOutstandingOperations,
        int participantOperationsPerSecond,
        int participantAliasLookupsPerSecond) {
    private static final int DEFAULT_ALIAS_LOOKUPS_PER_SECOND = 100;

    public static final GatewayLimits DEFAULT =
            new GatewayLimits(64 << 10, 16 << 10, 20_000, 300_000, 1_000_000, 500_000);

    public GatewayLimits {
        checkPositive("maxBodyBytes", maxBodyBytes);
        checkPositive("maxLineBytes", maxLineBytes);
        checkPositive("maxConnections", maxConnections);
        checkPositive("idleTimeoutMillis", idleTimeoutMillis);
        checkPositive("maxOutstandingOperations", maxOutstandingOperations);
        checkPositive("participantOperationsPerSecond", participantOperationsPerSecond);
        checkPositive("participantAliasLookupsPerSecond", participantAliasLookupsPerSecond);
    }

    public GatewayLimits(
            int maxBodyBytes,
            int maxLineBytes,
            int maxConnections,
            long idleTimeoutMillis,
            int maxOutstandingOperations,
            int participantOperationsPerSecond) {
        this(
                maxBodyBytes,
                maxLineBytes,
                maxConnections,
                idleTimeoutMillis,
                maxOutstandingOperations,
                participantOperationsPerSecond,
                DEFAULT_ALIAS_LOOKUPS_PER_SECOND);
    }

    public GatewayLimits withMaxConnections(int count) {
        return new GatewayLimits(
                maxBodyBytes,
                maxLineBytes,
                count,
                idleTimeoutMillis,
                maxOutstandingOperations,
                participantOperationsPerSecond,
                participantAliasLookupsPerSecond);
    }

    private static void checkPositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("%s=%d must be positive".formatted(name, value));
        }
    }
}
