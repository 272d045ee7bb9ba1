package io.sagaledger.iso20022.read;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import javax.xml.stream.XMLStreamReader;

/**
 * Counts the distinct names in each message and in all of a parser's messages. Woodstox keeps them in a chained hash table, so without a limit
 * names with equal hashes take quadratic time.
 */
final class NameCounter {
    static final int MAX_NAME_COUNT = 1_024;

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
    void addNamesOfElement(XMLStreamReader reader) {
        addName(reader.getLocalName());
        for (int index = 0; index < reader.getAttributeCount(); index++) {
            addName(reader.getAttributeLocalName(index));
        }
        for (int index = 0; index < reader.getNamespaceCount(); index++) {
            addName(Objects.requireNonNullElse(reader.getNamespacePrefix(index), ""));
        }
    }

    void addName(String name) {
        Usage usage = usages.get(name);
        if (usage == null) {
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
