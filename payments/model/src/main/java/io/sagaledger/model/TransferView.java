package io.sagaledger.model;

import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The public fields of a transfer, of a {@link Response.Transfer} or of a {@link TransferResponseRow}. */
public interface TransferView {
    TransferId id();

    TransferKind kind();

    PackedKey packedKey();

    long payer();

    long payee();

    int payerParticipantId();

    int payeeParticipantId();

    long amount();

    long fee();

    String currency();

    TransferState state();

    long capturedAmount();

    @Nullable
    Reason reason();

    long deadlineMillis();

    @Nullable
    String reference();

    @Nullable
    TransferId refundOf();

    List<Step> steps();

    TransferAttributes attributes();

    int window();

    default Metadata metadata() {
        return attributes().metadata();
    }

    default @Nullable String reasonCode() {
        return attributes().getReasonCode();
    }

    default @Nullable String getTransactionId() {
        return attributes().hasTransactionId() ? packedKey().toString() : null;
    }

    /** The payee's participant must not take the failure of a possible duplicate for that of the id's original. */
    default boolean isTransactionIdVisibleTo(Principal principal) {
        return attributes().hasTransactionId()
                && (!attributes().isUnclaimed() || state() != TransferState.COMPENSATED || isKeyVisibleTo(principal));
    }

    /** Only the operator sends deposits, withdrawals and fee sweeps, so their keys are its own. */
    default boolean isKeyVisibleTo(Principal principal) {
        return principal.isOperator()
                || (payer() != 0
                        && !kind().changesIssuance()
                        && (payee() != 0 || attributes().aliases().payee() != null)
                        && principal.canAccess(kind().selectRequesterId(payerParticipantId(), payeeParticipantId())));
    }
}
