package io.sagaledger.bench.client;

/** Receives the parts of a request in this order: start, resource, then the rest. */
public interface RequestEncoder {
    void startGet(String batchOperation, String collectionPath);

    /** Returns the open JSON object that takes the body's fields. */
    JsonBuffer startPost(String batchOperation, String collectionPath);

    void setResource(long accountId, String pathSuffix);

    void setResource(String transferId, String pathSuffix);

    void setIdempotencyKey(String key);

    void addParameter(String name, long value);

    void addParameter(String name, String value);
}
