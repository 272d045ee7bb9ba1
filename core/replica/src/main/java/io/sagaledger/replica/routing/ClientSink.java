package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;

/** Takes the responses to the request rows of one client, such as an API thread. Each {@code requestId} gets exactly one of the two. */
public interface ClientSink {

    /** Returns false if the first reply is final, even if it is a failure. */
    default boolean needsFailover() {
        return true;
    }

    void sendRow(long requestId, ResponseRow response);

    /** Also returns {@code request}, so that the client needs no copy of its own to repeat or continue it. */
    void sendResponse(long requestId, MachineRequest request, MachineResponse response);
}
