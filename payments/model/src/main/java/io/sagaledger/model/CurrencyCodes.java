package io.sagaledger.model;

import io.sagaledger.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Converts between a currency code and the number that rows hold for it: its ASCII characters, the first in the lowest 7 bits. Thread-safe. */
public final class CurrencyCodes {
    private static final int CHARACTER_BITS = 7;
    private static final int CHARACTER_MASK = (1 << CHARACTER_BITS) - 1;
    private static final int MAX_LENGTH = Long.SIZE / CHARACTER_BITS;

    private record CachedCode(long number, String code) {}

    /** An element is immutable, so a race only repeats a conversion. The length is a prime. */
    private static final @Nullable CachedCode[] CACHE = new CachedCode[509];

    private CurrencyCodes() {}

    public static long toNumber(String code) {
        long number = 0;
        for (int index = code.length() - 1; index >= 0; index--) {
            char character = code.charAt(index);
            if (index >= MAX_LENGTH || character == 0 || character > CHARACTER_MASK) {
                throw new MalformedDataException(
                        "currency=%s is not at most %d ASCII characters".formatted(code, MAX_LENGTH));
            }
            number = (number << CHARACTER_BITS) | character;
        }
        return number;
    }

    public static String toCode(long number) {
        int index = Math.floorMod(number, CACHE.length);
        CachedCode cached = CACHE[index];
        if (cached == null || cached.number() != number) {
            StringBuilder code = new StringBuilder();
            for (long rest = number; rest != 0; rest >>>= CHARACTER_BITS) {
                code.append((char) (rest & CHARACTER_MASK));
            }
            cached = new CachedCode(number, code.toString());
            CACHE[index] = cached;
        }
        return cached.code();
    }
}
