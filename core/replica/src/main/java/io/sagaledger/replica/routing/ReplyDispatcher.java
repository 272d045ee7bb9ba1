package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.worker.IdMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Delivers a worker's replies by address. An address is two numbers, a sink and a call id, so that a table can hold it without a callback. */
public final class ReplyDispatcher {
    /** The sink of the call ids that {@link #addCallback} returns. */
    public static final int CALLBACK_SINK = 0;

    private final List<ReplySink> sinks = new ArrayList<>();
    private final IdMap<Consumer<Reply>> callbacks = new IdMap<>();
    private long lastCallbackId;

    public ReplyDispatcher(MachineProtocol protocol) {
        sinks.add(new ReplySink() {
            @Override
            public void sendRow(long callId, ResponseRow response) {
                sendReply(callId, new Reply.Executed(protocol.decodeResponse(response)));
            }

            @Override
            public void sendReply(long callId, Reply reply) {
                Objects.requireNonNull(callbacks.remove(callId)).accept(reply);
            }
        });
    }

    /** Returns the number under which addresses name {@code sink}. */
    int addSink(ReplySink sink) {
        sinks.add(sink);
        return sinks.size() - 1;
    }

    /** Returns a call id of {@link #CALLBACK_SINK}, whose reply goes to {@code callback}. */
    public long addCallback(Consumer<Reply> callback) {
        callbacks.add(++lastCallbackId, callback);
        return lastCallbackId;
    }

    /** Returns a callback that replies to an address. */
    public Consumer<Reply> createCallback(int sink, long callId) {
        return reply -> sendReply(sink, callId, reply);
    }

    public void sendRow(int sink, long callId, ResponseRow response) {
        sinks.get(sink).sendRow(callId, response);
    }

    public void sendReply(int sink, long callId, Reply reply) {
        sinks.get(sink).sendReply(callId, reply);
    }
}
