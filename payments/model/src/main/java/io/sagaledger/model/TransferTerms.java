package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The fields of a transfer from which the details of all of its entries derive. */
public record TransferTerms(
        TransferId id,
        long payer,
        long payee,
        long amount,
        long capturedAmount,
        boolean terminal,
        @Nullable String reference) {
    /** The {@code amount} of a transfer whose entries include no fee, and may differ from its own amount. */
    public static final long FREE_OF_FEES = 0;
    /** Returns {@code entry} of {@code account} with its details, or unchanged if these terms do not determine them. */
    public AccountEntry addDetails(long account, AccountEntry entry) {
        boolean incoming = entry.type() == AccountEntry.Type.CREDIT || entry.type() == AccountEntry.Type.DEPOSIT;
        if (account != (incoming ? payee : payer) || (entry.type() == AccountEntry.Type.RELEASE && !terminal)) {
            return entry;
        }
        long amountWithoutFee = amount == FREE_OF_FEES
                ? entry.amount()
                : switch (entry.type()) {
                    case HOLD -> amount;
                    case RELEASE -> amount - capturedAmount;
                    case SETTLE -> capturedAmount;
                    case OPENING, DEPOSIT, WITHDRAWAL, CREDIT -> entry.amount();
                };
        return entry.withDetails(
                new AccountEntry.Details(incoming ? payer : payee, entry.amount() - amountWithoutFee, reference));
    }

    void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeVarLong(payer);
        writer.writeVarLong(payee);
        writer.writeVarLong(amount);
        writer.writeVarLong(capturedAmount);
        writer.writeBoolean(terminal);
        writer.writeNullableString(reference);
    }

    static TransferTerms readFrom(ByteReader reader) {
        return new TransferTerms(
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readNullableString());
    }
}
