package io.sagaledger.iso20022;

import java.math.BigDecimal;

/** A non-negative amount in an ISO 4217 currency that has a minor unit. */
public record Amount(long minorUnits, String currency) {
    /** The schemas allow 18 digits. */
    public static final long MAX_MINOR_UNITS = 999_999_999_999_999_999L;

    public Amount {
        if (minorUnits < 0 || minorUnits > MAX_MINOR_UNITS) {
            throw new IllegalArgumentException(
                    "minorUnits=%d is not from 0 to %d".formatted(minorUnits, MAX_MINOR_UNITS));
        }
        if (CurrencyExponents.getExponent(currency) == CurrencyExponents.UNDEFINED) {
            throw new IllegalArgumentException("currency=%s has no minor unit in ISO 4217".formatted(currency));
        }
    }

    /** Returns the amount in major units, with all decimals of the currency. */
    public String toDecimalString() {
        return BigDecimal.valueOf(minorUnits, CurrencyExponents.getExponent(currency))
                .toPlainString();
    }
}
