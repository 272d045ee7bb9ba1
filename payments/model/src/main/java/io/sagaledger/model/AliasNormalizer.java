package io.sagaledger.model;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Maps all spellings of an alias to one value. That value is hashed, so changing it would make stored aliases unreachable. No message
 * contains the input.
 */
public final class AliasNormalizer {
    public static final int MAX_LENGTH = 254;

    private static final String IBAN_PREFIX = "IBAN";
    private static final String INVALID_PHONE =
            "must be a phone number that starts with '+' and its country code, without letters or an extension";
    private static final Pattern PHONE_SYNTAX = Pattern.compile("\\(?\\+[\\p{Nd}\\p{Pd}./()]+");
    private static final Pattern EMAIL_SYNTAX =
            Pattern.compile("[^@\\p{C}\\p{Z}<>()\\[\\],;:\"]+@[\\p{L}\\p{M}\\p{N}-]+(\\.[\\p{L}\\p{M}\\p{N}-]+)+");

    private AliasNormalizer() {}

    /** Throws an {@link IllegalArgumentException} whose message continues the name of the field. */
    public static String normalizeValue(AliasType type, String value) {
        return listValues(type, value).getLast();
    }

    /**
     * Returns the values under which the alias {@code value} can be stored. The first is what feature level 5 stores for this spelling, and
     * the last is the result of {@link #normalizeValue}. They can be equal, and nearly every alias has only one. Throws like that method.
     */
    public static List<String> listValues(AliasType type, String value) {
        return switch (type) {
            case IBAN -> List.of(normalizeIban(value));
            case PHONE -> List.of(normalizePhone(value));
            case EMAIL -> EmailForms.listForms(parseEmail(value));
        };
    }

    private static String normalizeIban(String value) {
        byte[] characters = new byte[value.length()];
        int length = 0;
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if ((character >= '0' && character <= '9') || (character >= 'A' && character <= 'Z')) {
                characters[length++] = (byte) character;
            } else if (character >= 'a' && character <= 'z') {
                characters[length++] = (byte) Character.toUpperCase(character);
            } else if (!isBlank(character) && character != '-' && character != '.' && character != ':') {
                throw new IllegalArgumentException(IbanFormats.INVALID_FORMAT);
            }
        }
        String compact = new String(characters, 0, length, StandardCharsets.ISO_8859_1);
        String iban = compact.startsWith(IBAN_PREFIX) ? compact.substring(IBAN_PREFIX.length()) : compact;
        String violation = IbanFormats.findViolation(iban);
        if (violation != null) {
            throw new IllegalArgumentException(violation);
        }
        return iban;
    }

    /** Checks only the length, because the assigned ranges change with each release of the library. */
    private static String normalizePhone(String value) {
        var compact = new StringBuilder();
        Normalizer.normalize(value, Normalizer.Form.NFKC)
                .codePoints()
                .filter(character -> !isBlank(character))
                .forEach(compact::appendCodePoint);
        // The library would read letters as keypad digits, and drop an extension or a second number.
        if (!PHONE_SYNTAX.matcher(compact).matches()) {
            throw new IllegalArgumentException(INVALID_PHONE);
        }
        PhoneNumberUtil phones = PhoneNumberUtil.getInstance();
        try {
            PhoneNumber number = phones.parse(compact, null);
            if (number.hasExtension()
                    || phones.isPossibleNumberWithReason(number) != PhoneNumberUtil.ValidationResult.IS_POSSIBLE) {
                throw new IllegalArgumentException("must be a phone number with a length that its country uses");
            }
            return phones.format(number, PhoneNumberUtil.PhoneNumberFormat.E164);
        } catch (NumberParseException _) {
            throw new IllegalArgumentException(INVALID_PHONE);
        }
    }

    private static String parseEmail(String value) {
        int start = 0;
        int end = value.length();
        while (start < end && isBlank(value.charAt(start))) {
            start++;
        }
        while (end > start && isBlank(value.charAt(end - 1))) {
            end--;
        }
        String address = EmailForms.toLowerCase(value.substring(start, end));
        if (!EMAIL_SYNTAX.matcher(address).matches()) {
            throw new IllegalArgumentException("must be an e-mail address, such as name@example.com");
        }
        return address;
    }

    /** Includes the no-break spaces and the invisible direction marks that a copied value can have. */
    private static boolean isBlank(int character) {
        return Character.isWhitespace(character)
                || Character.isSpaceChar(character)
                || Character.getType(character) == Character.FORMAT;
    }
}
