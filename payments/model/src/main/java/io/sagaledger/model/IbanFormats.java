package io.sagaledger.model;

import org.apache.commons.validator.routines.IBANValidator;
import org.iban4j.Iban4jException;
import org.iban4j.IbanUtil;
import org.iban4j.InvalidCheckDigitException;
import org.iban4j.UnsupportedCountryException;
import org.jspecify.annotations.Nullable;

/** Validates IBANs. Commons Validator has the formats of the IBAN registry, and iban4j also has unregistered ones, which stored aliases can use. */
public final class IbanFormats {
    static final String INVALID_FORMAT = "must be an IBAN with the length and the format of its country";
    private static final String INVALID_CHECK_DIGITS = "must be an IBAN with correct check digits";

    private IbanFormats() {}

    /** Returns null for a valid {@code iban} in capitals and without separators. Otherwise the result continues the name of the field. */
    public static @Nullable String findViolation(String iban) {
        try {
            IbanUtil.validate(iban);
            return null;
        } catch (Iban4jException exception) {
            return switch (IBANValidator.getInstance().validate(iban)) {
                case VALID -> null;
                case INVALID_CHECKSUM -> INVALID_CHECK_DIGITS;
                case UNKNOWN_COUNTRY ->
                    switch (exception) {
                        case InvalidCheckDigitException _ -> INVALID_CHECK_DIGITS;
                        case UnsupportedCountryException _ -> "must be an IBAN of a country that issues IBANs";
                        default -> INVALID_FORMAT;
                    };
                case INVALID_LENGTH, INVALID_PATTERN -> INVALID_FORMAT;
            };
        }
    }
}
