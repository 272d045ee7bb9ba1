package io.sagaledger.cli.api;

import java.util.regex.Pattern;

/** Formats the nodes' ISO 20022 documents for a terminal or a program that reads lines. */
final class XmlLines {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private XmlLines() {}

    /** Returns an equivalent document of one line. A node writes control characters only in text, where character references are valid. */
    static String formatDocument(String document) {
        return CONTROL_CHARACTER
                .matcher(document.strip())
                .replaceAll(match -> "&#" + (int) match.group().charAt(0) + ";");
    }
}
