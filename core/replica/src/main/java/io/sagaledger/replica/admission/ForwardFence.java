package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * Asks the owner of {@code epoch} to append no further write whose id is between {@code idOrigin} and {@code requestId}, and then to
 * log {@code requestId}. When the origin applies that, it knows that its unapplied writes in this range will never commit.
 */
public record ForwardFence(long epoch, long idOrigin, long requestId) {
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(epoch);
        writer.writeLong(idOrigin);
        writer.writeLong(requestId);
    }

    public static ForwardFence readFrom(ByteReader reader) {
        return new ForwardFence(reader.readVarLong(), reader.readLong(), reader.readLong());
    }
}
