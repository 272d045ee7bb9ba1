package io.sagaledger.model;

import io.sagaledger.codec.LittleEndian;

/** Parses and formats lower-case hexadecimal digits. The JDK's parsers also accept upper case, which would not be canonical. */
final class LowerCaseHex {
    private static final long ONE_PER_BYTE = 0x0101010101010101L;
    private static final long LOW_NIBBLES = 0xF * ONE_PER_BYTE;

    private static final long LOW_BYTES = 0x00FF00FF00FF00FFL;

    private LowerCaseHex() {}

    static boolean isDigit(char character) {
        return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
    }

    /** Returns the value of eight ASCII digits, the first of them in the lowest byte, or -1 if one is invalid. */
    static long parseEightDigits(long digits) {
        // Bit 6 marks a letter, whose low nibble is its value minus 9.
        long nibbles = ((digits & LOW_NIBBLES) + 9 * ((digits >>> 6) & ONE_PER_BYTE)) & LOW_NIBBLES;
        return formatNibbles(nibbles) == digits ? Long.compress(Long.reverseBytes(nibbles), LOW_NIBBLES) : -1;
    }

    /** Returns the four digits of the low 16 bits of {@code value} in UTF-16, the first of them in the lowest bits. */
    static long formatFourDigits(long value) {
        long nibbles = Long.reverseBytes(Long.expand(value, LOW_NIBBLES & ~LOW_BYTES));
        return formatNibbles(nibbles) & LOW_BYTES;
    }

    /** Writes at least {@code minDigitCount} ASCII digits from {@code start}, and returns their end. May overwrite 16 bytes. */
    static int formatNumber(long value, int minDigitCount, byte[] target, int start) {
        int digitCount = Math.max(minDigitCount, (Long.SIZE + 3 - Long.numberOfLeadingZeros(value)) / 4);
        long leftAligned = value << (Long.SIZE - 4 * digitCount);
        LittleEndian.putLong(target, start, formatEightDigits(leftAligned >>> Integer.SIZE));
        LittleEndian.putLong(target, start + Long.BYTES, formatEightDigits(leftAligned));
        return start + digitCount;
    }

    /** Returns the ASCII digits of the low 32 bits of {@code value}, the first of them in the lowest byte. */
    static long formatEightDigits(long value) {
        return formatNibbles(Long.reverseBytes(Long.expand(value, LOW_NIBBLES)));
    }

    private static long formatNibbles(long nibbles) {
        long letters = ((nibbles + 6 * ONE_PER_BYTE) >>> 4) & ONE_PER_BYTE;
        return nibbles + '0' * ONE_PER_BYTE + ('a' - '9' - 1) * letters;
    }
}
