package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.ResponseRow;

/** Takes a replica's answers to the calls of one router. Each {@code callId} gets exactly one of the two. */
public interface ReplySink {
    void sendRow(long callId, ResponseRow response);

    void sendReply(long callId, Reply reply);
}
