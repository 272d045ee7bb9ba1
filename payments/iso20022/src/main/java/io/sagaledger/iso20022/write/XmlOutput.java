package io.sagaledger.iso20022.write;

import com.ctc.wstx.stax.WstxOutputFactory;
import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@code Document} in UTF-8. A value that its schema type does not allow causes {@link IllegalArgumentException}, and a failure of
 * the stream {@link UncheckedIOException}.
 */
final class XmlOutput {
    static final String NOT_PROVIDED = "NOTPROVIDED";

    private static final XMLOutputFactory FACTORY = new WstxOutputFactory();
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;
    private static final Pattern ISO_REASON_CODE = Pattern.compile("[A-Z0-9]{4}");

    private final XMLStreamWriter writer;

    /** Starts the document and its body. */
    XmlOutput(OutputStream stream, MessageType type) {
        try {
            writer = FACTORY.createXMLStreamWriter(stream, "UTF-8");
            writer.writeStartDocument("UTF-8", "1.0");
            writer.writeStartElement("Document");
            writer.writeDefaultNamespace(type.getNamespace());
            writer.writeStartElement(type.getBodyName());
        } catch (XMLStreamException exception) {
            throw wrapException(exception);
        }
    }

    void startElement(String name) {
        try {
            writer.writeStartElement(name);
        } catch (XMLStreamException exception) {
            throw wrapException(exception);
        }
    }

    void endElement() {
        try {
            writer.writeEndElement();
        } catch (XMLStreamException exception) {
            throw wrapException(exception);
        }
    }

    /** Ends all open elements and flushes the stream, which stays open. */
    void endDocument() {
        try {
            writer.writeEndDocument();
            writer.close();
        } catch (XMLStreamException exception) {
            throw wrapException(exception);
        }
    }

    void writeText(String name, String text) {
        writeText(name, null, text);
    }

    void writeText(String name, @Nullable String currency, String text) {
        try {
            writer.writeStartElement(name);
            if (currency != null) {
                writer.writeAttribute("Ccy", currency);
            }
            writer.writeCharacters(replaceInvalidCharacters(text));
            writer.writeEndElement();
        } catch (XMLStreamException exception) {
            throw wrapException(exception);
        }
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

    void writeReason(String name, @Nullable StatusReason reason) {
        if (reason == null) {
            return;
        }
        startElement(name);
        startElement("Rsn");
        writeId(ISO_REASON_CODE.matcher(reason.code()).matches() ? "Cd" : "Prtry", reason.code());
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

    /** XML 1.0 has no representation of most control characters or of unpaired surrogates, which text from JSON may contain. */
    private static String replaceInvalidCharacters(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (!isXmlCharacter(text.charAt(index))) {
                int[] codePoints = text.codePoints()
                        .map(codePoint -> isXmlCharacter(codePoint) ? codePoint : REPLACEMENT_CHARACTER)
                        .toArray();
                return new String(codePoints, 0, codePoints.length);
            }
        }
        return text;
    }

    private static boolean isXmlCharacter(int codePoint) {
        if (codePoint < ' ') {
            return codePoint == '\t' || codePoint == '\n' || codePoint == '\r';
        }
        return codePoint < Character.MIN_SURROGATE
                || (codePoint > Character.MAX_SURROGATE && codePoint != 0xFFFE && codePoint != 0xFFFF);
    }

    private static UncheckedIOException wrapException(XMLStreamException exception) {
        return new UncheckedIOException(
                exception.getCause() instanceof IOException cause ? cause : new IOException(exception));
    }
}
