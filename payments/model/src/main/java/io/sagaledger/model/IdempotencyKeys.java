package io.sagaledger.model;

import org.jspecify.annotations.Nullable;

/**
 * The spellings of an idempotency key. The header has a bare form, {@code order-1}, and the quoted form of RFC 9651, {@code "order-1"}.
 * Both name the key {@code order-1}. A request carries a spelling, because feature level 1 stored each spelling as a key of its own.
 */
public final class IdempotencyKeys {
    public static final int MAX_LENGTH = 255;

    private static final char QUOTE = '"';
    private static final char ESCAPE = '\\';
    private static final char DELETE = 0x7F;

    private IdempotencyKeys() {}

    /** Returns the key that {@code spelling} names. */
    public static String parseSpelling(String spelling) {
        String unquoted = unquote(spelling);
        return unquoted == null ? spelling : unquoted;
    }

    /** Returns a spelling of {@code key}, which arrived literally, as in a batch line. */
    public static String spellKey(String key) {
        return unquote(key) == null ? key : quote(key);
    }

    /** Returns the bare form of a quoted {@code spelling}, and the quoted form of a bare one. */
    public static String getOtherSpelling(String spelling) {
        String unquoted = unquote(spelling);
        return unquoted == null ? quote(spelling) : unquoted;
    }

    /** Returns whether the bare form of the header carries {@code key} unchanged. */
    public static boolean isPortable(String key) {
        if (key.isEmpty() || isBlank(key.charAt(0)) || isBlank(key.charAt(key.length() - 1)) || unquote(key) != null) {
            return false;
        }
        for (int index = 0; index < key.length(); index++) {
            char character = key.charAt(index);
            if ((character < ' ' && character != '\t') || character == DELETE) {
                return false;
            }
        }
        return true;
    }

    private static boolean isBlank(char character) {
        return character == ' ' || character == '\t';
    }

    private static String quote(String key) {
        return QUOTE + key.replace("\\", "\\\\").replace("\"", "\\\"") + QUOTE;
    }

    /** Returns null unless {@code text} is one well-formed quoted string. */
    private static @Nullable String unquote(String text) {
        int end = text.length() - 1;
        if (end < 1 || text.charAt(0) != QUOTE || text.charAt(end) != QUOTE) {
            return null;
        }
        StringBuilder key = new StringBuilder(end);
        for (int index = 1; index < end; index++) {
            boolean escaped = text.charAt(index) == ESCAPE;
            if (escaped && ++index == end) {
                return null;
            }
            char character = text.charAt(index);
            if (escaped != (character == QUOTE || character == ESCAPE)) {
                return null;
            }
            key.append(character);
        }
        return key.toString();
    }
}
