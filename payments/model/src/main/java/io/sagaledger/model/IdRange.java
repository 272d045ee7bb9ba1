package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The account ids from {@code from} to {@code to}, both inclusive. */
public record IdRange(long from, long to) {
    public boolean containsId(long id) {
        return from <= id && id <= to;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(from);
        writer.writeVarLong(to);
    }

    static IdRange readFrom(ByteReader reader) {
        return new IdRange(reader.readVarLong(), reader.readVarLong());
    }

    @Override
    public String toString() {
        return from + "-" + to;
    }
}
