package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;

/**
 * What a destination replica tells a source replica.
 *
 * @param receivedSequence a subscriber gets the messages after this one again
 * @param subscribes whether the replica needs the messages, or only their announcements
 */
public record ReceiverPosition(int destination, long appliedSequence, long receivedSequence, boolean subscribes) {
    public static ReceiverPosition readFrom(ByteReader reader) {
        return new ReceiverPosition(
                reader.readVarInt(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    void sendTo(PeerLink link, int source) {
        ByteWriter message = link.beginMessage(MessageType.CHANNEL_POSITION, source);
        message.writeVarLong(destination);
        message.writeVarLong(appliedSequence);
        message.writeVarLong(receivedSequence);
        message.writeBoolean(subscribes);
    }
}
