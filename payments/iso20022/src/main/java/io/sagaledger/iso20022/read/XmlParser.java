package io.sagaledger.iso20022.read;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import io.sagaledger.iso20022.InvalidMessageException;
import io.sagaledger.iso20022.ReasonCodes;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Objects;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;
import org.codehaus.stax2.io.Stax2ByteArraySource;
import org.jspecify.annotations.Nullable;

/** Parses bytes into {@link XmlElement}s within fixed limits. Not thread-safe. */
final class XmlParser {
    static final int MAX_DEPTH = 32;
    static final int MAX_ELEMENT_COUNT = 500_000;
    private static final int MAX_ATTRIBUTE_COUNT = 64;

    /** Each prefixed name searches the declarations of its element and its ancestors linearly. */
    private static final int MAX_NAMESPACE_COUNT = 256;

    private static final int MAX_ERROR_LENGTH = 200;

    private XMLInputFactory2 factory = createFactory();
    private NameCounter names = new NameCounter();

    private static XMLInputFactory2 createFactory() {
        XMLInputFactory2 factory = new WstxInputFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // Joins text, CDATA sections and references, so that only comments and processing instructions divide a value.
        factory.setProperty(XMLInputFactory.IS_COALESCING, true);
        // Lazy parsing would report a syntax error as an unchecked exception of a getter.
        factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
        // The library would keep them in a static cache, before their length is checked.
        factory.setProperty(XMLInputFactory2.P_INTERN_NS_URIS, false);
        // Includes namespace declarations, which each prefixed name searches linearly.
        factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTES_PER_ELEMENT, MAX_ATTRIBUTE_COUNT);
        return factory;
    }

    /** {@code transportCharset} is that of the {@code Content-Type}, if it has one. */
    XmlElement parseDocument(byte[] bytes, int offset, int length, @Nullable Charset transportCharset)
            throws InvalidMessageException {
        if (names.isTotalOverLimit()) {
            // Discards the factory's table of names.
            factory = createFactory();
            names = new NameCounter();
        }
        names.startMessage();
        Charset charset = XmlEncoding.findOverride(bytes, offset, length, transportCharset);
        XMLStreamReader reader = null;
        try {
            reader = charset == null
                    ? factory.createXMLStreamReader(new Stax2ByteArraySource(bytes, offset, length))
                    : factory.createXMLStreamReader(new InputStreamReader(
                            new ByteArrayInputStream(bytes, offset, length), charset.newDecoder()));
            XmlElement root = readElements(reader);
            // Returns the reader's buffers and names to the factory.
            reader.close();
            return root;
        } catch (XMLStreamException exception) {
            Location location =
                    exception.getLocation() == null && reader != null ? reader.getLocation() : exception.getLocation();
            // The library appends the location as a second line.
            String cause = exception.getCause() instanceof CharacterCodingException
                    ? "the bytes are not valid in charset=" + charset
                    : String.valueOf(exception.getMessage()).lines().findFirst().orElse("");
            throw createException(location, InvalidElementException.abbreviateText(cause, MAX_ERROR_LENGTH));
        }
    }

    private XmlElement readElements(XMLStreamReader reader) throws XMLStreamException, InvalidMessageException {
        XmlElement root = null;
        XmlElement current = null;
        // The last child of current, or null if it has none yet.
        XmlElement previous = null;
        StringBuilder text = new StringBuilder();
        int depth = 0;
        int elementCount = 0;
        int namespaceCount = 0;
        while (reader.hasNext()) {
            int event = reader.next();
            if (event == XMLStreamConstants.START_ELEMENT) {
                if (++depth > MAX_DEPTH) {
                    throw createException(
                            reader.getLocation(), "elements are nested deeper than " + MAX_DEPTH + " levels");
                }
                if (++elementCount > MAX_ELEMENT_COUNT) {
                    throw createException(
                            reader.getLocation(), "the message has more than " + MAX_ELEMENT_COUNT + " elements");
                }
                namespaceCount += reader.getNamespaceCount();
                if (namespaceCount > MAX_NAMESPACE_COUNT) {
                    throw createException(
                            reader.getLocation(),
                            "more than " + MAX_NAMESPACE_COUNT + " namespace declarations are in scope");
                }
                names.addNamesOfElement(reader);
                XmlElement element = new XmlElement(
                        Objects.requireNonNullElse(reader.getNamespaceURI(), ""), reader.getLocalName(), current);
                if (reader.getAttributeCount() > 0) {
                    element.currency = reader.getAttributeValue("", "Ccy");
                }
                if (previous != null) {
                    previous.nextSibling = element;
                } else if (current != null) {
                    current.firstChild = element;
                } else {
                    root = element;
                }
                current = element;
                previous = null;
                text.setLength(0);
            } else if (event == XMLStreamConstants.END_ELEMENT && current != null) {
                if (previous == null) {
                    current.text = text.toString();
                }
                previous = current;
                current = current.parent;
                depth--;
                namespaceCount -= reader.getNamespaceCount();
            } else if (previous == null
                    && (event == XMLStreamConstants.CHARACTERS || event == XMLStreamConstants.CDATA)) {
                text.append(reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
            } else if (event == XMLStreamConstants.DTD) {
                throw createException(reader.getLocation(), "a DTD (DOCTYPE) is not allowed");
            } else if (event == XMLStreamConstants.PROCESSING_INSTRUCTION) {
                names.addName(reader.getPITarget());
            }
            if (names.isMessageOverLimit()) {
                throw createException(
                        reader.getLocation(),
                        "the message has more than " + NameCounter.MAX_NAME_COUNT + " distinct names");
            }
        }
        if (root == null) {
            throw createException(reader.getLocation(), "the message has no element");
        }
        return root;
    }

    private static InvalidMessageException createException(@Nullable Location location, String cause) {
        // Without a location, the fault is in the byte order mark or the XML declaration.
        int line = location == null ? 1 : location.getLineNumber();
        int column = location == null ? 1 : location.getColumnNumber();
        return new InvalidMessageException(
                ReasonCodes.INVALID_FORMAT, "Invalid XML at line " + line + ", column " + column + ": " + cause, null);
    }
}
