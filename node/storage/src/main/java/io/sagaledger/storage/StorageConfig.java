package io.sagaledger.storage;

import java.time.Duration;

/**
 * The identity and limits of a node's storage.
 *
 * @param bootNonce a random value that differs at every start
 * @param retentionMillis the minimum log time for which history records and their keys are kept
 */
public record StorageConfig(String clusterId, int node, long bootNonce, long retentionMillis, StorageSizes sizes) {
    /** The period during which a retry must return the original result. A server must not be configured lower. */
    public static final long MIN_RETENTION_MILLIS = Duration.ofHours(24).toMillis();

    public static StorageConfig createDefault(String clusterId, int node, long bootNonce) {
        return new StorageConfig(clusterId, node, bootNonce, MIN_RETENTION_MILLIS, StorageSizes.DEFAULT);
    }
}
