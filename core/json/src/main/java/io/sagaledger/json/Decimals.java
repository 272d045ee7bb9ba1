package io.sagaledger.json;

import static io.sagaledger.json.ByteSearch.HIGH_BITS;
import static io.sagaledger.json.ByteSearch.LOW_BITS;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.sagaledger.codec.LittleEndian;

/** Converts between integers and words of eight ASCII digits, the first of them in the lowest byte. No branch depends on a digit. */
public final class Decimals {
    /** Bounds the bytes that {@link #formatLong} writes, including those after the end of the number. */
    public static final int MAX_BYTES = 20;

    private static final long ZEROS = LOW_BITS * '0';
    private static final long WORD_RADIX = 100_000_000;

    private Decimals() {}

    /** Writes {@code value} to {@code target} from {@code start}, and returns its end. */
    public static int formatLong(long value, byte[] target, int start) {
        return value >= 0 && value < WORD_RADIX
                ? formatLeadingDigits(value, target, start)
                : formatLargeValue(value, target, start);
    }

    private static int formatLargeValue(long value, byte[] target, int start) {
        if (value < 0 || value >= WORD_RADIX * WORD_RADIX) {
            return NumberOutput.outputLong(value, target, start);
        }
        int index = formatLeadingDigits(value / WORD_RADIX, target, start);
        LittleEndian.putLong(target, index, splitDigits(value % WORD_RADIX) + ZEROS);
        return index + Long.BYTES;
    }

    private static int formatLeadingDigits(long value, byte[] target, int start) {
        long digits = splitDigits(value);
        // The last digit stays even if it is 0.
        int zeroCount = ByteSearch.getFirstMarkIndex(digits | Long.MIN_VALUE);
        LittleEndian.putLong(target, start, (digits + ZEROS) >>> (Byte.SIZE * zeroCount));
        return start + Long.BYTES - zeroCount;
    }

    /** Divides two lanes by 100 and then four lanes by 10, with reciprocals that are exact below 10,000 and 100. */
    private static long splitDigits(long value) {
        long halves = (value / 10_000) | ((value % 10_000) << 32);
        long hundreds = ((halves * 10_486) >>> 20) & 0x0000007F0000007FL;
        long pairs = hundreds | ((halves - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
        return tens | ((pairs - 10 * tens) << 8);
    }

    /** Returns the number of digits with which {@code word} starts. */
    static int countDigits(long word) {
        return ByteSearch.getFirstMarkIndex(((word + LOW_BITS * (0x7F - '9')) | (word - ZEROS)) & HIGH_BITS);
    }

    /** Returns the value of the first {@code digitCount} digits of {@code word}, which is from 1 to 8. */
    static long parseDigits(long word, int digitCount) {
        long digits = (word << (Long.SIZE - Byte.SIZE * digitCount)) & (LOW_BITS * 0xF);
        long pairs = ((digits * (10 << 8 | 1)) >>> 8) & 0x00FF00FF00FF00FFL;
        long halves = ((pairs * (100 << 16 | 1)) >>> 16) & 0x0000FFFF0000FFFFL;
        return (halves * (10_000L << 32 | 1)) >>> 32;
    }
}
