package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts a refund or a recall from the payee {@code account()} of a completed {@code original()}, with what a gateway has read about that. */
public sealed interface ReturnRequest extends Request.Payment, MessageWrite permits CreateRefund, CreateRecall {
    TransferId original();

    long originalCapturedAmount();

    long originalFinishedAtMillis();

    Response.RefundTotal storedTotal();

    long timeoutMillis();

    @Nullable
    String reference();

    TransferAttributes attributes();

    default @Nullable String reasonCode() {
        return attributes().refundReasonCode();
    }

    /** Compares the fields that both requests take from their caller. */
    default boolean hasTermsOf(Response.Transfer stored, TransferKind kind) {
        return stored.kind() == kind
                && original().equals(stored.refundOf())
                && timeoutMillis() == stored.getTimeoutMillis()
                && Objects.equals(reference(), stored.reference())
                && Objects.equals(reasonCode(), stored.attributes().refundReasonCode())
                && attributes().metadata().equals(stored.metadata());
    }
}
