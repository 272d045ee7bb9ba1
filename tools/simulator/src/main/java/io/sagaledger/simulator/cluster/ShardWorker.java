package io.sagaledger.simulator.cluster;

import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.Response;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import io.sagaledger.simulator.runtime.EventLoop;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A {@link ShardHost} and the event loop that drives it. */
final class ShardWorker implements ClientSink {
    private final ShardHost host;
    private final EventLoop loop;
    private final int client;
    private final Map<Long, Consumer<Response>> callbacksByRequestId = new HashMap<>();
    private long lastRequestId;

    ShardWorker(ShardHost host, EventLoop loop) {
        this.host = host;
        this.loop = loop;
        client = host.addClient(this);
        loop.startLoop(host::flushOutput);
    }

    ShardHost getHost() {
        return host;
    }

    void enqueueInput(Consumer<ShardHost> input) {
        loop.execute(() -> input.accept(host));
    }

    void submitRow(RequestRow request, Consumer<Response> callback) {
        loop.execute(() -> {
            callbacksByRequestId.put(++lastRequestId, callback);
            host.submitRow(request, client, lastRequestId);
        });
    }

    @Override
    public void sendRow(long requestId, ResponseRow response) {
        completeRequest(requestId, PaymentProtocol.INSTANCE.decodeResponse(response));
    }

    @Override
    public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
        completeRequest(requestId, response);
    }

    private void completeRequest(long requestId, MachineResponse response) {
        Consumer<Response> callback = callbacksByRequestId.remove(requestId);
        if (callback == null) {
            throw Invariant.ANSWERED_EXACTLY_ONCE.createViolation(
                    "requestId=%s got the second response %s", requestId, response);
        }
        callback.accept((Response) response);
    }
}
