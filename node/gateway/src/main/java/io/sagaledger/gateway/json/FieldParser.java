package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonParser;
import io.sagaledger.gateway.json.Fields.ValueType;
import io.sagaledger.json.ByteSearch;
import io.sagaledger.json.JsonReader;
import io.sagaledger.json.NameIndex;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parses one JSON object, a request body or a batch line, into {@link Fields}. An event loop reuses one instance. */
public final class FieldParser {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final int MAX_ELEMENT_COUNT = CreateTransferGroup.MAX_LEG_COUNT;
    private static final int JSON_ESCAPE_BYTES = 6;
    private static final Members ROOT_MEMBERS = Members.of(null);

    /** Null for a field that is not an object. */
    private static final @Nullable Members[] MEMBERS_BY_ORDINAL = Arrays.stream(Field.values())
            .map(field -> field.isObject() ? Members.of(field) : null)
            .toArray(Members[]::new);

    private final JsonReader reader = new JsonReader();

    /** The fields that an object may have, in the order of {@code names}. Their own names start with {@code prefix}. */
    @SuppressWarnings("ArrayRecordComponent") // No instance is compared.
    private record Members(String prefix, Field[] fields, NameIndex names) {
        static Members of(@Nullable Field parent) {
            String prefix = parent == null ? "" : parent.getName() + ".";
            Field[] fields = Arrays.stream(Field.values())
                    .filter(field -> field.getParent() == parent)
                    .toArray(Field[]::new);
            return new Members(
                    prefix,
                    fields,
                    new NameIndex(Arrays.stream(fields)
                            .map(field -> field.getName().substring(prefix.length()))
                            .toList()));
        }
    }

    /**
     * Adds the object in {@code bytes[start, end)} to {@code fields}, which refer to that range until they are cleared. Returns false if
     * the range is blank.
     */
    public boolean parseObject(byte[] bytes, int start, int end, Fields fields) {
        if (start == end) {
            return false;
        }
        byte[] line = Arrays.copyOfRange(bytes, start, end + 1 + ByteSearch.PADDING_BYTES);
        line[end - start] = '\n';
        return parseLine(line, 0, end - start, fields);
    }

    /** Like {@link #parseObject}, without a copy. A line feed and {@link ByteSearch#PADDING_BYTES} must follow the range. */
    public boolean parseLine(byte[] bytes, int start, int end, Fields fields) {
        int contentStart = skipByteOrderMark(bytes, start, end);
        reader.setInput(bytes, contentStart, end + 1);
        fields.setInput(bytes);
        try {
            if (!reader.hasNextToken()) {
                return false;
            }
            // Generated clients send an omitted optional body as null.
            boolean isNull = reader.skipNull();
            if (!isNull) {
                readMembers(ROOT_MEMBERS, fields, true);
            }
            if (reader.hasNextToken()) {
                throw ApiException.of(
                        ErrorCode.INVALID_REQUEST,
                        isNull ? "expected a JSON object" : "unexpected content after the JSON object");
            }
            return true;
        } catch (IOException exception) {
            throw end - start >= 2 && startsWideEncoding(bytes[start], bytes[start + 1])
                    ? createEncodingViolation()
                    : SyntaxErrors.describeInput(bytes, contentStart, trimEnd(bytes, contentStart, end), exception);
        }
    }

    /** Returns whether JSON that starts with these bytes is in UTF-16 or UTF-32, with or without a byte order mark. */
    public static boolean startsWideEncoding(byte first, byte second) {
        char mark = (char) ((first << 8) | (second & 0xFF));
        return first == 0 || second == 0 || mark == 0xFEFF || mark == 0xFFFE;
    }

    public static ApiException createEncodingViolation() {
        return ApiException.of(ErrorCode.INVALID_REQUEST, "the body is encoded in UTF-16 or UTF-32, expected UTF-8");
    }

    private void readMembers(Members members, Fields fields, boolean allowsArrays) throws IOException {
        for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
            int nameStart = reader.getPosition();
            int index = reader.readName(members.names());
            if (index == NameIndex.NOT_FOUND) {
                reader.setPosition(nameStart);
                throw Fields.createUnknownFieldViolation(members.prefix() + reader.readString());
            }
            reader.skipColon();
            Field field = members.fields()[index];
            if (!tryReadPlainValue(field, fields)) {
                readOtherValue(field, fields, allowsArrays);
            }
        }
    }

    private boolean tryReadPlainValue(Field field, Fields fields) throws IOException {
        if (reader.peekToken() == '"') {
            int start = reader.skipPlainString();
            if (start != JsonReader.NOT_PLAIN) {
                fields.putPlainText(field, start, reader.getPosition() - 1 - start);
            }
            return start != JsonReader.NOT_PLAIN;
        }
        long value = reader.readPlainInteger();
        if (value != JsonReader.NOT_PLAIN) {
            fields.putValue(field, ValueType.INTEGER, value);
        }
        return value != JsonReader.NOT_PLAIN;
    }

    private void readOtherValue(Field field, Fields fields, boolean allowsArrays) throws IOException {
        byte first = reader.peekToken();
        if (first == '"') {
            fields.putText(field, ValueType.STRING, reader.readString());
        } else if (first == '{') {
            readObject(field, fields);
        } else if (first == '[') {
            if (!allowsArrays || (field != Field.LEGS && field != Field.ACCOUNT_ID_RANGES)) {
                throw Fields.createViolation(field, "must not be an array");
            }
            fields.putElements(field, readElements(field, fields));
        } else if (reader.skipNull()) {
            fields.putValue(field, ValueType.NULL, 0);
        } else if (reader.skipTrue() || reader.skipFalse()) {
            fields.putValue(field, ValueType.BOOLEAN, first == 't' ? 1 : 0);
        } else {
            readNumber(field, fields);
        }
    }

    private void readNumber(Field field, Fields fields) throws IOException {
        try (JsonParser number = reader.parseScalar()) {
            boolean supported =
                    number.isExpectedNumberIntToken() && number.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
            fields.putValue(
                    field,
                    supported ? ValueType.INTEGER : ValueType.UNSUPPORTED,
                    supported ? number.getLongValue() : 0);
        }
    }

    private void readObject(Field field, Fields fields) throws IOException {
        Members members = MEMBERS_BY_ORDINAL[field.ordinal()];
        if (field == Field.METADATA) {
            fields.putMetadata(readMetadata());
        } else if (members != null) {
            fields.putValue(field, ValueType.OBJECT, 0);
            readMembers(members, fields, false);
        } else {
            throw Fields.createViolation(field, "must not be an object");
        }
    }

    private List<Fields> readElements(Field field, Fields parent) throws IOException {
        List<Fields> elements = new ArrayList<>();
        for (boolean hasElement = reader.startArray(); hasElement; hasElement = reader.continueArray()) {
            if (reader.peekToken() != '{') {
                throw refuseValue(field, "must be an array of objects");
            }
            if (elements.size() == MAX_ELEMENT_COUNT) {
                throw Fields.createViolation(field, "must have at most " + MAX_ELEMENT_COUNT + " elements");
            }
            Fields element = new Fields(parent.getShardCount(), parent.getAliasHasher());
            element.setInput(reader.getInput());
            try {
                readMembers(ROOT_MEMBERS, element, false);
            } catch (ApiException violation) {
                throw violation.toElementViolation(field, elements.size());
            }
            elements.add(element);
        }
        return elements;
    }

    private Metadata readMetadata() throws IOException {
        Map<String, String> pairs = new TreeMap<>();
        int byteCount = 0;
        for (boolean hasPair = reader.startObject(); hasPair; hasPair = reader.continueObject()) {
            String key = reader.readString();
            reader.skipColon();
            if (key.isEmpty() || reader.peekToken() != '"') {
                throw refuseValue(Field.METADATA, "must have keys that are not empty and values that are strings");
            }
            String value = reader.readString();
            byteCount += countMetadataBytes(key) + countMetadataBytes(value);
            if (byteCount > Metadata.MAX_BYTES) {
                throw Fields.createViolation(
                        Field.METADATA,
                        "must have at most " + Metadata.MAX_BYTES + " bytes of keys and values in UTF-8");
            }
            if (pairs.put(key, value) != null) {
                throw Fields.createViolation(Field.METADATA, "has a key that occurs more than once");
            }
        }
        Metadata metadata = Metadata.of(pairs);
        // A byte takes at most 6 as JSON, and the punctuation of a pair as many.
        if (JSON_ESCAPE_BYTES * (byteCount + pairs.size()) > Metadata.MAX_JSON_BYTES
                && metadata.estimateJsonBytes() > Metadata.MAX_JSON_BYTES) {
            throw Fields.createViolation(
                    Field.METADATA,
                    "must have at most " + Metadata.MAX_JSON_BYTES + " bytes as JSON, with its quotes and escapes");
        }
        return metadata;
    }

    /** Returns the refusal of the next value, unless its first token is a syntax error, which it throws. */
    private ApiException refuseValue(Field field, String violation) throws IOException {
        if (reader.peekToken() != '{' && reader.peekToken() != '[') {
            reader.skipValue();
        }
        return Fields.createViolation(field, violation);
    }

    private static int countMetadataBytes(String text) {
        var _ = Fields.countCodePoints(Field.METADATA, text);
        return text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static int skipByteOrderMark(byte[] bytes, int start, int end) {
        int markEnd = start + BYTE_ORDER_MARK.length;
        return bytes[start] == BYTE_ORDER_MARK[0]
                        && markEnd <= end
                        && Arrays.equals(bytes, start, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
                ? markEnd
                : start;
    }

    private static int trimEnd(byte[] bytes, int start, int end) {
        int contentEnd = end;
        while (contentEnd > start && JsonReader.isWhitespace(bytes[contentEnd - 1])) {
            contentEnd--;
        }
        return contentEnd;
    }
}
