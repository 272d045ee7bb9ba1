package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An account after its entry {@code sequence}. {@code participant} is null for an account of the operator. */
public record ExportedBalance(
        long account, @Nullable String participant, String currency, long sequence, long balance, long held) {
    /** Returns this account as it was just before {@code entry}. */
    public ExportedBalance revertEntry(AccountEntry entry) {
        long balanceChange = switch (entry.type()) {
            case OPENING, DEPOSIT, CREDIT, RELEASE -> entry.amount();
            case WITHDRAWAL, HOLD -> -entry.amount();
            case SETTLE -> 0;
        };
        long heldChange = switch (entry.type()) {
            case HOLD -> entry.amount();
            case RELEASE, SETTLE -> -entry.amount();
            case OPENING, DEPOSIT, CREDIT, WITHDRAWAL -> 0;
        };
        return new ExportedBalance(
                account,
                participant,
                currency,
                entry.sequence() - 1,
                entry.balance() - balanceChange,
                entry.held() - heldChange);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeNullableString(participant);
        writer.writeString(currency);
        writer.writeVarLong(sequence);
        writer.writeVarLong(balance);
        writer.writeVarLong(held);
    }

    static ExportedBalance readFrom(ByteReader reader) {
        return new ExportedBalance(
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }
}
