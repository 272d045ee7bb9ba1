package io.sagaledger.bench.client;

/** The part of one HTTP response that has arrived. */
final class HttpExchange {
    /** The position of the request's first operation on the connection. */
    final long firstIndex;

    /** 0 unless the request is a batch. */
    final int lineCount;

    int status = Result.NO_RESPONSE;
    boolean isIsoMessage;
    byte[] unreadBytes = JsonLineReader.NO_BYTES;

    HttpExchange(long firstIndex, int lineCount) {
        this.firstIndex = firstIndex;
        this.lineCount = lineCount;
    }

    boolean isBatch() {
        return lineCount > 0;
    }
}
