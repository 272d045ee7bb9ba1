package io.sagaledger.ledger;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Limits;
import java.util.List;

/**
 * The attributes that many accounts have in common, stored once.
 *
 * @param operatorLimits the limits that the operator last set, which the participant can only tighten
 */
record AccountProfile(CurrencyTotals currency, int participantId, Limits limits, Limits operatorLimits) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(currency.index);
        writer.writeVarLong(participantId);
        limits.writeTo(writer);
        operatorLimits.writeTo(writer);
    }

    static AccountProfile readFrom(
            ByteReader reader, List<CurrencyTotals> currencies, Ledger.OperatorLimitsReader operatorLimitsReader) {
        CurrencyTotals currency = currencies.get(reader.readVarInt());
        int participantId = reader.readVarInt();
        Limits limits = Limits.readFrom(reader);
        return new AccountProfile(currency, participantId, limits, operatorLimitsReader.readLimits(reader, limits));
    }
}
