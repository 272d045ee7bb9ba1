package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** What a recall keeps of its original, because its accept reads no other shard. */
public record RecalledPayment(long capturedAmount, long finishedAtMillis) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(capturedAmount);
        writer.writeVarLong(finishedAtMillis);
    }

    static RecalledPayment readFrom(ByteReader reader) {
        return new RecalledPayment(reader.readVarLong(), reader.readVarLong());
    }
}
