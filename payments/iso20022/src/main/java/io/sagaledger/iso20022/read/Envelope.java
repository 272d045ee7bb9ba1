package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.ReasonCodes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code Document} and the optional business application header in a root element. Networks name their envelopes differently, so any name is accepted. */
record Envelope(XmlElement document, @Nullable XmlElement applicationHeader) {
    private static final String HEADER_NAMESPACE_PREFIX = MessageType.NAMESPACE_PREFIX + "head.001.";

    static Envelope findIn(XmlElement root) {
        List<XmlElement> documents = new ArrayList<>(1);
        List<XmlElement> headers = new ArrayList<>(1);
        collectParts(root, documents, headers);
        if (documents.isEmpty()) {
            throw new InvalidElementException(
                    ReasonCodes.INVALID_FORMAT,
                    root,
                    "is not and does not contain a Document in a namespace that starts with "
                            + MessageType.NAMESPACE_PREFIX);
        }
        if (documents.size() > 1 || headers.size() > 1) {
            throw new InvalidElementException(
                    ReasonCodes.INVALID_FORMAT,
                    root,
                    "contains %d Document and %d AppHdr elements; a request carries one message"
                            .formatted(documents.size(), headers.size()));
        }
        return new Envelope(documents.getFirst(), headers.isEmpty() ? null : headers.getFirst());
    }

    private static void collectParts(XmlElement element, List<XmlElement> documents, List<XmlElement> headers) {
        if (element.isDocument()) {
            documents.add(element);
        } else if (element.name.equals("AppHdr") && element.namespace.startsWith(HEADER_NAMESPACE_PREFIX)) {
            headers.add(element);
        } else {
            for (XmlElement child = element.firstChild; child != null; child = child.nextSibling) {
                collectParts(child, documents, headers);
            }
        }
    }

    void checkDefinition(String definition) {
        XmlElement declared = applicationHeader == null ? null : applicationHeader.findChild("MsgDefIdr");
        if (declared != null && !declared.text.trim().equals(definition)) {
            throw declared.createValueException(
                    ReasonCodes.INVALID_FORMAT, "differs from the Document's " + definition);
        }
    }

    /** {@code partyName} is {@code Fr} or {@code To}. */
    @Nullable
    String findBic(String partyName) {
        return applicationHeader == null
                ? null
                : FieldReaders.findBic(applicationHeader.findDescendant(partyName, "FIId"));
    }
}
