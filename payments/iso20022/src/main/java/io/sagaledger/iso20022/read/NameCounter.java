package io.sagaledger.iso20022.read;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Counts the distinct names in each message and in all of a parser's messages. Woodstox keeps them in a chained hash table, so without a limit
 * names with equal hashes take quadratic time. With {@link #MAX_NAME_LENGTH}, the counts also bound the memory that outlasts a message.
 */
final class NameCounter {
    static final int MAX_NAME_COUNT = 1_024;

    /** Also applies to namespaces, which are compared once per element. It is the default limit of the JDK's parser. */
    static final int MAX_NAME_LENGTH = 1_000;

    /** The number of the last message that used a name. */
    private static final class Usage {
        long messageNumber;
    }

    private final Map<String, Usage> usages = new HashMap<>();
    private long messageNumber;
    private int messageNameCount;

    void startMessage() {
        messageNumber++;
        messageNameCount = 0;
    }

    /** Counts the names of the current start tag, including its attributes and namespace declarations. */
    void addNamesOfElement(XMLStreamReader reader) throws XMLStreamException {
        addName(reader.getLocalName());
        for (int index = 0; index < reader.getAttributeCount(); index++) {
            addName(reader.getAttributeLocalName(index));
        }
        for (int index = 0; index < reader.getNamespaceCount(); index++) {
            addName(Objects.requireNonNullElse(reader.getNamespacePrefix(index), ""));
            checkLength("namespace", Objects.requireNonNullElse(reader.getNamespaceURI(index), ""));
        }
    }

    private static void checkLength(String kind, String text) throws XMLStreamException {
        if (text.length() > MAX_NAME_LENGTH) {
            throw new XMLStreamException(
                    "a %s has %d characters; the limit is %d".formatted(kind, text.length(), MAX_NAME_LENGTH));
        }
    }

    void addName(String name) throws XMLStreamException {
        Usage usage = usages.get(name);
        if (usage == null) {
            checkLength("name", name);
            usage = new Usage();
            usages.put(name, usage);
        }
        if (usage.messageNumber != messageNumber) {
            usage.messageNumber = messageNumber;
            messageNameCount++;
        }
    }

    boolean isMessageOverLimit() {
        return messageNameCount > MAX_NAME_COUNT;
    }

    boolean isTotalOverLimit() {
        return usages.size() > MAX_NAME_COUNT;
    }
}
