package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the identifiers of one transaction's payment. It continues after a fault, so that the rejection can name the valid ones. */
final class ReferenceReader {
    private final XmlElement transaction;
    private @Nullable InvalidElementException firstFault;

    ReferenceReader(XmlElement transaction) {
        this.transaction = transaction;
    }

    /** Reads the identifiers of a credit transfer in {@code message}. */
    PaymentReference readOwnReference(MessageReference message) {
        return new PaymentReference(
                message,
                readField(() -> transaction.getChild("PmtId").findValue("InstrId", SimpleTypes.TEXT_35)),
                readField(() ->
                        transaction.getChild("PmtId").getChild("EndToEndId").getValue(SimpleTypes.TEXT_35)),
                readField(() -> transaction.getChild("PmtId").findValue("TxId", SimpleTypes.TEXT_35)),
                readField(() -> transaction.getChild("PmtId").findValue("UETR", SimpleTypes.UETR)),
                readField(() -> transaction.getChild("PmtId").findValue("ClrSysRef", SimpleTypes.TEXT_35)),
                readField(() -> FieldReaders.findBic(transaction.getChild("DbtrAgt"))));
    }

    /** Reads the identifiers of an earlier payment. {@code group} names its message unless the transaction does. */
    PaymentReference readOriginalReference(@Nullable XmlElement group, String clearingReferenceName) {
        return new PaymentReference(
                readField(() -> findOriginalMessage(group)),
                readField(() -> transaction.findValue("OrgnlInstrId", SimpleTypes.TEXT_35)),
                readField(() -> transaction.findValue("OrgnlEndToEndId", SimpleTypes.TEXT_35)),
                readField(() -> transaction.findValue("OrgnlTxId", SimpleTypes.TEXT_35)),
                readField(() -> transaction.findValue("OrgnlUETR", SimpleTypes.UETR)),
                readField(() -> transaction.findValue(clearingReferenceName, SimpleTypes.TEXT_35)),
                readField(() -> FieldReaders.findBic(transaction.findDescendant("OrgnlTxRef", "DbtrAgt"))),
                readField(this::findOriginalAmount));
    }

    void throwFirstFault() {
        if (firstFault != null) {
            throw firstFault;
        }
    }

    private @Nullable MessageReference findOriginalMessage(@Nullable XmlElement group) {
        XmlElement own = transaction.findChild("OrgnlGrpInf");
        XmlElement element = own != null ? own : group;
        return element == null
                ? null
                : new MessageReference(
                        element.getChild("OrgnlMsgId").getValue(SimpleTypes.TEXT_35),
                        element.getChild("OrgnlMsgNmId").getValue(SimpleTypes.TEXT_35));
    }

    private @Nullable Amount findOriginalAmount() {
        XmlElement own = transaction.findChild("OrgnlIntrBkSttlmAmt");
        XmlElement element = own != null ? own : transaction.findDescendant("OrgnlTxRef", "IntrBkSttlmAmt");
        return element == null ? null : FieldReaders.readAmount(element);
    }

    private <T> @Nullable T readField(Supplier<@Nullable T> reader) {
        try {
            return reader.get();
        } catch (InvalidElementException fault) {
            if (firstFault == null) {
                firstFault = fault;
            }
            return null;
        }
    }
}
