package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.schema.ElementType.Kind;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element of a parsed message. Lookups by name see only children in the element's own namespace. */
final class XmlElement {
    private static final int MAX_NAME_LENGTH = 40;
    private static final int MAX_SHARED_SIZE = 8_192;

    final String namespace;
    final String name;
    final @Nullable XmlElement parent;

    @Nullable
    XmlElement firstChild;

    @Nullable
    XmlElement nextSibling;
    /** Empty if the element has children. */
    String text = "";
    /** The attribute {@code Ccy}, the only one that these messages define. */
    @Nullable
    String currency;
    /** The number in paths of a transaction's element, from 1; otherwise 0. */
    int transactionNumber;

    XmlElement(String namespace, String name, @Nullable XmlElement parent) {
        this.namespace = namespace;
        this.name = name;
        this.parent = parent;
    }

    private boolean hasName(String expectedNamespace, String expectedName) {
        return name.equals(expectedName) && namespace.equals(expectedNamespace);
    }

    /** Refuses a repeated child, because another system might act on the other occurrence. */
    @Nullable
    XmlElement findChild(String childName) {
        XmlElement match = null;
        for (XmlElement child = firstChild; child != null; child = child.nextSibling) {
            if (child.hasName(namespace, childName)) {
                if (match != null) {
                    throw new InvalidElementException(ReasonCodes.INVALID_FORMAT, child, "occurs more than once");
                }
                match = child;
            }
        }
        return match;
    }

    @Nullable
    XmlElement findDescendant(String... path) {
        XmlElement element = this;
        for (int index = 0; index < path.length && element != null; index++) {
            element = element.findChild(path[index]);
        }
        return element;
    }

    XmlElement getChild(String childName) {
        XmlElement child = findChild(childName);
        if (child == null) {
            throw new InvalidElementException(ReasonCodes.MISSING_ELEMENT, this, "has no " + childName);
        }
        return child;
    }

    List<XmlElement> getChildren(String childName) {
        List<XmlElement> children = new ArrayList<>();
        for (XmlElement child = firstChild; child != null; child = child.nextSibling) {
            if (child.hasName(namespace, childName)) {
                children.add(child);
            }
        }
        return children;
    }

    String getValue(Simple type) {
        if (firstChild != null) {
            throw new InvalidElementException(
                    ReasonCodes.INVALID_FORMAT, this, "contains elements instead of " + type.description());
        }
        String value = type.kind() == Kind.TEXT ? text : text.trim();
        if (!type.validator().test(value)) {
            throw createValueException(ReasonCodes.INVALID_FORMAT, "is not " + type.description());
        }
        return value;
    }

    @Nullable
    String findValue(String childName, Simple type) {
        XmlElement child = findChild(childName);
        return child == null ? null : child.getValue(type);
    }

    InvalidElementException createValueException(String reasonCode, String predicate) {
        return new InvalidElementException(
                reasonCode, this, InvalidElementException.quoteValue(text) + " " + predicate);
    }

    /** Returns a path such as {@code CdtTrfTxInf[3]/PmtId}. It starts below the message's body, so an envelope does not change it. */
    String getPath() {
        String step = InvalidElementException.abbreviateText(name, MAX_NAME_LENGTH);
        if (transactionNumber > 0) {
            return step + "[" + transactionNumber + "]";
        }
        if (parent == null
                || isDocument()
                || parent.isDocument()
                || (parent.parent != null && parent.parent.isDocument())) {
            return step;
        }
        return parent.getPath() + "/" + step;
    }

    /** Returns {@code element}, which is read once per transaction. Without this limit, the time would grow with the product of both sizes. */
    static @Nullable XmlElement checkSharedSize(@Nullable XmlElement element) {
        if (element != null && element.measureSize() > MAX_SHARED_SIZE) {
            throw new InvalidElementException(
                    ReasonCodes.INVALID_FORMAT,
                    element,
                    "applies to all transactions, and exceeds " + MAX_SHARED_SIZE + " characters of names and text");
        }
        return element;
    }

    private int measureSize() {
        int size = name.length() + text.length();
        for (XmlElement child = firstChild; child != null; child = child.nextSibling) {
            size += child.measureSize();
        }
        return size;
    }

    boolean isDocument() {
        return name.equals("Document") && namespace.startsWith(MessageType.NAMESPACE_PREFIX);
    }
}
