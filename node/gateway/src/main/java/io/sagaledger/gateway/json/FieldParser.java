package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.sagaledger.gateway.json.Fields.ValueType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.api.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses one JSON object, a request body or a batch line, into {@link Fields}. All objects of an event loop are fed to
 * one non-blocking Jackson parser, which is replaced only after invalid input.
 */
public final class FieldParser {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final byte[] NULL_LITERAL = {'n', 'u', 'l', 'l'};

    private final JsonFactory factory = new JsonFactory();
    private JsonParser parser = createParser();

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
            return true;
        } catch (IOException exception) {
            ApiException violation = describeSyntaxError(exception);
            parser = createParser();
            throw violation;
        } catch (RuntimeException exception) {
            parser = createParser();
            throw exception;
        }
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
            default -> {
                if (!field.isObject() || !parser.isExpectedStartObjectToken()) {
                    throw Fields.createViolation(
                            field,
                            parser.isExpectedStartArrayToken() ? "must not be an array" : "must not be an object");
                }
                fields.putValue(field, ValueType.OBJECT, 0);
                readMembers(fields, field);
            }
        }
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

    private JsonParser createParser() {
        try {
            return factory.createNonBlockingByteArrayParser();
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
