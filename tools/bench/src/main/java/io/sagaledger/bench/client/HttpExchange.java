package io.sagaledger.bench.client;

import java.util.List;

/** One HTTP request of a connection, and the part of its response that has arrived. */
final class HttpExchange {
    /** The position of the first operation on the connection. */
    final long firstIndex;

    int status = Result.NO_RESPONSE;
    byte[] unreadBytes = JsonLineReader.NO_BYTES;

    private final List<? extends Operation> operations;
    private final boolean batch;

    HttpExchange(long firstIndex, List<? extends Operation> operations, boolean batch) {
        this.firstIndex = firstIndex;
        this.operations = operations;
        this.batch = batch;
    }

    List<? extends Operation> getOperations() {
        return operations;
    }

    boolean isBatch() {
        return batch;
    }
}
