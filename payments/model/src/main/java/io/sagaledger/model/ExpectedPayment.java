package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a message states about the payment that it refers to. A null or 0 component is absent. A refund or a recall has the identifiers of its
 * original.
 *
 * @param amount in minor units of {@code currency}
 * @param payerParticipantId {@link Response.Transfer#UNKNOWN_PARTICIPANT} if absent
 */
public record ExpectedPayment(
        @Nullable String endToEndId,
        @Nullable String uetr,
        long amount,
        @Nullable String currency,
        int payerParticipantId) {
    public static final ExpectedPayment ANY =
            new ExpectedPayment(null, null, 0, null, Response.Transfer.UNKNOWN_PARTICIPANT);

    /** The {@code EndToEndId} of a sender that has none. */
    private static final String NOT_PROVIDED = "NOTPROVIDED";

    /** Returns the problem of a message that contradicts {@code transfer}, or null. A value that the transfer lacks contradicts nothing. */
    public Response.@Nullable Problem findMismatch(Response.Transfer transfer) {
        String element = findContradiction(transfer);
        return element == null
                ? null
                : new Response.Problem(
                        ErrorCode.TRANSFER_NOT_FOUND,
                        "the payment with id=%s does not have %s"
                                .formatted(transfer.id().toApiString(), element));
    }

    /** Returns whether {@code transfer} has the expected UETR, which no other payment has. */
    public boolean hasUetrOf(Response.Transfer transfer) {
        return uetr != null && uetr.equals(findUetr(transfer));
    }

    private @Nullable String findContradiction(Response.Transfer transfer) {
        boolean isReturn = transfer.refundOf() != null;
        IsoData iso = Objects.requireNonNullElse(transfer.attributes().iso(), IsoData.EMPTY);
        if (uetr != null && findUetr(transfer) != null && !hasUetrOf(transfer)) {
            return "UETR=" + uetr;
        }
        // The reference of a JSON payment can have characters that the delivered XML has replaced.
        String reference = isReturn ? iso.originalReference() : transfer.reference();
        if (endToEndId != null
                && iso.messageId() != null
                && reference != null
                && !endToEndId.equals(NOT_PROVIDED)
                && !endToEndId.strip().equals(reference.strip())) {
            return "EndToEndId=" + endToEndId;
        }
        if (currency != null && !(currency.equals(transfer.currency()) && matchesAmount(transfer))) {
            return "amount=%d in currency=%s".formatted(amount, currency);
        }
        // In a status of a return, the debtor agent can be that of the return or of its original.
        boolean matchesPayer = payerParticipantId == Response.Transfer.UNKNOWN_PARTICIPANT
                || payerParticipantId == transfer.payerParticipantId()
                || (isReturn && payerParticipantId == transfer.payeeParticipantId());
        return matchesPayer ? null : "this DbtrAgt";
    }

    /** A refund does not store the amount of its original. */
    private boolean matchesAmount(Response.Transfer transfer) {
        RecalledPayment original = transfer.attributes().recalled();
        return amount == transfer.amount()
                || amount == transfer.capturedAmount()
                || (original != null ? amount == original.capturedAmount() : transfer.refundOf() != null);
    }

    private static @Nullable String findUetr(Response.Transfer transfer) {
        IsoData iso = transfer.attributes().iso();
        return iso == null || iso.uetr() == null ? null : iso.uetr().toString();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeNullableString(endToEndId);
        writer.writeNullableString(uetr);
        writer.writeVarLong(amount);
        writer.writeNullableString(currency);
        writer.writeSignedVarLong(payerParticipantId);
    }

    public static ExpectedPayment readFrom(ByteReader reader) {
        return new ExpectedPayment(
                reader.readNullableString(),
                reader.readNullableString(),
                reader.readVarLong(),
                reader.readNullableString(),
                (int) reader.readSignedVarLong());
    }
}
