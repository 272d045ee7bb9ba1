package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.InvalidMessageException;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.iso20022.schema.SimpleTypes;
import io.sagaledger.model.TransferId;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads pacs.008, pacs.002, pacs.028, pacs.004, camt.056 and camt.029. An instance reuses its buffers, so each thread keeps its own. */
public final class MessageReader {
    public static final int MAX_MESSAGE_BYTES = 8 * 1024 * 1024;
    public static final int MAX_ELEMENT_COUNT = XmlParser.MAX_ELEMENT_COUNT;

    private final XmlParser parser = new XmlParser();
    private final DetailsEncoder detailsEncoder = new DetailsEncoder();

    public IncomingMessage readMessage(byte[] bytes) throws InvalidMessageException {
        return readMessage(bytes, 0, bytes.length, null);
    }

    /** The result does not refer to {@code bytes}. {@code transportCharset} is that of the {@code Content-Type}, if it has one. */
    public IncomingMessage readMessage(byte[] bytes, int offset, int length, @Nullable Charset transportCharset)
            throws InvalidMessageException {
        if (length > MAX_MESSAGE_BYTES) {
            throw new InvalidMessageException(
                    ReasonCodes.INVALID_FORMAT,
                    "The message has " + length + " bytes; the limit is " + MAX_MESSAGE_BYTES,
                    null);
        }
        XmlElement root = parser.parseDocument(bytes, offset, length, transportCharset);
        MessageReference reference = null;
        try {
            Envelope envelope = Envelope.findIn(root);
            MessageLayout.Version version = MessageLayout.getVersion(envelope.document());
            MessageLayout layout = version.layout();
            XmlElement body = envelope.document().getChild(layout.type().getBodyName());
            XmlElement header = body.getChild(layout.hasAssignment() ? "Assgnmt" : "GrpHdr");
            reference = new MessageReference(
                    header.getChild(layout.hasAssignment() ? "Id" : "MsgId").getValue(SimpleTypes.TEXT_35),
                    version.definition());
            envelope.checkDefinition(version.definition());
            String senderBic = FieldReaders.findBic(
                    layout.hasAssignment() ? header.findDescendant("Assgnr", "Agt") : header.findChild("InstgAgt"));
            String receiverBic = FieldReaders.findBic(
                    layout.hasAssignment() ? header.findDescendant("Assgne", "Agt") : header.findChild("InstdAgt"));
            XmlElement time = layout.type().movesMoney() ? header.getChild("CreDtTm") : findValidTime(header);
            return new IncomingMessage(
                    layout.type(),
                    reference,
                    time == null ? null : FieldReaders.readTime(time),
                    time != null && hasOffset(time.text.trim()),
                    senderBic != null ? senderBic : envelope.findBic("Fr"),
                    receiverBic != null ? receiverBic : envelope.findBic("To"),
                    readTransactions(
                            body, header, layout, new TransactionReader(version, reference, body, detailsEncoder)));
        } catch (InvalidElementException fault) {
            throw fault.toMessageException(reference);
        }
    }

    /** The time of a message that moves no money only selects among the payments with one {@code TxId}, so it is optional. */
    private static @Nullable XmlElement findValidTime(XmlElement header) {
        XmlElement time = header.findChild("CreDtTm");
        return time != null && SimpleTypes.DATE_TIME.validator().test(time.text.trim()) ? time : null;
    }

    /** The last hyphen of a time without an offset is in its date. */
    private static boolean hasOffset(String time) {
        return time.endsWith("Z") || time.contains("+") || time.lastIndexOf('-') > time.indexOf('T');
    }

    private static List<Transaction> readTransactions(
            XmlElement body, XmlElement header, MessageLayout layout, TransactionReader reader) {
        List<XmlElement> elements = new ArrayList<>();
        List<Transaction> transactions = new ArrayList<>();
        for (XmlElement container :
                layout.containerName() == null ? List.of(body) : body.getChildren(layout.containerName())) {
            List<XmlElement> groups =
                    layout.groupName() == null ? List.of() : container.getChildren(layout.groupName());
            // With several original messages, each transaction must name its own.
            XmlElement group = groups.size() == 1 ? XmlElement.checkSharedSize(groups.getFirst()) : null;
            List<XmlElement> children = container.getChildren(layout.transactionName());
            if (children.isEmpty() && layout.type() == MessageType.STATUS_REPORT) {
                children =
                        groups.stream().filter(MessageReader::namesOnePayment).toList();
            }
            if (elements.size() + children.size() > IncomingMessage.MAX_TRANSACTION_COUNT) {
                throw new InvalidElementException(
                        ReasonCodes.INVALID_TRANSACTION_COUNT,
                        body,
                        "has more than " + IncomingMessage.MAX_TRANSACTION_COUNT + " transactions");
            }
            for (XmlElement element : children) {
                elements.add(element);
                element.transactionNumber = elements.size();
                transactions.add(
                        reader.readTransaction(element, element.name.equals(layout.groupName()) ? element : group));
            }
        }
        if (elements.isEmpty()) {
            throw new InvalidElementException(
                    ReasonCodes.MISSING_ELEMENT,
                    body,
                    "has no " + layout.transactionName() + "; each payment must be listed individually");
        }
        if (layout.amountName() != null) {
            XmlElement control = layout.hasAssignment() ? body.findChild("CtrlData") : header;
            if (control != null) {
                ControlTotals.checkTotals(control, layout, elements);
            }
        }
        return transactions;
    }

    /** Each message of the platform has one payment, so the status of such a group is that of a transaction. */
    private static boolean namesOnePayment(XmlElement group) {
        XmlElement messageId = group.findChild("OrgnlMsgId");
        return messageId != null && TransferId.parse(messageId.text) != null;
    }
}
