package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** A message with its group and the sender's generation, term and incarnation vector at the time of sending. */
record Envelope(int group, long generation, long term, Incarnations incarnations, Message message) {
    static Envelope readFrom(ByteReader reader) {
        return new Envelope(
                reader.readVarInt(),
                Fields.readCounter(reader),
                Fields.readCounter(reader),
                Incarnations.readFrom(reader),
                MessageCodec.readMessage(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(group);
        writer.writeVarLong(generation);
        writer.writeVarLong(term);
        incarnations.writeTo(writer);
        MessageCodec.writeMessage(message, writer);
    }
}
