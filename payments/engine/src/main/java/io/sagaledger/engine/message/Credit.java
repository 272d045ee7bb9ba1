package io.sagaledger.engine.message;

import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.IrrevocableMessage;

/** The irrevocable credit of a transfer that the sending shard has settled. It gets no reply. */
public record Credit(Row row) implements Message.WithRow, IrrevocableMessage {
    static final RowLayout LAYOUT = new RowLayout();

    private static final int SEQUENCE = LAYOUT.addColumn();
    private static final int KEY_HASH = LAYOUT.addFixedWidthColumn();
    private static final int PAYER = LAYOUT.addColumn();
    private static final int PAYEE = LAYOUT.addColumn();
    private static final int PAYEE_PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int CURRENCY = LAYOUT.addColumn();
    private static final int AMOUNT = LAYOUT.addColumn();
    private static final int SETTLEMENT_MILLIS = LAYOUT.addColumn();

    public static Credit createWorkingCopy() {
        return new Credit(LAYOUT.createRow());
    }

    /** Makes this the credit of another transfer. The caller then sets the parties and the amount. */
    public Credit startCredit(long sequence, long keyHash, long settlementMillis) {
        row.set(SEQUENCE, sequence);
        row.set(KEY_HASH, keyHash);
        row.set(SETTLEMENT_MILLIS, settlementMillis);
        return this;
    }

    public Credit setParties(long payer, long payee, int payeeParticipantId) {
        row.set(PAYER, payer);
        row.set(PAYEE, payee);
        row.set(PAYEE_PARTICIPANT_ID, payeeParticipantId);
        return this;
    }

    public Credit setAmount(long currencyNumber, long amount) {
        row.set(CURRENCY, currencyNumber);
        row.set(AMOUNT, amount);
        return this;
    }

    public TransferId getId(int sourceShard) {
        return new TransferId(sourceShard, row.get(SEQUENCE), row.get(KEY_HASH));
    }

    @Override
    public long getEntityKey() {
        return getPayer();
    }

    @Override
    public long getOperationKey() {
        return row.get(SEQUENCE);
    }

    public long getPayer() {
        return row.get(PAYER);
    }

    public long getPayee() {
        return row.get(PAYEE);
    }

    public int getPayeeParticipantId() {
        return row.getInt(PAYEE_PARTICIPANT_ID);
    }

    public long getCurrencyNumber() {
        return row.get(CURRENCY);
    }

    public long getAmount() {
        return row.get(AMOUNT);
    }

    /** Returns the sender's log time, which is that of the transfer's step {@code credit}. */
    public long getSettlementMillis() {
        return row.get(SETTLEMENT_MILLIS);
    }
}
