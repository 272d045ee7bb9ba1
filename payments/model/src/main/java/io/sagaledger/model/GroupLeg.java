package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The terms of one leg. The gateway reads {@code currency} and {@code payerParticipantId} from the payer, where they never change. */
public record GroupLeg(int index, long payer, long payee, long amount, String currency, int payerParticipantId) {
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(index);
        writer.writeVarLong(payer);
        writer.writeVarLong(payee);
        writer.writeVarLong(amount);
        writer.writeString(currency);
        writer.writeVarLong(payerParticipantId);
    }

    public static GroupLeg readFrom(ByteReader reader) {
        return new GroupLeg(
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarInt());
    }
}
