package io.sagaledger.bench.client;

import java.nio.charset.StandardCharsets;

/** Derives a German IBAN from an account's id. */
public final class Ibans {
    private static final int LENGTH = 22;
    private static final int BBAN_START = 4;
    private static final int MODULUS = 97;

    /** The country code and the check digits 00 as the number that ISO 13616 appends. */
    private static final int COUNTRY_SUFFIX = 131_400;

    private Ibans() {}

    public static String formatIban(long account) {
        byte[] text = new byte[LENGTH];
        long remainingDigits = account;
        for (int index = LENGTH - 1; index >= BBAN_START; index--) {
            text[index] = (byte) ('0' + remainingDigits % 10);
            remainingDigits /= 10;
        }
        long checkDigits = MODULUS + 1 - (account % MODULUS * 1_000_000 + COUNTRY_SUFFIX) % MODULUS;
        text[0] = 'D';
        text[1] = 'E';
        text[2] = (byte) ('0' + checkDigits / 10);
        text[3] = (byte) ('0' + checkDigits % 10);
        return new String(text, StandardCharsets.ISO_8859_1);
    }
}
