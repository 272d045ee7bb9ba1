package io.sagaledger.replica.routing;

import io.sagaledger.codec.RecordTable;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.worker.IdMap;
import java.util.List;
import java.util.function.Consumer;

/** The unanswered calls of a router to one worker. The first attempt of a request row is a slot of a table, and any other call a callback. */
final class OpenCalls implements ReplySink {
    /** Decides what follows a first attempt whose reply is not a row. */
    @FunctionalInterface
    interface Continuation {
        void continueRequest(RequestRow request, ClientSink client, long requestId, Reply reply);
    }

    private static final int CLIENT = 0;
    private static final int REQUEST_ID = 1;
    private static final int STATE_WIDTH = 2;

    private final MachineProtocol protocol;
    private final List<ClientSink> clients;
    private final Continuation continuation;
    private final RecordTable requests = new RecordTable(STATE_WIDTH, RequestRow.CAPACITY);
    private final IdMap<Consumer<Reply>> callbacks = new IdMap<>();
    private long lastCallId;

    OpenCalls(MachineProtocol protocol, List<ClientSink> clients, Continuation continuation, long idOrigin) {
        this.protocol = protocol;
        this.clients = clients;
        this.continuation = continuation;
        lastCallId = idOrigin;
    }

    boolean isEmpty() {
        return requests.isEmpty() && callbacks.isEmpty();
    }

    /** Returns the call id. {@code client} is an index of the clients. */
    long addRequest(RequestRow request, int client, long requestId) {
        int slot = requests.addId(++lastCallId);
        requests.set(slot, CLIENT, client);
        requests.set(slot, REQUEST_ID, requestId);
        requests.storeRecord(slot, request);
        return lastCallId;
    }

    /** Returns the call id. */
    long addCallback(Consumer<Reply> callback) {
        callbacks.add(++lastCallId, callback);
        return lastCallId;
    }

    @Override
    public void sendRow(long callId, ResponseRow response) {
        int slot = requests.findSlot(callId);
        if (slot == RecordTable.NO_SLOT) {
            sendReply(callId, new Reply.Executed(protocol.decodeResponse(response)));
            return;
        }
        ClientSink client = clients.get(requests.getInt(slot, CLIENT));
        long requestId = requests.get(slot, REQUEST_ID);
        requests.removeSlot(slot);
        client.sendRow(requestId, response);
    }

    /** Ignores the reply to a call that was interrupted. */
    @Override
    public void sendReply(long callId, Reply reply) {
        int slot = requests.findSlot(callId);
        if (slot == RecordTable.NO_SLOT) {
            Consumer<Reply> callback = callbacks.remove(callId);
            if (callback != null) {
                callback.accept(reply);
            }
            return;
        }
        var request = new RequestRow();
        requests.loadRecord(slot, request);
        ClientSink client = clients.get(requests.getInt(slot, CLIENT));
        long requestId = requests.get(slot, REQUEST_ID);
        requests.removeSlot(slot);
        continuation.continueRequest(request, client, requestId, reply);
    }

    /** Fails all present calls, whose frames or replies may have been lost. */
    void interruptCalls() {
        List<Consumer<Reply>> interruptedCallbacks = callbacks.removeIf(_ -> true);
        for (long callId : requests.listIds(_ -> true)) {
            sendReply(callId, Reply.Failed.INTERRUPTED);
        }
        interruptedCallbacks.forEach(callback -> callback.accept(Reply.Failed.INTERRUPTED));
    }
}
