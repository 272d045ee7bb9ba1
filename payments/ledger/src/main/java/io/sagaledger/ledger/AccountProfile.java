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
 * @param balanceHighBits likewise for the balance
 * @param heldHighBits likewise for the held amount
 */
record AccountProfile(
        CurrencyTotals currency,
        int participantId,
        Limits operatorLimits,
        Limits participantLimits,
        AccountStatus lockedParticipantStatus,
        long updateCountHighBits,
        int balanceHighBits,
        int heldHighBits) {
    /** Precedes the high bits of the amounts, if there are any. It is no status code, so a release without them refuses the snapshot. */
    private static final int WIDE_AMOUNTS_MARKER = 0x7F;

    /** Clients choose the limits, so a known hash function would let them choose collisions. */
    private static final long HASH_SEED = ThreadLocalRandom.current().nextLong();

    AccountProfile(
            CurrencyTotals currency,
            int participantId,
            Limits operatorLimits,
            Limits participantLimits,
            AccountStatus lockedParticipantStatus,
            long updateCountHighBits) {
        this(
                currency,
                participantId,
                operatorLimits,
                participantLimits,
                lockedParticipantStatus,
                updateCountHighBits,
                0,
                0);
    }

    @Override
    public int hashCode() {
        long hash = BitMixer.mix64(HASH_SEED ^ currency.number);
        hash = BitMixer.mix64(hash ^ participantId);
        hash = BitMixer.mix64(hash ^ operatorLimits.perTransfer());
        hash = BitMixer.mix64(hash ^ operatorLimits.daily());
        hash = BitMixer.mix64(hash ^ participantLimits.perTransfer());
        hash = BitMixer.mix64(hash ^ participantLimits.daily());
        hash = BitMixer.mix64(hash ^ lockedParticipantStatus.getCode());
        hash = BitMixer.mix64(hash ^ ((balanceHighBits << Byte.SIZE) | heldHighBits));
        return Long.hashCode(BitMixer.mix64(hash ^ updateCountHighBits));
    }

    AccountProfile withUpdateCountHighBits(long bits) {
        return new AccountProfile(
                currency,
                participantId,
                operatorLimits,
                participantLimits,
                lockedParticipantStatus,
                bits,
                balanceHighBits,
                heldHighBits);
    }

    AccountProfile withAmountHighBits(int balanceBits, int heldBits) {
        return new AccountProfile(
                currency,
                participantId,
                operatorLimits,
                participantLimits,
                lockedParticipantStatus,
                updateCountHighBits,
                balanceBits,
                heldBits);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(currency.index);
        writer.writeVarLong(participantId);
        participantLimits.writeTo(writer);
        operatorLimits.writeTo(writer);
        if (balanceHighBits != 0 || heldHighBits != 0) {
            writer.writeByte(WIDE_AMOUNTS_MARKER);
            writer.writeByte(balanceHighBits);
            writer.writeByte(heldHighBits);
        }
        writer.writeCode(lockedParticipantStatus);
        writer.writeVarLong(updateCountHighBits);
    }

    static AccountProfile readFrom(ByteReader reader, List<CurrencyTotals> currencies, Ledger.ProfileFormat format) {
        CurrencyTotals currency = currencies.get(reader.readVarInt());
        int participantId = reader.readVarInt();
        Limits limits = Limits.readFrom(reader);
        Limits operatorLimits = format == Ledger.ProfileFormat.LIMITS ? limits : Limits.readFrom(reader);
        if (format != Ledger.ProfileFormat.SEPARATE_CONTROLS) {
            return new AccountProfile(
                    currency,
                    participantId,
                    operatorLimits,
                    limits.withoutLimitsOf(operatorLimits),
                    AccountStatus.OPEN,
                    0);
        }
        int code = reader.readByte();
        boolean wide = code == WIDE_AMOUNTS_MARKER;
        int balanceBits = wide ? reader.readByte() : 0;
        int heldBits = wide ? reader.readByte() : 0;
        AccountStatus status = AccountStatus.CODES.get(wide ? reader.readByte() : code);
        return new AccountProfile(
                currency, participantId, operatorLimits, limits, status, reader.readVarLong(), balanceBits, heldBits);
    }
}
