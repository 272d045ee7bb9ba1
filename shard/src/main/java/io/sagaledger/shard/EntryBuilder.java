package io.sagaledger.shard;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.protocol.Principal;
import io.sagaledger.protocol.Request;
import io.sagaledger.protocol.RequestCodec;
import io.sagaledger.protocol.TransferId;

/** Collects the commands of the owner's next log entry. */
final class EntryBuilder {
    /** The origin site of a write that no client waits for. */
    static final int NO_ORIGIN = NodeIds.SITE_COUNT;

    private final ByteWriter payload = new ByteWriter(4096);

    int size() {
        return payload.size();
    }

    void addWrite(int originSite, long requestId, Principal principal, Request.Write write) {
        addOrigin(CommandType.WRITE, originSite, requestId);
        principal.writeTo(payload);
        RequestCodec.writeRequest(write, payload);
    }

    void addRetry(int originSite, long requestId) {
        addOrigin(CommandType.RETRY, originSite, requestId);
    }

    private void addOrigin(CommandType type, int originSite, long requestId) {
        payload.writeEnum(type);
        payload.writeByte(originSite);
        payload.writeLong(requestId);
    }

    void addChannelMessage(int source, MessageQueue inbox, long sequence) {
        payload.writeEnum(CommandType.CHANNEL_MESSAGE);
        inbox.writeMessage(payload, source, sequence);
    }

    void addExpiry(long epoch, int maxCount) {
        payload.writeEnum(CommandType.EXPIRY);
        payload.writeVarLong(epoch);
        payload.writeVarLong(maxCount);
    }

    void addCancelDelivered(long epoch, TransferId id) {
        payload.writeEnum(CommandType.CANCEL_DELIVERED);
        payload.writeVarLong(epoch);
        id.writeTo(payload);
    }

    void addCut(long cutNumber) {
        payload.writeEnum(CommandType.CUT);
        payload.writeVarLong(cutNumber);
    }

    byte[] takePayload() {
        byte[] bytes = payload.toByteArray();
        payload.clear();
        return bytes;
    }
}
