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
    FEE_SWEEP(5);

    public static final CodeTable<TransferKind> CODES = CodeTable.of(TransferKind.class);

    private final int code;

    TransferKind(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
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
