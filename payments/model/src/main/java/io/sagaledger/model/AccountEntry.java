package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import org.jspecify.annotations.Nullable;

/**
 * One change of an account, with the balances after it. Only an opening entry has no transfer.
 *
 * @param window that of the transfer for a credit or settle entry, and otherwise the open one. It is {@link SettlementWindow#NONE} before level 5.
 * @param details null until the transfer has been read, and if that is deleted or lost
 */
public record AccountEntry(
        long sequence,
        @Nullable TransferId transferId,
        Type type,
        long amount,
        long balance,
        long held,
        long timeMillis,
        int window,
        @Nullable Details details) {
    public AccountEntry(
            long sequence,
            @Nullable TransferId transferId,
            Type type,
            long amount,
            long balance,
            long held,
            long timeMillis,
            int window) {
        this(
                sequence,
                transferId,
                type,
                amount,
                balance,
                held,
                timeMillis,
                window,
                transferId == null ? Details.NONE : null);
    }

    public AccountEntry withDetails(@Nullable Details newDetails) {
        return new AccountEntry(sequence, transferId, type, amount, balance, held, timeMillis, window, newDetails);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(sequence);
        writer.writeNullable(transferId, TransferId::writeTo);
        writer.writeCode(type);
        writer.writeVarLong(amount);
        writer.writeVarLong(balance);
        writer.writeVarLong(held);
        writer.writeVarLong(timeMillis);
        writer.writeVarLong(window);
        writer.writeNullable(details, Details::writeTo);
    }

    public static AccountEntry readFrom(ByteReader reader) {
        return new AccountEntry(
                reader.readVarLong(),
                reader.readNullable(TransferId::readFrom),
                reader.readCode(Type.CODES),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readNullable(Details::readFrom));
    }

    /**
     * The values that derive from the entry's transfer.
     *
     * @param counterparty the transfer's other account, or 0 if it has none
     * @param fee the part of the entry's amount that is a fee
     */
    public record Details(
            long counterparty, long fee, @Nullable String reference) {
        static final Details NONE = new Details(0, 0, null);

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(counterparty);
            writer.writeVarLong(fee);
            writer.writeNullableString(reference);
        }

        static Details readFrom(ByteReader reader) {
            return new Details(reader.readVarLong(), reader.readVarLong(), reader.readNullableString());
        }
    }

    public enum Type implements Coded {
        OPENING(0),
        DEPOSIT(1),
        WITHDRAWAL(2),
        HOLD(3),
        RELEASE(4),
        CREDIT(5),
        SETTLE(6);

        public static final CodeTable<Type> CODES = CodeTable.of(Type.class);

        private final int code;

        Type(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }
}
