package io.sagaledger.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.sagaledger.codec.LittleEndian;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A validating pull parser. It reads the structure, literals, unsigned integers and <i>plain</i> strings, which are ASCII without an escape,
 * and passes every other scalar to Jackson, whose own tokenizer costs three times as much (journal/edge-costs.md). Invalid input throws a
 * {@link com.fasterxml.jackson.core.JacksonException}. Not thread-safe.
 */
public class JsonReader {
    /** The result of a method that reads only a plain token, and has found another. */
    public static final int NOT_PLAIN = -1;

    private static final JsonFactory JSON =
            JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

    private static final int MAX_DEPTH = 100;
    private static final int MAX_PLAIN_DIGITS = 18;
    private static final int MAX_QUOTED_BYTES = 40;
    private static final int NULL_WORD = packLiteral("null");
    private static final int TRUE_WORD = packLiteral("true");
    private static final int FALSE_SUFFIX_WORD = packLiteral("alse");

    private byte[] bytes = new byte[ByteSearch.PADDING_BYTES];
    private int position;
    private int limit;

    /** Decodes all strings that are not plain, as a sequence of root values. */
    private @Nullable JsonParser stringParser;

    /** Has no stack trace, because a client can send any number of invalid lines. */
    private static final class SyntaxException extends JsonParseException {
        private static final long serialVersionUID = 1;

        SyntaxException(String message) {
            super(message);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    /**
     * Reads {@code input[start, end)} from now on. Unless that range is empty, its last byte must be a line feed, which ends every token so
     * that no scan compares with {@code end}. {@link ByteSearch#PADDING_BYTES} of any value must follow.
     */
    @SuppressWarnings("ReferenceEquality")
    public final void setInput(byte[] input, int start, int end) {
        // Storing a reference in an old object costs a memory fence.
        if (bytes != input) {
            bytes = input;
        }
        position = start;
        limit = end;
    }

    public final byte[] getInput() {
        return bytes;
    }

    /** Returns the index of the first byte that was not consumed. */
    public final int getPosition() {
        return position;
    }

    /** Returns to an earlier result of {@link #getPosition}. */
    public final void setPosition(int earlierPosition) {
        position = earlierPosition;
    }

    /** Skips whitespace, and returns whether a token follows. */
    public final boolean hasNextToken() {
        while (position < limit && isWhitespace(bytes[position])) {
            position++;
        }
        return position < limit;
    }

    /** Skips whitespace, and returns the first byte of the next token. */
    public final byte peekToken() throws IOException {
        byte next = bytes[position];
        return next > ' ' ? next : skipWhitespace();
    }

    /** Consumes the opening brace, and returns whether a field follows. */
    public final boolean startObject() throws IOException {
        expectByte('{');
        return !skipByte('}');
    }

    /** Consumes what follows a field's value, and returns whether that is a comma. */
    public final boolean continueObject() throws IOException {
        return continueContainer('}');
    }

    public final boolean startArray() throws IOException {
        expectByte('[');
        return !skipByte(']');
    }

    public final boolean continueArray() throws IOException {
        return continueContainer(']');
    }

    /** Consumes the colon after a field's name. */
    public final void skipColon() throws IOException {
        expectByte(':');
    }

    /** Consumes a string, and returns its index in {@code names} or {@link NameIndex#NOT_FOUND}. */
    public final int readName(NameIndex names) throws IOException {
        int start = skipPlainString();
        return start == NOT_PLAIN
                ? names.findIndex(decodeString())
                : names.findIndex(bytes, start, position - 1 - start);
    }

    public final String readString() throws IOException {
        int start = skipPlainString();
        return start == NOT_PLAIN
                ? decodeString()
                : new String(bytes, start, position - 1 - start, StandardCharsets.ISO_8859_1);
    }

    /** Consumes the next string if it is plain, and returns the index after its opening quote. Otherwise returns {@link #NOT_PLAIN}. */
    public final int skipPlainString() throws IOException {
        if (peekToken() != '"') {
            throw createError("a string");
        }
        int start = position + 1;
        int end = ByteSearch.findSpecialByte(bytes, start);
        if (bytes[end] != '"') {
            return NOT_PLAIN;
        }
        position = end + 1;
        return start;
    }

    public final long readLong() throws IOException {
        long value = readPlainInteger();
        if (value != NOT_PLAIN) {
            return value;
        }
        try (JsonParser parser = parseScalar()) {
            return parser.getLongValue();
        }
    }

    /** Consumes and returns an unsigned integer of up to 18 digits. Before any other token it returns {@link #NOT_PLAIN}. */
    public final long readPlainInteger() throws IOException {
        byte first = peekToken();
        byte[] input = bytes;
        long word = LittleEndian.getLong(input, position);
        int digitCount = Decimals.countDigits(word);
        long value = Decimals.parseDigits(word, digitCount);
        int end = position + digitCount;
        for (; input[end] >= '0' && input[end] <= '9'; end++) {
            value = 10 * value + (input[end] - '0');
        }
        if (digitCount == 0 || end - position > (first == '0' ? 1 : MAX_PLAIN_DIGITS) || !isDelimiter(input[end])) {
            return NOT_PLAIN;
        }
        position = end;
        return value;
    }

    /** Consumes the next value only if it is null, and returns whether it was. */
    public final boolean skipNull() throws IOException {
        return peekToken() == 'n' && skipLiteral(position, NULL_WORD);
    }

    /** Like {@link #skipNull}, for true. */
    public final boolean skipTrue() throws IOException {
        return peekToken() == 't' && skipLiteral(position, TRUE_WORD);
    }

    /** Like {@link #skipNull}, for false. */
    public final boolean skipFalse() throws IOException {
        return peekToken() == 'f' && skipLiteral(position + 1, FALSE_SUFFIX_WORD);
    }

    /** Consumes a number or a literal, and returns a parser whose current token it is. The caller closes that. */
    public final JsonParser parseScalar() throws IOException {
        peekToken();
        int start = position;
        while (!isDelimiter(bytes[position])) {
            position++;
        }
        JsonParser parser = JSON.createParser(bytes, start, position - start);
        JsonToken token = parser.nextToken();
        if (token == null || !token.isScalarValue() || parser.currentLocation().getByteOffset() != position - start) {
            throw createError("a value");
        }
        return parser;
    }

    public final void skipValue() throws IOException {
        if (peekToken() == '"') {
            skipString();
        } else if (readPlainInteger() == NOT_PLAIN) {
            skipValue(0);
        }
    }

    private void skipValue(int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw createError("at most %d levels of nesting".formatted(MAX_DEPTH));
        }
        byte first = peekToken();
        if (first == '"') {
            skipString();
        } else if (first == '{') {
            for (boolean hasField = startObject(); hasField; hasField = continueObject()) {
                skipString();
                skipColon();
                skipValue(depth + 1);
            }
        } else if (first == '[') {
            for (boolean hasElement = startArray(); hasElement; hasElement = continueArray()) {
                skipValue(depth + 1);
            }
        } else if (readPlainInteger() == NOT_PLAIN && !skipNull() && !skipTrue() && !skipFalse()) {
            parseScalar().close();
        }
    }

    private void skipString() throws IOException {
        if (skipPlainString() == NOT_PLAIN) {
            decodeString();
        }
    }

    private String decodeString() throws IOException {
        int end = position + 1;
        while (end < limit && bytes[end] != '"') {
            end += bytes[end] == '\\' ? 2 : 1;
        }
        JsonParser parser = stringParser == null ? JSON.createNonBlockingByteArrayParser() : stringParser;
        // A parser that has failed is not used again.
        stringParser = null;
        ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(bytes, position, Math.min(end + 1, limit));
        if (parser.nextToken() != JsonToken.VALUE_STRING) {
            throw createError("a complete string");
        }
        stringParser = parser;
        position = end + 1;
        return parser.getText();
    }

    private boolean skipLiteral(int start, int expectedWord) {
        if (LittleEndian.getInt(bytes, start) != expectedWord || !isDelimiter(bytes[start + Integer.BYTES])) {
            return false;
        }
        position = start + Integer.BYTES;
        return true;
    }

    private boolean continueContainer(char closingByte) throws IOException {
        if (skipByte(',')) {
            return true;
        }
        expectByte(closingByte);
        return false;
    }

    private boolean skipByte(char expected) throws IOException {
        if (peekToken() != expected) {
            return false;
        }
        position++;
        return true;
    }

    private void expectByte(char expected) throws IOException {
        if (!skipByte(expected)) {
            throw createError("'" + expected + "'");
        }
    }

    private byte skipWhitespace() throws IOException {
        if (!hasNextToken()) {
            throw createError("more tokens");
        }
        return bytes[position];
    }

    public static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\n' || value == '\r' || value == '\t';
    }

    private static boolean isDelimiter(byte value) {
        return value == ',' || value == '}' || value == ']' || isWhitespace(value);
    }

    private static int packLiteral(String text) {
        return LittleEndian.getInt(text.getBytes(StandardCharsets.US_ASCII), 0);
    }

    private SyntaxException createError(String expected) {
        String found =
                new String(bytes, position, Math.min(MAX_QUOTED_BYTES, limit - position), StandardCharsets.UTF_8);
        return new SyntaxException("expected " + expected + ", got \"" + found.strip() + "\"");
    }
}
