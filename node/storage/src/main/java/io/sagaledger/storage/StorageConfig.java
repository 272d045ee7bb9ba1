package io.sagaledger.storage;

import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.replica.machine.RecordTimeReader;

/**
 * The identity and limits of a node's storage.
 *
 * @param bootNonce a random value that differs at every start
 */
public record StorageConfig(
        String clusterId,
        int node,
        long bootNonce,
        StorageSizes sizes,
        KeyHashPredictor keyHashPredictor,
        RecordTimeReader timeReader) {}
