package io.sagaledger.replica;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.RequestCodec;
import io.sagaledger.model.TransferId;

/** Collects the commands of the owner's next log entry. */
final class EntryBuilder {
    /** The origin site of a write that no client waits for. */
    static final int NO_ORIGIN = NodeIds.SITE_COUNT;

    /**
     * Precedes {@code otherCommands} in the entry. Credit replies free saga rows, which the entry's new sagas then reuse while they
     * are in the CPU cache.
     */
    private final ByteWriter messages = new ByteWriter(4096);

    private final ByteWriter otherCommands = new ByteWriter(4096);

    int size() {
        return messages.size() + otherCommands.size();
    }

    void addWrite(int originSite, long requestId, Principal principal, Request.Write write) {
        addOrigin(CommandType.WRITE, originSite, requestId);
        principal.writeTo(otherCommands);
        RequestCodec.writeRequest(write, otherCommands);
    }

    void addRetry(int originSite, long requestId) {
        addOrigin(CommandType.RETRY, originSite, requestId);
    }

    private void addOrigin(CommandType type, int originSite, long requestId) {
        otherCommands.writeEnum(type);
        otherCommands.writeByte(originSite);
        otherCommands.writeLong(requestId);
    }

    void addChannelMessage(ChannelMessage message) {
        messages.writeEnum(CommandType.CHANNEL_MESSAGE);
        message.writeTo(messages);
    }

    void addExpiry(long epoch, int maxCount) {
        otherCommands.writeEnum(CommandType.EXPIRY);
        otherCommands.writeVarLong(epoch);
        otherCommands.writeVarLong(maxCount);
    }

    void addCancelDelivered(long epoch, TransferId id) {
        otherCommands.writeEnum(CommandType.CANCEL_DELIVERED);
        otherCommands.writeVarLong(epoch);
        id.writeTo(otherCommands);
    }

    void addCut(long cutNumber) {
        otherCommands.writeEnum(CommandType.CUT);
        otherCommands.writeVarLong(cutNumber);
    }

    byte[] takePayload() {
        messages.writeRaw(otherCommands.getArray(), 0, otherCommands.size());
        byte[] bytes = messages.toByteArray();
        messages.clear();
        otherCommands.clear();
        return bytes;
    }
}
