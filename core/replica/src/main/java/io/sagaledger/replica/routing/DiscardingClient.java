package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;

/** Drops every response. */
enum DiscardingClient implements ClientSink {
    INSTANCE;

    @Override
    public void sendRow(long requestId, ResponseRow response) {}

    @Override
    public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {}
}
