package io.sagaledger.iso20022.write;

import io.sagaledger.iso20022.schema.SimpleTypes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes elements and text in UTF-8. Names are ASCII constants. Woodstox took about 1.6 times as long; see journal/iso20022-routes.md. */
final class XmlBuffer {
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    /** The longest escape of one UTF-16 unit. */
    private static final int MAX_BYTES_PER_CHARACTER = 5;

    private byte[] bytes;
    private int length;

    XmlBuffer(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    /** Appends markup, which must be ASCII. */
    @SuppressWarnings("deprecation") // This getBytes is exact for ASCII, and does not allocate.
    XmlBuffer appendMarkup(String markup) {
        ensureCapacity(markup.length());
        markup.getBytes(0, markup.length(), bytes, length);
        length += markup.length();
        return this;
    }

    XmlBuffer appendMarkup(char markup) {
        ensureCapacity(1);
        bytes[length++] = (byte) markup;
        return this;
    }

    /** Appends the content of an element. XML 1.0 has no representation of most control characters or of unpaired surrogates, which become U+FFFD. */
    XmlBuffer appendText(String text) {
        ensureCapacity(MAX_BYTES_PER_CHARACTER * text.length());
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= ' ' && character < 0x80 && character != '&' && character != '<' && character != '>') {
                bytes[length++] = (byte) character;
            } else {
                int codePoint = text.codePointAt(index);
                appendSpecialCharacter(codePoint);
                index += Character.charCount(codePoint) - 1;
            }
        }
        return this;
    }

    private void appendSpecialCharacter(int codePoint) {
        switch (codePoint) {
            case '&' -> appendMarkup("&amp;");
            case '<' -> appendMarkup("&lt;");
            case '>' -> appendMarkup("&gt;");
            // A parser would turn a literal carriage return into a line feed.
            case '\r' -> appendMarkup("&#xD;");
            default -> {
                byte[] encoded = Character.toString(
                                SimpleTypes.isXmlCharacter(codePoint) ? codePoint : REPLACEMENT_CHARACTER)
                        .getBytes(StandardCharsets.UTF_8);
                System.arraycopy(encoded, 0, bytes, length, encoded.length);
                length += encoded.length;
            }
        }
    }

    /** Returns what was appended since the previous call. */
    byte[] takeBytes() {
        byte[] taken = Arrays.copyOf(bytes, length);
        length = 0;
        return taken;
    }

    private void ensureCapacity(int addedBytes) {
        if (addedBytes > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + addedBytes));
        }
    }
}
