package io.sagaledger.ledger;

import com.carrotsearch.hppc.BitMixer;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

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
    /** Clients choose the limits, so a known hash function would let them choose collisions. */
    private static final long HASH_SEED = ThreadLocalRandom.current().nextLong();

    @Override
    public int hashCode() {
        long hash = BitMixer.mix64(HASH_SEED ^ currency.number);
        hash = BitMixer.mix64(hash ^ participantId);
        hash = BitMixer.mix64(hash ^ operatorLimits.perTransfer());
        hash = BitMixer.mix64(hash ^ operatorLimits.daily());
        hash = BitMixer.mix64(hash ^ participantLimits.perTransfer());
        hash = BitMixer.mix64(hash ^ participantLimits.daily());
        hash = BitMixer.mix64(hash ^ lockedParticipantStatus.getCode());
        return Long.hashCode(BitMixer.mix64(hash ^ updateCountHighBits));
    }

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
