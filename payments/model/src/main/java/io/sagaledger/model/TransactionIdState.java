package io.sagaledger.model;

import io.sagaledger.codec.Coded;

/** Whether the key of a transfer is a {@code transaction_id}, which is unique among all accounts of the payer's participant. */
public enum TransactionIdState implements Coded {
    /** The key is scoped to the payer's account. */
    NONE(0),
    PRESENT(1),
    /** The transfer has not learnt that it holds the claim of its id, so the id may belong to another transfer. */
    UNCLAIMED(2);

    private final int code;

    TransactionIdState(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }
}
