package io.sagaledger.iso20022.read;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentDetails;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.schema.DetailsSchema;
import io.sagaledger.iso20022.schema.ElementType;
import io.sagaledger.iso20022.schema.ElementType.Child;
import io.sagaledger.iso20022.schema.ElementType.Complex;
import io.sagaledger.iso20022.schema.ElementType.Kind;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates and encodes the elements of {@link DetailsSchema}. From a later version, it omits the elements and codes that the written version
 * lacks, and any element that is incomplete without them. Not thread-safe.
 */
final class DetailsEncoder {
    /** One per depth, so that an omitted element leaves no bytes in its parent's. */
    private final ByteWriter[] buffers = new ByteWriter[XmlParser.MAX_DEPTH];

    private boolean isLaterVersion;

    DetailsEncoder() {
        Arrays.setAll(buffers, _ -> new ByteWriter());
    }

    /** {@code groupPaymentType} is the header's {@code PmtTpInf}, which applies to a transaction without one. */
    PaymentDetails encodeDetails(XmlElement transaction, @Nullable XmlElement groupPaymentType, int version) {
        isLaterVersion = version > MessageType.CREDIT_TRANSFER.getVersion();
        ByteWriter output = buffers[0];
        output.clear();
        List<Child> children = DetailsSchema.TRANSACTION.children();
        for (int index = 0; index < children.size(); index++) {
            Child child = children.get(index);
            XmlElement element =
                    child.isRequired() ? transaction.getChild(child.name()) : transaction.findChild(child.name());
            if (element == null) {
                element = switch (child.name()) {
                    case "PmtTpInf" -> groupPaymentType;
                    case "AccptncDtTm" -> transaction.findDescendant("AddtlDtTm", "AccptncDtTm");
                    default -> null;
                };
            }
            if (element != null) {
                encodeElement(element, index, child.type(), 0);
            }
        }
        return PaymentDetails.copyOf(output.getArray(), 0, output.size());
    }

    /** Appends {@code element} to the buffer of {@code depth}, or returns false if it is omitted. */
    private boolean encodeElement(XmlElement element, int index, ElementType type, int depth) {
        ByteWriter output = buffers[depth];
        switch (type) {
            case Simple simple -> {
                String value = isLaterVersion ? findDowngradedValue(element, simple) : element.getValue(simple);
                if (value == null) {
                    return false;
                }
                output.writeByte(index);
                if (simple.kind() == Kind.AMOUNT) {
                    if (element.currency == null
                            || !SimpleTypes.CURRENCY.validator().test(element.currency)) {
                        throw new InvalidElementException(
                                ReasonCodes.INVALID_FORMAT,
                                element,
                                "has no attribute Ccy of three upper-case letters");
                    }
                    output.writeString(element.currency);
                }
                output.writeString(value);
            }
            case Complex complex -> {
                ByteWriter content = buffers[depth + 1];
                content.clear();
                if (!encodeChildren(element, complex, depth + 1)) {
                    return false;
                }
                output.writeByte(index);
                output.writeRaw(content.getArray(), 0, content.size());
                output.writeByte(DetailsSchema.END_OF_CHILDREN);
            }
        }
        if (output.size() > PaymentDetails.MAX_SIZE_BYTES) {
            throw new InvalidElementException(
                    ReasonCodes.INVALID_FORMAT,
                    element,
                    "exceeds the limit of " + PaymentDetails.MAX_SIZE_BYTES
                            + " bytes for a transaction's parties and remittance");
        }
        return true;
    }

    /** Returns null for a code that the written version lacks. */
    private static @Nullable String findDowngradedValue(XmlElement element, Simple type) {
        if (type.kind() == Kind.ENUMERATION && !type.validator().test(element.getValue(SimpleTypes.EXTERNAL_CODE))) {
            return null;
        }
        // Later versions wrap this date in an element that also has its type.
        XmlElement source =
                element.firstChild != null && element.name.equals("RltdDt") ? element.getChild("Dt") : element;
        source.text = type.downgrader().apply(source.text);
        return source.getValue(type);
    }

    private boolean encodeChildren(XmlElement parent, Complex type, int depth) {
        if (!parent.text.isBlank()) {
            throw parent.createValueException(ReasonCodes.INVALID_FORMAT, "is text instead of elements");
        }
        int previousIndex = -1;
        int repeatCount = 0;
        int encodedMask = 0;
        boolean hasOmission = false;
        for (XmlElement element = parent.firstChild; element != null; element = element.nextSibling) {
            int index = element.namespace.equals(parent.namespace) ? type.findIndex(element.name) : -1;
            if (index < 0) {
                if (!isLaterVersion) {
                    throw new InvalidElementException(
                            ReasonCodes.INVALID_FORMAT, element, "is not an element of " + parent.name);
                }
                hasOmission = true;
                continue;
            }
            Child child = type.children().get(index);
            repeatCount = index == previousIndex ? repeatCount + 1 : 1;
            if (repeatCount > child.maxCount()) {
                throw new InvalidElementException(
                        ReasonCodes.INVALID_FORMAT, element, "exceeds its maximum count of " + child.maxCount());
            }
            if (index < previousIndex || (type.isChoice() && previousIndex >= 0)) {
                throw new InvalidElementException(
                        ReasonCodes.INVALID_FORMAT,
                        element,
                        "is not allowed after "
                                + type.children().get(previousIndex).name());
            }
            previousIndex = index;
            if (encodeElement(element, index, child.type(), depth)) {
                encodedMask |= 1 << index;
            } else {
                hasOmission = true;
            }
        }
        String missingName = findMissingName(type, encodedMask);
        if (missingName != null && !hasOmission) {
            throw new InvalidElementException(ReasonCodes.MISSING_ELEMENT, parent, "has no " + missingName);
        }
        return missingName == null;
    }

    private static @Nullable String findMissingName(Complex type, int encodedMask) {
        if (type.isChoice()) {
            return encodedMask != 0
                    ? null
                    : String.join(
                            " or ", type.children().stream().map(Child::name).toList());
        }
        for (int index = 0; index < type.children().size(); index++) {
            if ((encodedMask & (1 << index)) == 0 && type.children().get(index).isRequired()) {
                return type.children().get(index).name();
            }
        }
        return null;
    }
}
