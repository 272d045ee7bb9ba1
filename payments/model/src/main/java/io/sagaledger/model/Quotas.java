package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The operator's limits on what one participant has in the whole cluster. */
public record Quotas(long accounts, long openSagas, long aliases) {
    public static final long UNLIMITED = -1;
    public static final Quotas NONE = new Quotas(UNLIMITED, UNLIMITED);

    /** Precedes {@code aliases} in the position of {@code accounts}, with which levels 1 to 4 start. */
    private static final long ALIASES_MARKER = -2;

    public Quotas(long accounts, long openSagas) {
        this(accounts, openSagas, UNLIMITED);
    }

    public void writeTo(ByteWriter writer) {
        if (aliases != UNLIMITED) {
            writer.writeSignedVarLong(ALIASES_MARKER);
            writer.writeSignedVarLong(aliases);
        }
        writer.writeSignedVarLong(accounts);
        writer.writeSignedVarLong(openSagas);
    }

    public static Quotas readFrom(ByteReader reader) {
        long first = reader.readSignedVarLong();
        if (first != ALIASES_MARKER) {
            return new Quotas(first, reader.readSignedVarLong());
        }
        long aliases = reader.readSignedVarLong();
        return new Quotas(reader.readSignedVarLong(), reader.readSignedVarLong(), aliases);
    }
}
