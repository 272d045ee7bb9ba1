package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.sagaledger.model.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Describes why a request is not valid JSON. Jackson reads it again, because its messages name the mistake, such as a leading zero. */
final class SyntaxErrors {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();

    private SyntaxErrors() {}

    /** Returns the refusal of {@code bytes[start, end)}, which does not start with an object or has caused {@code failure} in one. */
    static ApiException describeInput(byte[] bytes, int start, int end, IOException failure) {
        JsonParser parser = createParser();
        try {
            ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(bytes, start, end);
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return ApiException.of(ErrorCode.INVALID_REQUEST, "expected a JSON object");
            }
            while (!parser.getParsingContext().inRoot()) {
                if (parser.nextToken() == JsonToken.NOT_AVAILABLE) {
                    return ApiException.of(ErrorCode.INVALID_REQUEST, "the JSON object is incomplete");
                }
            }
            return describeFailure(null, failure);
        } catch (IOException exception) {
            return describeFailure(parser.getParsingContext().getCurrentName(), exception);
        }
    }

    private static ApiException describeFailure(@Nullable String field, IOException exception) {
        String message = exception instanceof JsonProcessingException syntaxError
                ? syntaxError.getOriginalMessage()
                : exception.getMessage();
        return field == null
                ? ApiException.of(ErrorCode.INVALID_REQUEST, "invalid JSON: " + message)
                : ApiException.ofInvalidField(field, "is followed by invalid JSON: " + message);
    }

    /** The parser is never closed, which would add the names of the request to the symbol table of {@link #FACTORY}. */
    private static JsonParser createParser() {
        try {
            return FACTORY.createNonBlockingByteArrayParser();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
