package io.sagaledger.iso20022;

import io.sagaledger.iso20022.schema.SimpleTypes;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts between the ledger's transfers and the values of messages. No result has an identifier that its element cannot hold. */
public final class LedgerValues {
    private static final int VERSION_LENGTH = 2;
    private static final String CREDIT_TRANSFER_PREFIX = "pacs.008.001.";

    private LedgerValues() {}

    /** Returns what the ledger stores of {@code transfer} besides its terms, its transaction id and its {@code EndToEndId}. */
    public static IsoData toIsoData(CreditTransfer transfer, boolean notifiesPayer) {
        PaymentReference payment = transfer.payment();
        MessageReference message = Objects.requireNonNull(payment.message());
        String definition = message.definition();
        return new IsoData(
                message.id(),
                Integer.parseInt(definition, definition.length() - VERSION_LENGTH, definition.length(), 10),
                payment.instructionId(),
                payment.uetr() == null ? null : UUID.fromString(payment.uetr()),
                null,
                null,
                null,
                notifiesPayer,
                transfer.details().toByteArray());
    }

    /** Returns the identifiers of the payment {@code id}, or of its original if it is a return, as the participant in its {@code role} knows them. */
    public static PaymentReference toReference(
            TransferId id, SagaDetails details, ApprovalRole role, @Nullable String payerBic) {
        IsoData iso = Objects.requireNonNullElse(details.attributes().iso(), IsoData.EMPTY);
        if (details.attributes().isUnclaimed() && role == ApprovalRole.PAYEE) {
            // The sender's identifiers may be those of another payment, which the receiver would then reverse.
            return toReference(id, null, null, IsoData.EMPTY, role, payerBic);
        }
        if (details.refundOf() == null) {
            return toReference(
                    id,
                    details.attributes().hasTransactionId() ? details.key().toString() : null,
                    details.reference(),
                    iso,
                    role,
                    payerBic);
        }
        ApprovalRole originalRole = role == ApprovalRole.PAYER ? ApprovalRole.PAYEE : ApprovalRole.PAYER;
        return toReference(
                details.refundOf(), iso.originalTransactionId(), iso.originalReference(), iso, originalRole, payerBic);
    }

    /** The payee's participant got the payment in a message whose id is {@code id}. */
    private static PaymentReference toReference(
            TransferId id,
            @Nullable String transactionId,
            @Nullable String reference,
            IsoData data,
            ApprovalRole role,
            @Nullable String payerBic) {
        String idText = id.toApiString();
        String uetr = data.uetr() == null ? null : data.uetr().toString();
        String txId = null;
        // Without the payer's BIC, the payee's participant could not say whose transaction id it means.
        boolean hasScope = role == ApprovalRole.PAYER || payerBic != null;
        if (transactionId != null && hasScope && isValidTxId(transactionId)) {
            txId = transactionId;
        } else if (transactionId != null && SimpleTypes.UETR.validator().test(transactionId)) {
            uetr = transactionId;
            txId = hasScope ? null : idText;
        } else {
            txId = idText;
        }
        MessageReference message = null;
        if (role == ApprovalRole.PAYEE) {
            message = new MessageReference(idText, MessageType.CREDIT_TRANSFER.getDefinition());
        } else if (data.messageId() != null) {
            message = new MessageReference(
                    data.messageId(),
                    CREDIT_TRANSFER_PREFIX + (data.messageVersion() < 10 ? "0" : "") + data.messageVersion());
        }
        return new PaymentReference(
                message,
                role == ApprovalRole.PAYER ? data.instructionId() : null,
                reference != null && SimpleTypes.TEXT_35.validator().test(reference) ? reference : null,
                txId,
                uetr,
                idText,
                payerBic);
    }

    private static boolean isValidTxId(String text) {
        return SimpleTypes.TEXT_35.validator().test(text) && text.codePoints().allMatch(SimpleTypes::isXmlCharacter);
    }

    /** Returns whether the receiver of {@code transfer} got its id as the {@code TxId} or {@code RtrId}, because no transaction id identifies it. */
    public static boolean hasTransferIdAsTxId(TransferView transfer, @Nullable String payerBic) {
        PaymentReference payment = toReference(
                transfer.id(), transfer.getTransactionId(), null, IsoData.EMPTY, ApprovalRole.PAYEE, payerBic);
        return transfer.id().toApiString().equals(payment.txId());
    }

    /** Returns the text of {@code reason}, truncated to the length of a {@code reference}, or null. */
    public static @Nullable String toReferenceText(@Nullable StatusReason reason) {
        String text = reason == null ? null : reason.text();
        return text != null && text.codePointCount(0, text.length()) > CreateTransfer.MAX_REFERENCE_LENGTH
                ? text.substring(0, text.offsetByCodePoints(0, CreateTransfer.MAX_REFERENCE_LENGTH))
                : text;
    }

    /** Returns the {@code reason_code} for {@code reason}, or null if there is none or the ledger cannot store it. */
    public static @Nullable String toReasonCode(@Nullable StatusReason reason) {
        return reason != null && FieldParsers.isReasonCode(reason.code()) ? reason.code() : null;
    }

    /** Returns the reason of a compensated transfer, with the code of the bank that declined it, if there is one. */
    public static StatusReason toStatusReason(Reason reason, TransferAttributes attributes) {
        StatusReason general = ReasonCodes.toStatusReason(reason);
        return attributes.decisionReasonCode() == null
                ? general
                : new StatusReason(attributes.decisionReasonCode(), general.text());
    }

    /** Returns the status of {@code transfer} under the identifiers {@code payment}, with the transfer's id as the clearing reference. */
    public static StatusReport toStatusReport(PaymentReference payment, TransferView transfer) {
        PaymentReference identified =
                payment.withClearingReference(transfer.id().toApiString());
        return switch (transfer.state()) {
            case COMPLETED -> new StatusReport(identified, PaymentStatus.SETTLED, null);
            case COMPENSATED ->
                new StatusReport(
                        identified,
                        PaymentStatus.REJECTED,
                        toStatusReason(Objects.requireNonNull(transfer.reason()), transfer.attributes()));
            default -> new StatusReport(identified, PaymentStatus.PENDING, null);
        };
    }
}
