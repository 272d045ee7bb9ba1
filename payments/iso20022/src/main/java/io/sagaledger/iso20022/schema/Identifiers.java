package io.sagaledger.iso20022.schema;

import java.util.HexFormat;

/** The syntax of the identifiers that every payment has. Regular expressions for them took 14% of the time to read a pacs.008. */
final class Identifiers {
    private static final int DIGIT = 1;
    private static final int UPPER_CASE = 2;
    private static final int LOWER_CASE = 4;

    private Identifiers() {}

    static boolean isBic(String text) {
        return (text.length() == 8 || text.length() == 11)
                && hasOnlyClasses(text, 0, text.length(), UPPER_CASE | DIGIT)
                && hasOnlyClasses(text, 4, 6, UPPER_CASE);
    }

    static boolean isIban(String text) {
        return text.length() >= 5
                && text.length() <= 34
                && hasOnlyClasses(text, 0, 2, UPPER_CASE)
                && hasOnlyClasses(text, 2, 4, DIGIT)
                && hasOnlyClasses(text, 4, text.length(), UPPER_CASE | LOWER_CASE | DIGIT);
    }

    static boolean isUetr(String text) {
        if (text.length() != 36 || text.charAt(14) != '4' || "89ab".indexOf(text.charAt(19)) < 0) {
            return false;
        }
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            boolean isSeparator = index == 8 || index == 13 || index == 18 || index == 23;
            if (isSeparator
                    ? character != '-'
                    : (!HexFormat.isHexDigit(character) || getCharacterClass(character) == UPPER_CASE)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasOnlyClasses(String text, int start, int end, int classMask) {
        for (int index = start; index < end; index++) {
            if ((getCharacterClass(text.charAt(index)) & classMask) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int getCharacterClass(char character) {
        return (character >= '0' && character <= '9' ? DIGIT : 0)
                | (character >= 'A' && character <= 'Z' ? UPPER_CASE : 0)
                | (character >= 'a' && character <= 'z' ? LOWER_CASE : 0);
    }
}
