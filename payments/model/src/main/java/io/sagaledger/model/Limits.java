package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** Debit limits of an account in minor units. The day is the UTC day of the log time. */
public record Limits(long perTransfer, long daily) {
    public static final long UNLIMITED = 0;
    public static final Limits NONE = new Limits(UNLIMITED, UNLIMITED);

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(perTransfer);
        writer.writeVarLong(daily);
    }

    public static Limits readFrom(ByteReader reader) {
        return new Limits(reader.readVarLong(), reader.readVarLong());
    }
}
