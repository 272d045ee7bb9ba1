package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.json.Result;

/**
 * What ending an admitted operation needs.
 *
 * @param canWait whether load delays the operation instead of refusing it
 */
record OperationStart(OperationSource source, boolean canWait, long index, long reservedBytes, long startNanos) {
    void finishOperation(Result result) {

        source.onResult(index, reservedBytes, result);
    }
}
