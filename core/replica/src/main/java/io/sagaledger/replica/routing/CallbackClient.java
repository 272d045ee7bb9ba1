package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.worker.IdMap;
import java.util.Objects;
import java.util.function.Consumer;

/** Routes the node's own requests as rows, and passes each response to a callback. */
public final class CallbackClient implements ClientSink {
    private final MachineProtocol protocol;
    private final Router router;
    private final int client;
    private final IdMap<Consumer<MachineResponse>> callbacks = new IdMap<>();
    private long lastRequestId;

    public CallbackClient(MachineProtocol protocol, Router router) {
        this.protocol = protocol;
        this.router = router;
        client = router.addClient(this);
    }

    public void submitRequest(
            Principal principal,
            MachineRequest request,
            int shard,
            RequestSource source,
            Consumer<MachineResponse> callback) {
        callbacks.add(++lastRequestId, callback);
        RequestRow row = RequestRow.of(principal, request, shard, protocol.getRequestFormat());
        row.setSource(source);
        router.routeRequest(row, client, lastRequestId);
    }

    @Override
    public void sendRow(long requestId, ResponseRow response) {
        takeCallback(requestId).accept(protocol.decodeResponse(response));
    }

    @Override
    public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
        takeCallback(requestId).accept(response);
    }

    private Consumer<MachineResponse> takeCallback(long requestId) {
        return Objects.requireNonNull(callbacks.remove(requestId));
    }
}
