package io.sagaledger.gateway.json;

import io.sagaledger.json.NameIndex;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.RequestFields;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one operation, collected from JSON, the path and the query. The getters validate, and throw an
 * {@link ApiException} that names the field. An event loop reuses one instance. JSON null counts as absent.
 */
public final class Fields implements RequestFields {

    private static final Field[] ALL_FIELDS = Field.values();

    /** The type in which a value arrived. A parameter is text that converts to the type that its reader expects. */
    enum ValueType {
        NULL,
        INTEGER,
        STRING,

        /** A string without escapes that is still a range of ASCII bytes in the input. */
        PLAIN_STRING,
        BOOLEAN,
        OBJECT,
        ARRAY,
        PARAMETER,
        /** Milliseconds since the epoch, which no client can send. */
        TIME,
        UNSUPPORTED
    }

    private static final ValueType[] ALL_TYPES = ValueType.values();

    /** Holds ordinals, because storing a reference in an old object costs a memory fence. */
    private final byte[] types = new byte[ALL_FIELDS.length];

    private final long[] numbers = new long[ALL_FIELDS.length];
    private final String[] texts = new String[ALL_FIELDS.length];
    private final int shardCount;
    private final AliasHasher aliasHasher;
    private byte[] input = {};

    /** The present fields, like the masks of a {@link FieldSet}. */
    private long presentLowBits;

    private long presentHighBits;
    private boolean keyFromHeader;

    /** The elements of the one field that may be an array. */
    private List<Fields> elements = List.of();

    private Metadata metadata = Metadata.EMPTY;
    private @Nullable IsoData isoData;

    public Fields(int shardCount, AliasHasher aliasHasher) {
        this.aliasHasher = aliasHasher;
        this.shardCount = shardCount;
    }

    public void clear() {
        presentLowBits = 0;
        presentHighBits = 0;
        keyFromHeader = false;
        isoData = null;
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public AliasHasher getAliasHasher() {
        return aliasHasher;
    }

    @Override
    public boolean isPresent(Field field) {
        return ((presentLowBits & field.getLowBit()) | (presentHighBits & field.getHighBit())) != 0;
    }

    /** Adds the key as the {@code Idempotency-Key} header spells it. */
    public void putKeyHeader(String spelling) {
        putText(Field.KEY, ValueType.PARAMETER, spelling);
        keyFromHeader = true;
    }

    @Override
    public String getKeySpelling() {
        return keyFromHeader
                ? getString(Field.KEY)
                : IdempotencyKeys.spellKey(getText(Field.KEY, 1, IdempotencyKeys.MAX_LENGTH));
    }

    @Override
    public PackedKey getPackedKey() {
        PackedKey uuid = getType(Field.KEY) == ValueType.PLAIN_STRING
                ? PackedKey.parseUuid(input, getTextStart(Field.KEY), getTextLength(Field.KEY))
                : null;
        return uuid != null ? uuid : PackedKey.of(getKeySpelling());
    }

    @Override
    public ApiException createRefusal(Response.Problem problem) {
        return ApiException.of(problem);
    }

    void putValue(Field field, ValueType type, long number) {
        if (isPresent(field)) {
            throw createViolation(field, "occurs more than once");
        }
        presentLowBits |= field.getLowBit();
        presentHighBits |= field.getHighBit();
        types[field.ordinal()] = (byte) type.ordinal();
        numbers[field.ordinal()] = number;
    }

    void putElements(Field field, List<Fields> newElements) {
        putValue(field, ValueType.ARRAY, 0);
        elements = newElements;
    }

    /** Returns 0 unless {@code field} is an array. */
    public int getElementCount(Field field) {
        return hasValue(field) && getType(field) == ValueType.ARRAY ? elements.size() : 0;
    }

    @Override
    public <T> List<T> parseObjects(Field field, FieldSet allowedFields, Function<RequestFields, T> parser) {
        if (getType(field) != ValueType.ARRAY) {
            throw createViolation(field, "must be an array of objects");
        }
        List<T> values = new ArrayList<>();
        for (Fields element : elements) {
            try {
                element.checkAllowed(allowedFields);
                values.add(parser.apply(element));
            } catch (ApiException violation) {
                throw violation.toElementViolation(field, values.size());
            }
        }
        return values;
    }

    void putText(Field field, ValueType type, String text) {
        putValue(field, type, 0);
        texts[field.ordinal()] = text;
    }

    /** Sets the array to which {@link #putPlainText} refers. */
    @SuppressWarnings("ReferenceEquality")
    void setInput(byte[] bytes) {
        if (input != bytes) {
            input = bytes;
        }
    }

    void putPlainText(Field field, int start, int length) {
        putValue(field, ValueType.PLAIN_STRING, ((long) start << Integer.SIZE) | length);
    }

    private int getTextStart(Field field) {
        return (int) (numbers[field.ordinal()] >>> Integer.SIZE);
    }

    private int getTextLength(Field field) {
        return (int) numbers[field.ordinal()];
    }

    /** Returns the index of a required string in {@code names}, or {@link NameIndex#NOT_FOUND}. */
    public int findName(Field field, NameIndex names) {
        return getType(field) == ValueType.PLAIN_STRING
                ? names.findIndex(input, getTextStart(field), getTextLength(field))
                : names.findIndex(getString(field));
    }

    void putMetadata(Metadata value) {
        putValue(Field.METADATA, ValueType.OBJECT, 0);
        metadata = value;
    }

    @Override
    public Metadata getMetadata() {
        return hasObject(Field.METADATA) ? metadata : Metadata.EMPTY;
    }

    public void putIsoData(IsoData value) {
        isoData = value;
    }

    @Override
    public @Nullable IsoData getIsoData() {
        return isoData;
    }

    /** Adds a value that is not from JSON. Does nothing if {@code text} is null. */
    public Fields putString(Field field, @Nullable String text) {
        if (text != null) {
            putText(field, ValueType.STRING, text);
        }
        return this;
    }

    public Fields putInteger(Field field, long value) {
        putValue(field, ValueType.INTEGER, value);
        return this;
    }

    public Fields putTime(Field field, long epochMillis) {
        putValue(field, ValueType.TIME, epochMillis);
        return this;
    }

    @Override
    public long getTimeMillis(Field field, long defaultMillis) {
        return hasValue(field) && getType(field) == ValueType.TIME
                ? numbers[field.ordinal()]
                : RequestFields.super.getTimeMillis(field, defaultMillis);
    }

    /** Marks {@code field} as an object, whose members the caller adds. */
    public Fields putObject(Field field) {
        putValue(field, ValueType.OBJECT, 0);
        return this;
    }

    /** Adds a path, query or header value. An empty value counts as absent. */
    public void putParameter(String name, String value, FieldSet allowedFields) {
        Field field = Field.findByName(name);
        if (field == null || !allowedFields.contains(field)) {
            throw ApiException.ofInvalidField(name, "is not a parameter of this operation");
        }
        putText(field, value.isEmpty() ? ValueType.NULL : ValueType.PARAMETER, value);
    }

    public void putQuery(Map<String, List<String>> query, FieldSet allowedFields) {
        query.forEach((name, values) -> values.forEach(value -> putParameter(name, value, allowedFields)));
    }

    public void checkAllowed(FieldSet allowedFields) {
        if (((presentLowBits & ~allowedFields.lowBits()) | (presentHighBits & ~allowedFields.highBits())) == 0) {
            return;
        }
        for (Field field : ALL_FIELDS) {
            if (isPresent(field) && !allowedFields.contains(field)) {
                throw createUnknownFieldViolation(field.getName());
            }
        }
    }

    @Override
    public boolean hasValue(Field field) {
        return isPresent(field) && types[field.ordinal()] != ValueType.NULL.ordinal();
    }

    @Override
    public boolean hasObject(Field field) {
        if (hasValue(field) && getType(field) != ValueType.OBJECT) {
            throw createViolation(field, "must be an object");
        }
        return hasValue(field);
    }

    @Override
    public long getInteger(Field field, long minimum, long maximum) {
        long value = switch (getType(field)) {
            case INTEGER -> numbers[field.ordinal()];
            case PARAMETER -> FieldParsers.parseDigits(texts[field.ordinal()]);
            default -> Long.MIN_VALUE;
        };
        if (value < minimum || value > maximum) {
            throw createViolation(field, "must be an integer from " + minimum + " to " + maximum);
        }
        return value;
    }

    @Override
    public boolean getBoolean(Field field) {
        return switch (getType(field)) {
            case BOOLEAN -> numbers[field.ordinal()] != 0;
            case PARAMETER -> isAlternativeSelected(field, "false", "true");
            default -> throw createViolation(field, "must be true or false");
        };
    }

    @Override
    public boolean isAlternativeSelected(Field field, String defaultValue, String alternative) {
        String value = hasValue(field) ? getString(field) : defaultValue;
        if (!value.equals(defaultValue) && !value.equals(alternative)) {
            throw createViolation(field, "must be " + defaultValue + " or " + alternative);
        }
        return value.equals(alternative);
    }

    @Override
    public String getString(Field field) {
        ValueType type = getType(field);
        if (type == ValueType.PLAIN_STRING) {
            return new String(input, getTextStart(field), getTextLength(field), StandardCharsets.ISO_8859_1);
        }
        if (type != ValueType.STRING && type != ValueType.PARAMETER) {
            throw createViolation(field, "must be a string");
        }
        return texts[field.ordinal()];
    }

    @Override
    public String getText(Field field, int minLength, int maxLength) {
        String text = getString(field);
        int length = getType(field) == ValueType.PLAIN_STRING ? text.length() : countCodePoints(field, text);
        if (length < minLength || length > maxLength) {
            throw createViolation(field, "must have " + minLength + " to " + maxLength + " characters");
        }
        return text;
    }

    /** Refuses a {@code text} of {@code field} that is not valid Unicode. */
    static int countCodePoints(Field field, String text) {
        int length = 0;
        for (int index = 0; index < text.length(); length++) {
            int codePoint = text.codePointAt(index);
            // UTF-8 cannot encode an unpaired surrogate, so two different keys would be stored as the same key.
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw createViolation(field, "contains an unpaired surrogate");
            }
            index += Character.charCount(codePoint);
        }
        return length;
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
        return ALL_TYPES[types[field.ordinal()]];
    }
}
