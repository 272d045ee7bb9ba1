package io.sagaledger.iso20022.write;

import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one {@code Document} in UTF-8. A value that its schema type does not allow causes {@link IllegalArgumentException}. */
final class XmlOutput {
    static final String NOT_PROVIDED = "NOTPROVIDED";

    private final XmlBuffer buffer;
    private final ArrayDeque<String> openNames = new ArrayDeque<>();

    /** Starts the document and its body. */
    XmlOutput(MessageType type, int capacityBytes) {
        buffer = new XmlBuffer(capacityBytes);
        buffer.appendMarkup("<?xml version='1.0' encoding='UTF-8'?><Document xmlns=\"")
                .appendMarkup(type.getNamespace())
                .appendMarkup("\">");
        openNames.push("Document");
        startElement(type.getBodyName());
    }

    void startElement(String name) {
        buffer.appendMarkup('<').appendMarkup(name).appendMarkup('>');
        openNames.push(name);
    }

    void endElement() {
        writeEndTag(openNames.pop());
    }

    private void writeEndTag(String name) {
        buffer.appendMarkup('<').appendMarkup('/').appendMarkup(name).appendMarkup('>');
    }

    /** Ends all open elements. */
    void endDocument() {
        while (!openNames.isEmpty()) {
            endElement();
        }
    }

    /** Returns what was written since the previous call. */
    byte[] takeBytes() {
        return buffer.takeBytes();
    }

    void writeText(String name, String text) {
        writeText(name, null, text);
    }

    /** {@code currency} is null, or three letters. */
    void writeText(String name, @Nullable String currency, String text) {
        buffer.appendMarkup('<').appendMarkup(name);
        if (currency != null) {
            buffer.appendMarkup(" Ccy=\"").appendMarkup(currency).appendMarkup('"');
        }
        buffer.appendMarkup('>').appendText(text);
        writeEndTag(name);
    }

    void writeNestedText(String parentName, String name, String text) {
        startElement(parentName);
        writeText(name, text);
        endElement();
    }

    /** Writes nothing if {@code value} is null. */
    void writeValue(String name, @Nullable String value, Simple type) {
        if (value == null) {
            return;
        }
        if (!type.validator().test(value)) {
            throw new IllegalArgumentException("%s=%s is not %s".formatted(name, value, type.description()));
        }
        writeText(name, value);
    }

    void writeId(String name, @Nullable String id) {
        writeValue(name, id, SimpleTypes.TEXT_35);
    }

    void writeAmount(String name, Amount amount) {
        writeText(name, amount.currency(), amount.toDecimalString());
    }

    void writeTime(String name, Instant time) {
        writeText(name, time.truncatedTo(ChronoUnit.MILLIS).toString());
    }

    void writeAgent(String name, @Nullable String bic) {
        startElement(name);
        startElement("FinInstnId");
        if (bic == null) {
            writeNestedText("Othr", "Id", NOT_PROVIDED);
        } else {
            writeValue("BICFI", bic, SimpleTypes.BIC);
        }
        endElement();
        endElement();
    }

    void writeOptionalAgent(String name, @Nullable String bic) {
        if (bic != null) {
            writeAgent(name, bic);
        }
    }

    void writeAccountId(AccountId account) {
        startElement("Id");
        if (account.scheme() == AccountId.Scheme.IBAN) {
            writeValue("IBAN", account.value(), SimpleTypes.IBAN);
        } else {
            startElement("Othr");
            writeValue("Id", account.value(), SimpleTypes.OTHER_ACCOUNT_ID);
            endElement();
        }
        endElement();
    }

    void writeReason(ReasonElement element, @Nullable StatusReason reason) {
        if (reason == null) {
            return;
        }
        startElement(element.getElementName());
        startElement("Rsn");
        writeId(element.getCodeElementName(reason.code()), reason.code());
        endElement();
        String text = Objects.requireNonNullElse(reason.text(), "");
        int remainingLength =
                Math.min(text.codePointCount(0, text.length()), StatusReason.LINE_LENGTH * StatusReason.MAX_LINE_COUNT);
        for (int start = 0; remainingLength > 0; remainingLength -= StatusReason.LINE_LENGTH) {
            int end = text.offsetByCodePoints(start, Math.min(remainingLength, StatusReason.LINE_LENGTH));
            writeText("AddtlInf", text.substring(start, end));
            start = end;
        }
        endElement();
    }
}
