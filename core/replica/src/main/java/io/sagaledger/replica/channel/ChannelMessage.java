package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** A message between two shards, as a frame carries it. */
public record ChannelMessage(int source, long sequence, ByteReader content) {
    public static ChannelMessage readFrom(ByteReader reader) {
        return new ChannelMessage(reader.readVarInt(), reader.readVarLong(), reader.readSlice());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(source);
        writer.writeVarLong(sequence);
        writer.writeBytes(content.getArray(), content.getPosition(), content.getRemaining());
    }
}
