package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.json.Result;

/** What ending an admitted operation needs. */
record OperationStart(OperationSource source, long index, long reservedBytes, long startNanos) {
    void finishOperation(Result result) {
        source.onResult(index, reservedBytes, result);
    }
}
