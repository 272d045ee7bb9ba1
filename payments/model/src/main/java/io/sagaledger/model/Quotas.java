package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The operator's limits on what one participant has in the whole cluster. */
public record Quotas(long accounts, long openSagas) {
    public static final long UNLIMITED = -1;
    public static final Quotas NONE = new Quotas(UNLIMITED, UNLIMITED);

    public void writeTo(ByteWriter writer) {
        writer.writeSignedVarLong(accounts);
        writer.writeSignedVarLong(openSagas);
    }

    public static Quotas readFrom(ByteReader reader) {
        return new Quotas(reader.readSignedVarLong(), reader.readSignedVarLong());
    }
}
