package io.sagaledger.iso20022.schema;

import io.sagaledger.iso20022.schema.ElementType.Kind;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import java.math.BigDecimal;
import java.time.YearMonth;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text formats of ISO 20022. */
public final class SimpleTypes {
    private static final String TIME_ZONE = "(Z|[+-]((0\\d|1[0-3]):[0-5]\\d|14:00))?";

    public static final Simple TEXT_35 = createText(35);
    public static final Simple OTHER_ACCOUNT_ID = createText(34);
    public static final Simple EXTERNAL_CODE =
            new Simple(Kind.TOKEN, "a code of 1 to 4 characters", text -> hasLength(text, 4));
    public static final Simple UETR = new Simple(Kind.TOKEN, "a UUID of version 4 in lower case", Identifiers::isUetr);
    public static final Simple BIC = new Simple(Kind.TOKEN, "a BIC", Identifiers::isBic);
    public static final Simple IBAN = new Simple(Kind.TOKEN, "an IBAN", Identifiers::isIban);
    public static final Simple CURRENCY = createPattern("a currency code", "[A-Z]{3}");
    static final Simple COUNTRY = createPattern("a country code", "[A-Z]{2}");
    static final Simple BOOLEAN = createPattern("a boolean", "true|false|1|0");
    static final Simple DATE = createDate("a date", TIME_ZONE);
    /** Later versions have a year instead of a date. */
    static final Simple YEAR =
            DATE.withDowngrader(text -> text.replaceFirst("^(\\d{4})" + TIME_ZONE + "$", "$1-01-01"));

    public static final Simple DATE_TIME =
            createDate("a date and time", "T([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(\\.\\d{1,12})?" + TIME_ZONE);
    static final Simple INTEGER = createPattern("an integer of at most 18 digits", "[+-]?\\d{1,18}");
    static final Simple RATE = createDecimal(Kind.TOKEN, 11, 10);
    static final Simple AMOUNT = createDecimal(Kind.AMOUNT, 18, 5);

    /** Limits the time that {@link BigDecimal} takes, which is quadratic in the length. */
    private static final int MAX_DECIMAL_LENGTH = 64;

    private SimpleTypes() {}

    /** Returns null unless {@code text} is an {@code xs:decimal} without a minus sign. */
    public static @Nullable BigDecimal parseDecimal(String text) {
        if (text.length() > MAX_DECIMAL_LENGTH) {
            return null;
        }
        // BigDecimal also accepts exponents and digits outside ASCII.
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if ((character < '0' || character > '9') && character != '.' && character != '+') {
                return null;
            }
        }
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException _) {
            return null;
        }
    }

    public static Simple createText(int maxLength) {
        return new Simple(Kind.TEXT, "text of 1 to " + maxLength + " characters", text -> hasLength(text, maxLength));
    }

    /** Text that later versions allow up to {@code laterMaxLength}. A longer value than {@code maxLength} is truncated, and ends with "+". */
    static Simple createWidenedText(int maxLength, int laterMaxLength) {
        return createText(maxLength)
                .withDowngrader(text -> hasLength(text, maxLength) || !hasLength(text, laterMaxLength)
                        ? text
                        : text.substring(0, text.offsetByCodePoints(0, maxLength - 1)) + "+");
    }

    static Simple createPattern(String description, String regex) {
        return new Simple(Kind.TOKEN, description, Pattern.compile(regex).asMatchPredicate());
    }

    static Simple createEnumeration(String codes) {
        return new Simple(Kind.ENUMERATION, "one of " + codes, Set.of(codes.split(" "))::contains);
    }

    public static boolean isXmlCharacter(int codePoint) {
        if (codePoint < ' ') {
            return codePoint == '\t' || codePoint == '\n' || codePoint == '\r';
        }
        return codePoint < Character.MIN_SURROGATE
                || (codePoint > Character.MAX_SURROGATE && codePoint != 0xFFFE && codePoint != 0xFFFF);
    }

    private static boolean hasLength(String text, int maxLength) {
        return !text.isEmpty() && (text.length() <= maxLength || text.codePointCount(0, text.length()) <= maxLength);
    }

    private static Simple createDate(String description, String suffixRegex) {
        Pattern pattern = Pattern.compile("(?!0000)\\d{4}-(0[1-9]|1[0-2])-\\d\\d" + suffixRegex);
        return new Simple(
                Kind.TOKEN,
                description,
                text -> pattern.matcher(text).matches()
                        && YearMonth.of(Integer.parseInt(text, 0, 4, 10), Integer.parseInt(text, 5, 7, 10))
                                .isValidDay(Integer.parseInt(text, 8, 10, 10)));
    }

    private static Simple createDecimal(Kind kind, int maxDigitCount, int maxScale) {
        String description =
                "a non-negative number of at most %d digits and %d decimals".formatted(maxDigitCount, maxScale);
        return new Simple(kind, description, text -> {
            BigDecimal value = parseDecimal(text);
            if (value == null) {
                return false;
            }
            BigDecimal stripped = value.stripTrailingZeros();
            return stripped.scale() <= maxScale
                    && stripped.precision() - Math.min(stripped.scale(), 0) <= maxDigitCount;
        });
    }
}
