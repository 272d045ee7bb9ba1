package io.sagaledger.replica.routing;

import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;

/** Passes the calls of other workers' routers to the local replicas, and sends the replies back. */
public final class CallServer {
    private final MachineProtocol protocol;
    private final LocalReplicas replicas;
    private final ReplyDispatcher replies;
    private final RequestRow request = new RequestRow();

    /** By {@link PeerLink#getIndex}; {@link ReplyDispatcher#CALLBACK_SINK} until the link's first call. */
    private final IntArrayList sinksByLink = new IntArrayList();

    public CallServer(MachineProtocol protocol, LocalReplicas replicas, ReplyDispatcher replies) {
        this.protocol = protocol;
        this.replicas = replicas;
        this.replies = replies;
    }

    /** Reads a {@link MessageType#REQUEST_ROW}. */
    public void onRequestRow(PeerLink link, ByteReader message) {
        long callId = message.readLong();
        request.readFrom(message);
        replicas.executeRequest(request, getSink(link), callId);
    }

    /** Reads a {@link MessageType#CALL}. */
    public void onCall(PeerLink link, int shard, ByteReader message) {
        long callId = message.readLong();
        Call call;
        try {
            call = Call.readFrom(message, protocol);
        } catch (MalformedDataException exception) {
            replies.sendReply(getSink(link), callId, Reply.createUndecodable(shard, exception));
            return;
        }
        replicas.executeCall(shard, call, replies.createCallback(getSink(link), callId));
    }

    private int getSink(PeerLink link) {
        if (link.getIndex() >= sinksByLink.size()) {
            sinksByLink.resize(link.getIndex() + 1);
        }
        if (sinksByLink.get(link.getIndex()) == ReplyDispatcher.CALLBACK_SINK) {
            sinksByLink.set(link.getIndex(), replies.addSink(new LinkSink(link)));
        }
        return sinksByLink.get(link.getIndex());
    }

    private record LinkSink(PeerLink link) implements ReplySink {
        @Override
        public void sendRow(long callId, ResponseRow response) {
            response.writeTo(beginMessage(MessageType.RESPONSE_ROW, callId));
        }

        @Override
        public void sendReply(long callId, Reply reply) {
            reply.writeTo(beginMessage(MessageType.REPLY, callId));
        }

        private ByteWriter beginMessage(MessageType type, long callId) {
            ByteWriter message = link.beginMessage(type, 0);
            message.writeLong(callId);
            return message;
        }
    }
}
