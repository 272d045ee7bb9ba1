package io.sagaledger.storage;

/**
 * The identity and limits of a node's storage.
 *
 * @param bootNonce a random value that differs at every start
 */
public record StorageConfig(String clusterId, int node, long bootNonce, StorageSizes sizes) {
    public static StorageConfig createDefault(String clusterId, int node, long bootNonce) {
        return new StorageConfig(clusterId, node, bootNonce, StorageSizes.DEFAULT);
    }
}
