package io.sagaledger.ledger;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Limits;
import java.util.List;

/** The attributes that many accounts have in common, stored once. */
record AccountProfile(CurrencyTotals currency, int participantId, Limits limits) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(currency.index);
        writer.writeVarLong(participantId);
        limits.writeTo(writer);
    }

    static AccountProfile readFrom(ByteReader reader, List<CurrencyTotals> currencies) {
        return new AccountProfile(currencies.get(reader.readVarInt()), reader.readVarInt(), Limits.readFrom(reader));
    }
}
