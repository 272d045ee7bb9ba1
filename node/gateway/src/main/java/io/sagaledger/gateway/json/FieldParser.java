package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.sagaledger.gateway.json.Fields.ValueType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Parses one JSON object, a request body or a batch line, into {@link Fields}. All objects of an event loop are fed to
 * one non-blocking Jackson parser, which is replaced only after invalid input and after many metadata keys.
 */
public final class FieldParser {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();
    private static final byte[] NULL_LITERAL = {'n', 'u', 'l', 'l'};

    private static final int MAX_ELEMENT_COUNT = CreateTransferGroup.MAX_LEG_COUNT;
    private static final int TOP_LEVEL_VALUE_DEPTH = 2;
    private static final int BYTES_PER_CACHED_KEY = 64;
    private static final int MAX_CACHED_KEY_BYTES = 128 << 10;

    private JsonParser parser = createParser();

    /** Estimates the metadata keys in the parser's symbol table, which retains every field name. */
    private int cachedKeyBytes;

    /** Adds the object in {@code bytes[start, end)} to {@code fields}. Returns false if the range is blank. */
    public boolean parseObject(byte[] bytes, int start, int end, Fields fields) {
        int contentStart = skipByteOrderMark(bytes, start, end);
        int contentEnd = end;
        while (contentEnd > contentStart && isWhitespace(bytes[contentEnd - 1])) {
            contentEnd--;
        }
        if (contentStart == contentEnd) {
            return false;
        }
        // Generated clients send an omitted optional body as null.
        if (Arrays.equals(bytes, contentStart, contentEnd, NULL_LITERAL, 0, NULL_LITERAL.length)) {
            return true;
        }
        try {
            readRootObject(bytes, contentStart, contentEnd, fields);
            if (cachedKeyBytes > MAX_CACHED_KEY_BYTES) {
                cachedKeyBytes = 0;
                parser = createParser();
            }
            return true;
        } catch (IOException exception) {
            ApiException violation = end - start >= 2 && startsWideEncoding(bytes[start], bytes[start + 1])
                    ? createEncodingViolation()
                    : describeSyntaxError(exception);
            parser = createParser();
            throw violation;
        } catch (RuntimeException exception) {
            parser = createParser();
            throw exception;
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

    private void readRootObject(byte[] bytes, int start, int end, Fields fields) throws IOException {
        ByteArrayFeeder feeder = (ByteArrayFeeder) parser.getNonBlockingInputFeeder();
        feeder.feedInput(bytes, start, end);
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw ApiException.of(ErrorCode.INVALID_REQUEST, "expected a JSON object");
        }
        readMembers(fields, null);
        if (!feeder.needMoreInput()) {
            throw ApiException.of(ErrorCode.INVALID_REQUEST, "unexpected content after the JSON object");
        }
    }

    private void readMembers(Fields fields, @Nullable Field parent) throws IOException {
        while (readToken() == JsonToken.FIELD_NAME) {
            String name = parent == null ? parser.currentName() : parent.getName() + "." + parser.currentName();
            Field field = Field.findByName(name);
            if (field == null || field.getParent() != parent) {
                throw Fields.createUnknownFieldViolation(name);
            }
            readValue(field, fields);
        }
    }

    private void readValue(Field field, Fields fields) throws IOException {
        switch (readToken()) {
            case VALUE_STRING -> fields.putText(field, ValueType.STRING, parser.getText());
            case VALUE_NUMBER_INT -> {
                boolean overflow = parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER;
                fields.putValue(
                        field,
                        overflow ? ValueType.UNSUPPORTED : ValueType.INTEGER,
                        overflow ? 0 : parser.getLongValue());
            }
            case VALUE_NUMBER_FLOAT -> fields.putValue(field, ValueType.UNSUPPORTED, 0);
            case VALUE_TRUE -> fields.putValue(field, ValueType.BOOLEAN, 1);
            case VALUE_FALSE -> fields.putValue(field, ValueType.BOOLEAN, 0);
            case VALUE_NULL -> fields.putValue(field, ValueType.NULL, 0);
            default -> readObject(field, fields);
        }
    }

    private void readObject(Field field, Fields fields) throws IOException {
        if ((field == Field.LEGS || field == Field.ACCOUNT_ID_RANGES)
                && parser.isExpectedStartArrayToken()
                && parser.getParsingContext().getNestingDepth() == TOP_LEVEL_VALUE_DEPTH) {
            fields.putElements(field, readElements(field, fields.getShardCount()));
            return;
        }
        if (parser.isExpectedStartArrayToken()) {
            throw Fields.createViolation(field, "must not be an array");
        }
        if (field == Field.METADATA) {
            fields.putMetadata(readMetadata());
        } else if (field.isObject()) {
            fields.putValue(field, ValueType.OBJECT, 0);
            readMembers(fields, field);
        } else {
            throw Fields.createViolation(field, "must not be an object");
        }
    }

    private List<Fields> readElements(Field field, int shardCount) throws IOException {
        List<Fields> elements = new ArrayList<>();
        while (readToken() != JsonToken.END_ARRAY) {
            if (!parser.isExpectedStartObjectToken()) {
                throw Fields.createViolation(field, "must be an array of objects");
            }
            if (elements.size() == MAX_ELEMENT_COUNT) {
                throw Fields.createViolation(field, "must have at most " + MAX_ELEMENT_COUNT + " elements");
            }
            Fields element = new Fields(shardCount);
            try {
                readMembers(element, null);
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
        while (readToken() == JsonToken.FIELD_NAME) {
            String key = parser.currentName();
            if (key.isEmpty() || readToken() != JsonToken.VALUE_STRING) {
                throw Fields.createViolation(
                        Field.METADATA, "must have keys that are not empty and values that are strings");
            }
            String value = parser.getText();
            byteCount += countMetadataBytes(key) + countMetadataBytes(value);
            if (byteCount > Metadata.MAX_BYTES) {
                throw Fields.createViolation(
                        Field.METADATA,
                        "must have at most " + Metadata.MAX_BYTES + " bytes of keys and values in UTF-8");
            }
            if (pairs.put(key, value) != null) {
                throw Fields.createViolation(Field.METADATA, "has a key that occurs more than once");
            }
            cachedKeyBytes += key.length() + BYTES_PER_CACHED_KEY;
        }
        Metadata metadata = Metadata.of(pairs);
        if (metadata.estimateJsonBytes() > Metadata.MAX_JSON_BYTES) {
            throw Fields.createViolation(
                    Field.METADATA,
                    "must have at most " + Metadata.MAX_JSON_BYTES + " bytes as JSON, with its quotes and escapes");
        }
        return metadata;
    }

    private static int countMetadataBytes(String text) {
        var _ = Fields.countCodePoints(Field.METADATA, text);
        return text.getBytes(StandardCharsets.UTF_8).length;
    }

    private JsonToken readToken() throws IOException {
        JsonToken token = parser.nextToken();
        if (token == JsonToken.NOT_AVAILABLE) {
            throw ApiException.of(ErrorCode.INVALID_REQUEST, "the JSON object is incomplete");
        }
        return token;
    }

    private ApiException describeSyntaxError(IOException exception) {
        String message = exception instanceof JsonProcessingException syntaxError
                ? syntaxError.getOriginalMessage()
                : exception.getMessage();
        String field = parser.getParsingContext().getCurrentName();
        return field == null
                ? ApiException.of(ErrorCode.INVALID_REQUEST, "invalid JSON: " + message)
                : ApiException.ofInvalidField(field, "is followed by invalid JSON: " + message);
    }

    private static JsonParser createParser() {
        try {
            return FACTORY.createNonBlockingByteArrayParser();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static int skipByteOrderMark(byte[] bytes, int start, int end) {
        int markEnd = start + BYTE_ORDER_MARK.length;
        return markEnd <= end && Arrays.equals(bytes, start, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
                ? markEnd
                : start;
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
