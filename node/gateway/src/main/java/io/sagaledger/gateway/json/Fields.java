package io.sagaledger.gateway.json;

import java.util.List;
import java.util.Map;

/**
 * The inputs of one operation, collected from JSON, the path and the query. The getters validate, and throw an
 * {@link ApiException} that names the field. An event loop reuses one instance. JSON null counts as absent.
 */
public final class Fields {
    /** The largest integer that every JSON implementation represents exactly. */
    public static final long MAX_INTEGER = (1L << 53) - 1;

    private static final Field[] ALL_FIELDS = Field.values();
    /** Any number of this many decimal digits fits in a long. */
    private static final int MAX_DIGITS = 18;

    /** The type in which a value arrived. A parameter is text that converts to the type that its reader expects. */
    enum ValueType {
        NULL,
        INTEGER,
        STRING,
        BOOLEAN,
        OBJECT,
        PARAMETER,
        UNSUPPORTED
    }

    private final ValueType[] types = new ValueType[ALL_FIELDS.length];
    private final long[] numbers = new long[ALL_FIELDS.length];
    private final String[] texts = new String[ALL_FIELDS.length];
    private long presentMask;

    public void clear() {
        presentMask = 0;
    }

    void putValue(Field field, ValueType type, long number) {
        if ((presentMask & field.getBit()) != 0) {
            throw createViolation(field, "occurs more than once");
        }
        presentMask |= field.getBit();
        types[field.ordinal()] = type;
        numbers[field.ordinal()] = number;
    }

    void putText(Field field, ValueType type, String text) {
        putValue(field, type, 0);
        texts[field.ordinal()] = text;
    }

    /** Adds a path, query or header value. An empty value counts as absent. */
    public void putParameter(String name, String value, long allowedMask) {
        Field field = Field.findByName(name);
        if (field == null || (allowedMask & field.getBit()) == 0) {
            throw ApiException.ofInvalidField(name, "is not a parameter of this operation");
        }
        putText(field, value.isEmpty() ? ValueType.NULL : ValueType.PARAMETER, value);
    }

    public void putQuery(Map<String, List<String>> query, long allowedMask) {
        query.forEach((name, values) -> values.forEach(value -> putParameter(name, value, allowedMask)));
    }

    public void checkAllowed(long allowedMask) {
        long unknownMask = presentMask & ~allowedMask;
        if (unknownMask != 0) {
            throw createUnknownFieldViolation(ALL_FIELDS[Long.numberOfTrailingZeros(unknownMask)].getName());
        }
    }

    public boolean hasValue(Field field) {
        return (presentMask & field.getBit()) != 0 && types[field.ordinal()] != ValueType.NULL;
    }

    public boolean hasObject(Field field) {
        if (hasValue(field) && getType(field) != ValueType.OBJECT) {
            throw createViolation(field, "must be an object");
        }
        return hasValue(field);
    }

    /** Returns a required integer; {@code minimum} is not negative. */
    public long getInteger(Field field, long minimum, long maximum) {
        long value = switch (getType(field)) {
            case INTEGER -> numbers[field.ordinal()];
            case PARAMETER -> parseDigits(texts[field.ordinal()]);
            default -> -1;
        };
        if (value < minimum || value > maximum) {
            throw createViolation(field, "must be an integer from " + minimum + " to " + maximum);
        }
        return value;
    }

    public long getIntegerOrDefault(Field field, long minimum, long maximum, long defaultValue) {
        return hasValue(field) ? getInteger(field, minimum, maximum) : defaultValue;
    }

    /** Returns a required account id or amount. */
    public long getPositiveInteger(Field field) {
        return getInteger(field, 1, MAX_INTEGER);
    }

    public boolean getBoolean(Field field) {
        return switch (getType(field)) {
            case BOOLEAN -> numbers[field.ordinal()] != 0;
            case PARAMETER -> isAlternativeSelected(field, "false", "true");
            default -> throw createViolation(field, "must be true or false");
        };
    }

    public boolean getBooleanOrDefault(Field field, boolean defaultValue) {
        return hasValue(field) ? getBoolean(field) : defaultValue;
    }

    /** Returns whether an optional field with two valid values is set to {@code alternative}. */
    public boolean isAlternativeSelected(Field field, String defaultValue, String alternative) {
        String value = hasValue(field) ? getString(field) : defaultValue;
        if (!value.equals(defaultValue) && !value.equals(alternative)) {
            throw createViolation(field, "must be " + defaultValue + " or " + alternative);
        }
        return value.equals(alternative);
    }

    public String getString(Field field) {
        ValueType type = getType(field);
        if (type != ValueType.STRING && type != ValueType.PARAMETER) {
            throw createViolation(field, "must be a string");
        }
        return texts[field.ordinal()];
    }

    /** Returns required free text, whose length is counted in code points. */
    public String getText(Field field, int minLength, int maxLength) {
        String text = getString(field);
        int length = 0;
        for (int index = 0; index < text.length(); length++) {
            int codePoint = text.codePointAt(index);
            // UTF-8 cannot encode an unpaired surrogate, so two different keys would be stored as the same key.
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw createViolation(field, "contains an unpaired surrogate");
            }
            index += Character.charCount(codePoint);
        }
        if (length < minLength || length > maxLength) {
            throw createViolation(field, "must have " + minLength + " to " + maxLength + " characters");
        }
        return text;
    }

    /** Returns the value of 1 to 18 ASCII digits, or -1 for any other text. */
    public static long parseDigits(String text) {
        if (text.isEmpty() || text.length() > MAX_DIGITS) {
            return -1;
        }
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return -1;
            }
        }
        return Long.parseLong(text);
    }

    public static ApiException createViolation(Field field, String violation) {
        return ApiException.ofInvalidField(field.getName(), violation);
    }

    static ApiException createUnknownFieldViolation(String name) {
        return ApiException.ofInvalidField(name, "is not a field of this operation");
    }

    private ValueType getType(Field field) {
        if (!hasValue(field)) {
            throw createViolation(field, "is required");
        }
        return types[field.ordinal()];
    }
}
