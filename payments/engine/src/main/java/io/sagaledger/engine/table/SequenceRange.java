package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The sequences of one shard's ids from {@code first} through {@code last}. */
public record SequenceRange(long first, long last) {
    public boolean containsSequence(long sequence) {
        return sequence >= first && sequence <= last;
    }

    public static SequenceRange readFrom(ByteReader reader) {
        return new SequenceRange(reader.readVarLong(), reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(first);
        writer.writeVarLong(last);
    }
}
