package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * Money that a participant and the scheme have exchanged outside the ledger.
 *
 * @param key the idempotency key, whose scope is the participant
 * @param window the settlement window that it settles, or {@link #NO_WINDOW}
 * @param amount positive for a pay-in, which lowers the participant's exposure, and negative for a payout
 */
public record Settlement(int participantId, String key, String currency, int window, long amount, long timeMillis) {
    public static final int NO_WINDOW = 0;

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(participantId);
        writer.writeString(key);
        writer.writeString(currency);
        writer.writeVarLong(window);
        writer.writeSignedVarLong(amount);
        writer.writeVarLong(timeMillis);
    }

    public static Settlement readFrom(ByteReader reader) {
        return new Settlement(
                reader.readVarInt(),
                reader.readString(),
                reader.readString(),
                reader.readVarInt(),
                reader.readSignedVarLong(),
                reader.readVarLong());
    }
}
