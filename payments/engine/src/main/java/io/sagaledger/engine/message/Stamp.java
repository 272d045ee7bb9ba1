package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The owner and log time of a log entry. */
public record Stamp(int site, long epoch, long timeMillis) {
    private static final int SITE_BITS = 4;
    private static final int SITE_MASK = (1 << SITE_BITS) - 1;

    public static Stamp fromPackedOwner(long packedOwner, long timeMillis) {
        return new Stamp((int) (packedOwner & SITE_MASK), packedOwner >>> SITE_BITS, timeMillis);
    }

    /** Returns the epoch and the site index as one small number. */
    public long packOwner() {
        return (epoch << SITE_BITS) | (site & SITE_MASK);
    }

    public void writeTo(ByteWriter writer, long baseTimeMillis) {
        writer.writeVarLong(packOwner());
        writer.writeSignedVarLong(timeMillis - baseTimeMillis);
    }

    public static Stamp readFrom(ByteReader reader, long baseTimeMillis) {
        return fromPackedOwner(reader.readVarLong(), baseTimeMillis + reader.readSignedVarLong());
    }
}
