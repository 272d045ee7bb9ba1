package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The payee of a loss, against whose participant the booking of that loss counts in the positions. */
public record Counterparty(long account, int participantId) {
    /** Reads the optional last field of a message. */
    public static @Nullable Counterparty readIfPresent(ByteReader reader) {
        return reader.hasRemaining() ? new Counterparty(reader.readVarLong(), reader.readVarInt()) : null;
    }

    /** Writes nothing for null, which is the encoding before level 6. */
    public static void writeIfPresent(@Nullable Counterparty counterparty, ByteWriter writer) {
        if (counterparty != null) {
            writer.writeVarLong(counterparty.account);
            writer.writeVarLong(counterparty.participantId);
        }
    }
}
