package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.InvalidMessageException;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.StatusReason;
import org.jspecify.annotations.Nullable;

/** A fault in an element. It invalidates the transaction that contains the element, and otherwise the message. */
final class InvalidElementException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 70;

    private final String reasonCode;
    private final String text;

    /** {@code predicate} continues a sentence that starts with the path of {@code element}. */
    InvalidElementException(String reasonCode, XmlElement element, String predicate) {
        super(null, null, false, false);
        this.reasonCode = reasonCode;
        this.text = element.getPath() + " " + predicate;
    }

    /** Returns a bounded form of the sender's {@code value} for an error message. */
    static String quoteValue(String value) {
        return "'" + abbreviateText(value, MAX_QUOTED_LENGTH) + "'";
    }

    static String abbreviateText(String text, int maxLength) {
        if (text.codePointCount(0, text.length()) > maxLength) {
            return abbreviateText(text.substring(0, text.offsetByCodePoints(0, maxLength)), maxLength) + "...";
        }
        return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
    }

    StatusReason getReason() {
        return new StatusReason(reasonCode, text);
    }

    InvalidMessageException toMessageException(@Nullable MessageReference reference) {
        return new InvalidMessageException(reasonCode, text, reference);
    }
}
