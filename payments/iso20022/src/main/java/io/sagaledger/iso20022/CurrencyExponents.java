package io.sagaledger.iso20022;

import io.sagaledger.model.IsoCurrencies;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The number of decimals of each currency. The JDK's table differs between releases, and all nodes must read an amount alike. */
public final class CurrencyExponents {
    public static final int UNDEFINED = -1;

    private static final Map<String, Integer> EXPONENTS = new HashMap<>();

    static {
        IsoCurrencies.CODES.forEach(currency -> EXPONENTS.put(currency, 2));
        putExponent(0, "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF");
        putExponent(3, "BHD IQD JOD KWD LYD OMR TND");
        putExponent(4, "CLF UYW");
        putExponent(UNDEFINED, "XAG XAU XBA XBB XBC XBD XDR XPD XPT XSU XTS XUA XXX");
    }

    private CurrencyExponents() {}

    private static void putExponent(int exponent, String currencies) {
        Arrays.stream(currencies.split(" ")).forEach(currency -> EXPONENTS.put(currency, exponent));
    }

    /** Returns {@link #UNDEFINED} if ISO 4217 does not list {@code currency} or gives it no minor unit. */
    public static int getExponent(String currency) {
        return EXPONENTS.getOrDefault(currency, UNDEFINED);
    }
}
