package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.InvalidTransaction;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.PaymentReturn;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.RecallRequest;
import io.sagaledger.iso20022.RecallResolution;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.iso20022.StatusRequest;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.iso20022.schema.SimpleTypes;
import io.sagaledger.model.TransferId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the transaction elements of one message into values. */
final class TransactionReader {
    /** The confirmation of a camt.029 whose sender has initiated the return. */
    private static final String RETURN_INITIATED = "IPYI";

    private final MessageLayout.Version version;
    private final MessageReference message;
    private final DetailsEncoder detailsEncoder;
    private final @Nullable XmlElement groupPaymentType;
    private final @Nullable XmlElement messageConfirmation;

    TransactionReader(
            MessageLayout.Version version, MessageReference message, XmlElement body, DetailsEncoder detailsEncoder) {
        this.version = version;
        this.message = message;
        this.detailsEncoder = detailsEncoder;
        this.groupPaymentType = XmlElement.checkSharedSize(body.findDescendant("GrpHdr", "PmtTpInf"));
        this.messageConfirmation = XmlElement.checkSharedSize(body.findDescendant("Sts", "Conf"));
    }

    /** {@code group} describes the original message, and supplies the status and the reason that {@code element} omits. */
    Transaction readTransaction(XmlElement element, @Nullable XmlElement group) {
        MessageLayout layout = version.layout();
        boolean isCreditTransfer = layout.type() == MessageType.CREDIT_TRANSFER;
        ReferenceReader references = new ReferenceReader(element);
        PaymentReference payment = isCreditTransfer
                ? references.readOwnReference(message)
                : references.readOriginalReference(group, layout.clearingReferenceName());
        try {
            references.throwFirstFault();
            if (payment.getTransactionId() == null && (isCreditTransfer || !hasPlatformId(payment))) {
                throw new InvalidElementException(
                        ReasonCodes.MISSING_ELEMENT,
                        element,
                        isCreditTransfer
                                ? "has neither PmtId/TxId nor PmtId/UETR"
                                : "has none of OrgnlTxId, OrgnlUETR and %s, and no OrgnlMsgId of this platform"
                                        .formatted(layout.clearingReferenceName()));
            }
            return switch (layout.type()) {
                case CREDIT_TRANSFER -> readCreditTransfer(element, payment);
                case STATUS_REPORT ->
                    new StatusReport(payment, readStatus(element, group), findReason(element, group, "StsRsnInf"));
                case STATUS_REQUEST -> new StatusRequest(payment);
                case PAYMENT_RETURN ->
                    new PaymentReturn(
                            payment,
                            element.findValue("RtrId", SimpleTypes.TEXT_35),
                            FieldReaders.readAmount(element.getChild("RtrdIntrBkSttlmAmt")),
                            findReason(element, group, "RtrRsnInf"));
                case RECALL_REQUEST ->
                    new RecallRequest(
                            payment,
                            element.findValue("CxlId", SimpleTypes.TEXT_35),
                            findReason(element, group, "CxlRsnInf"));
                case RECALL_RESOLUTION ->
                    new RecallResolution(
                            payment,
                            element.findValue("CxlStsId", SimpleTypes.TEXT_35),
                            readRecallStatus(element),
                            findReason(element, group, "CxlStsRsnInf"));
                case STATEMENT -> throw new IllegalStateException("type=STATEMENT has no MessageLayout");
            };
        } catch (InvalidElementException fault) {
            return new InvalidTransaction(payment, fault.getReason());
        }
    }

    private static boolean hasPlatformId(PaymentReference payment) {
        return payment.clearingReference() != null
                || (payment.message() != null
                        && TransferId.parse(payment.message().id()) != null);
    }

    private CreditTransfer readCreditTransfer(XmlElement element, PaymentReference payment) {
        return new CreditTransfer(
                payment,
                FieldReaders.readAmount(element.getChild("IntrBkSttlmAmt")),
                FieldReaders.readAccount(element, "DbtrAcct", ReasonCodes.INVALID_DEBTOR_ACCOUNT),
                FieldReaders.readAccount(element, "CdtrAcct", ReasonCodes.INVALID_CREDITOR_ACCOUNT),
                FieldReaders.findCreditorAgent(element.getChild("CdtrAgt")),
                detailsEncoder.encodeDetails(element, groupPaymentType, version.number()));
    }

    private static PaymentStatus readStatus(XmlElement element, @Nullable XmlElement group) {
        XmlElement groupStatus = group == null ? null : group.findChild("GrpSts");
        XmlElement code =
                groupStatus != null && element.findChild("TxSts") == null ? groupStatus : element.getChild("TxSts");
        PaymentStatus status = PaymentStatus.findByCode(code.text.trim());
        if (status == null) {
            throw code.createValueException(
                    ReasonCodes.INVALID_FORMAT, "is not a supported transaction status, such as ACCP or RJCT");
        }
        return status;
    }

    private RecallResolution.Status readRecallStatus(XmlElement element) {
        boolean isInherited = messageConfirmation != null && element.findChild("TxCxlSts") == null;
        XmlElement code = isInherited ? Objects.requireNonNull(messageConfirmation) : element.getChild("TxCxlSts");
        if (isInherited && code.text.trim().equals(RETURN_INITIATED)) {
            return RecallResolution.Status.ACCEPTED;
        }
        for (RecallResolution.Status status : RecallResolution.Status.values()) {
            if (code.text.trim().equals(isInherited ? status.getMessageCode() : status.getTransactionCode())) {
                return status;
            }
        }
        throw code.createValueException(
                ReasonCodes.INVALID_FORMAT, "is not a supported cancellation status, such as RJCR");
    }

    private static @Nullable StatusReason findReason(
            XmlElement element, @Nullable XmlElement group, String reasonName) {
        StatusReason reason = FieldReaders.findReason(element, reasonName);
        return reason != null ? reason : FieldReaders.findReason(group, reasonName);
    }
}
