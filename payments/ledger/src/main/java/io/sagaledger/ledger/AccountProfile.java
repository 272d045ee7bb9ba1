package io.sagaledger.ledger;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import java.util.List;

/**
 * The attributes that many accounts have in common, stored once.
 *
 * @param lockedParticipantStatus the participant's status while the row holds the operator's, and otherwise {@code OPEN}
 * @param updateCountHighBits the bits of the update count that the row has no room for
 */
record AccountProfile(
        CurrencyTotals currency,
        int participantId,
        Limits operatorLimits,
        Limits participantLimits,
        AccountStatus lockedParticipantStatus,
        long updateCountHighBits) {
    AccountProfile withUpdateCountHighBits(long bits) {
        return new AccountProfile(
                currency, participantId, operatorLimits, participantLimits, lockedParticipantStatus, bits);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(currency.index);
        writer.writeVarLong(participantId);
        participantLimits.writeTo(writer);
        operatorLimits.writeTo(writer);
        writer.writeCode(lockedParticipantStatus);
        writer.writeVarLong(updateCountHighBits);
    }

    static AccountProfile readFrom(ByteReader reader, List<CurrencyTotals> currencies, Ledger.ProfileFormat format) {
        CurrencyTotals currency = currencies.get(reader.readVarInt());
        int participantId = reader.readVarInt();
        Limits limits = Limits.readFrom(reader);
        Limits operatorLimits = format == Ledger.ProfileFormat.LIMITS ? limits : Limits.readFrom(reader);
        return format == Ledger.ProfileFormat.SEPARATE_CONTROLS
                ? new AccountProfile(
                        currency,
                        participantId,
                        operatorLimits,
                        limits,
                        reader.readCode(AccountStatus.CODES),
                        reader.readVarLong())
                : new AccountProfile(
                        currency,
                        participantId,
                        operatorLimits,
                        limits.withoutLimitsOf(operatorLimits),
                        AccountStatus.OPEN,
                        0);
    }
}
