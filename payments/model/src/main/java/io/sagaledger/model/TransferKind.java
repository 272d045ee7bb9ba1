package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.replica.machine.Principal;

/** The operation that created a transfer record. */
public enum TransferKind implements Coded {
    TRANSFER(0),
    HOLD(1),
    REFUND(2),
    DEPOSIT(3),
    WITHDRAWAL(4),
    FEE_SWEEP(5),
    /** A refund that its payee's participant has requested. Its payer is the original's payee. */
    RECALL(6);

    public static final CodeTable<TransferKind> CODES = CodeTable.of(TransferKind.class);

    private final int code;

    TransferKind(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    /** Returns whether a transfer of this kind returns money of an original, and counts in the total of its refunds. */
    public boolean returnsOriginal() {
        return this == REFUND || this == RECALL;
    }

    /** Returns whether a transfer of this kind changes one balance only. It has two parties if it books a loss. */
    public boolean changesIssuance() {
        return this == DEPOSIT || this == WITHDRAWAL;
    }

    /** Returns the id of the participant that requested a saga of this kind, which sees its key and whose quota it uses. */
    public int selectRequesterId(int payerParticipantId, int payeeParticipantId) {
        return this == RECALL ? payeeParticipantId : payerParticipantId;
    }

    /**
     * Returns whether {@code principal} may see a transfer of this kind. The payee's participant may once the transfer has reached it. A
     * payment learns that participant even from a refused credit, whereas a hold learns it only when it is confirmed.
     */
    public boolean isVisibleTo(
            Principal principal, int payerParticipantId, int payeeParticipantId, boolean creditedOrAsked) {
        boolean reachedPayee = creditedOrAsked || (this != TRANSFER && this != REFUND);
        return principal.canAccess(payerParticipantId) || (reachedPayee && principal.canAccess(payeeParticipantId));
    }
}
