package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.ReasonCodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The element names that differ between the readable messages.
 *
 * @param containerName the repeated child of the body that holds the transactions, or null if the body holds them
 * @param groupName the sibling of the transactions that describes their original message
 * @param amountName the amount that control sums add
 * @param totalName the header's total of those amounts
 */
record MessageLayout(
        MessageType type,
        int oldestVersion,
        @Nullable String containerName,
        String transactionName,
        @Nullable String groupName,
        String clearingReferenceName,
        @Nullable String amountName,
        @Nullable String totalName) {

    /** In pacs.004, version 9 is the one that accompanies pacs.008.001.08, and has the same elements that are read. */
    static final List<MessageLayout> ALL = List.of(
            new MessageLayout(
                    MessageType.CREDIT_TRANSFER,
                    8,
                    null,
                    "CdtTrfTxInf",
                    null,
                    "ClrSysRef",
                    "IntrBkSttlmAmt",
                    "TtlIntrBkSttlmAmt"),
            new MessageLayout(
                    MessageType.STATUS_REPORT, 10, null, "TxInfAndSts", "OrgnlGrpInfAndSts", "ClrSysRef", null, null),
            new MessageLayout(MessageType.STATUS_REQUEST, 3, null, "TxInf", "OrgnlGrpInf", "ClrSysRef", null, null),
            new MessageLayout(
                    MessageType.PAYMENT_RETURN,
                    9,
                    null,
                    "TxInf",
                    "OrgnlGrpInf",
                    "OrgnlClrSysRef",
                    "RtrdIntrBkSttlmAmt",
                    "TtlRtrdIntrBkSttlmAmt"),
            new MessageLayout(
                    MessageType.RECALL_REQUEST,
                    8,
                    "Undrlyg",
                    "TxInf",
                    "OrgnlGrpInfAndCxl",
                    "OrgnlClrSysRef",
                    "OrgnlIntrBkSttlmAmt",
                    null),
            new MessageLayout(
                    MessageType.RECALL_RESOLUTION,
                    9,
                    "CxlDtls",
                    "TxInfAndSts",
                    "OrgnlGrpInfAndSts",
                    "OrgnlClrSysRef",
                    null,
                    null));

    /** A layout in one version, whose identifier is {@code definition}. */
    record Version(MessageLayout layout, int number, String definition) {}

    private static final int MAX_VERSION = 99;
    private static final Map<String, Version> VERSIONS_BY_NAMESPACE = new HashMap<>();

    static {
        for (MessageLayout layout : ALL) {
            for (int number = layout.oldestVersion; number <= MAX_VERSION; number++) {
                String definition = layout.getDefinition(number);
                VERSIONS_BY_NAMESPACE.put(
                        MessageType.NAMESPACE_PREFIX + definition, new Version(layout, number, definition));
            }
        }
    }

    static Version getVersion(XmlElement document) {
        Version version = VERSIONS_BY_NAMESPACE.get(document.namespace);
        if (version == null) {
            List<String> supported = ALL.stream()
                    .map(layout -> layout.getDefinition(layout.oldestVersion))
                    .toList();
            throw new InvalidElementException(
                    ReasonCodes.INVALID_FORMAT,
                    document,
                    "has the unsupported namespace %s; expected %s or a later version"
                            .formatted(
                                    InvalidElementException.quoteValue(document.namespace),
                                    String.join(", ", supported)));
        }
        return version;
    }

    private String getDefinition(int number) {
        String written = type.getDefinition();
        return written.substring(0, written.length() - 2) + (number < 10 ? "0" : "") + number;
    }

    /** The camt messages have {@code Assgnmt} instead of {@code GrpHdr}. */
    boolean hasAssignment() {
        return containerName != null;
    }
}
