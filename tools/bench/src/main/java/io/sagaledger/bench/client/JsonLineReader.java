package io.sagaledger.bench.client;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A validating pull parser for a stream of JSON lines. It reads the structure, integers and printable ASCII strings itself, eight
 * bytes at a time, and passes every other scalar to Jackson, whose own tokenizer costs three times as much (journal/load-generator.md).
 * Invalid input throws a {@link com.fasterxml.jackson.core.JacksonException}.
 */
public final class JsonLineReader {
    static final byte[] NO_BYTES = {};

    private static final JsonFactory JSON =
            JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();
    private static final int PADDING_BYTES = NameTable.MAX_NAME_BYTES;
    private static final byte[] LINE_END = {'\n'};
    private static final int MAX_DEPTH = 100;
    private static final int MAX_PLAIN_DIGITS = 18;
    private static final int MAX_QUOTED_BYTES = 40;
    private static final long NOT_PLAIN = -1;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private byte[] bytes = new byte[PADDING_BYTES];
    private int position;
    /** The end of the last complete line. Its line feed ends every token, so no scan compares with this limit. */
    private int limit;

    private int length;

    /** Discards the bytes that were read, and adds the readable bytes of {@code content}. */
    public void appendBytes(ByteBuf content) {
        if (position > 0) {
            System.arraycopy(bytes, position, bytes, 0, length - position);
            length -= position;
            limit -= position;
            position = 0;
        }
        int start = length;
        length += content.readableBytes();
        if (length + PADDING_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * start + content.readableBytes() + PADDING_BYTES);
        }
        content.readBytes(bytes, start, length - start);
        int end = length;
        while (end > start && bytes[end - 1] != '\n') {
            end--;
        }
        limit = end > start ? end : limit;
    }

    /** Completes the last line of an input that may lack its line feed. */
    public void endLine() {
        if (limit < length) {
            appendBytes(Unpooled.wrappedBuffer(LINE_END));
        }
    }

    /** Removes and returns the bytes that were not read. */
    byte[] drainUnreadBytes() {
        byte[] unread = position == length ? NO_BYTES : Arrays.copyOfRange(bytes, position, length);
        position = 0;
        limit = 0;
        length = 0;
        return unread;
    }

    /** Skips blank lines, and returns true if a complete line follows. */
    public boolean hasNextLine() {
        while (position < limit && isWhitespace(bytes[position])) {
            position++;
        }
        return position < limit;
    }

    /** Returns the first byte of the next token. */
    public byte peekToken() throws IOException {
        byte next = bytes[position];
        return next > ' ' ? next : skipWhitespace();
    }

    /** Consumes the opening brace, and returns true if a field follows. */
    public boolean startObject() throws IOException {
        expectByte('{');
        return !skipByte('}');
    }

    /** Consumes what follows a field's value, and returns true if that is a comma. */
    public boolean continueObject() throws IOException {
        return continueContainer('}');
    }

    boolean startArray() throws IOException {
        expectByte('[');
        return !skipByte(']');
    }

    boolean continueArray() throws IOException {
        return continueContainer(']');
    }

    public <E extends Enum<E>> E readFieldName(NameTable<E> names) throws IOException {
        E name = readConstant(names);
        expectByte(':');
        return name;
    }

    <E extends Enum<E>> E readConstant(NameTable<E> names) throws IOException {
        int end = findPlainStringEnd();
        if (end < 0) {
            return names.findConstant(decodeString());
        }
        int start = position + 1;
        position = end + 1;
        return names.findConstant(bytes, start, end - start);
    }

    public String readString() throws IOException {
        int end = findPlainStringEnd();
        if (end < 0) {
            return decodeString();
        }
        int start = position + 1;
        position = end + 1;
        return new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
    }

    long readLong() throws IOException {
        long value = readPlainInteger();
        if (value != NOT_PLAIN) {
            return value;
        }
        try (JsonParser parser = parseScalar()) {
            return parser.getLongValue();
        }
    }

    /** Consumes the next value only if it is null, and returns whether it was. */
    boolean skipNull() throws IOException {
        if (peekToken() != 'n'
                || bytes[position + 1] != 'u'
                || bytes[position + 2] != 'l'
                || bytes[position + 3] != 'l') {
            return false;
        }
        position += "null".length();
        return true;
    }

    public void skipValue() throws IOException {
        if (peekToken() == '"') {
            skipString();
        } else {
            skipValue(0);
        }
    }

    /** Consumes the next value, and returns {@link #hashBytes} of its text. */
    long hashValue() throws IOException {
        int mark = markToken();
        skipValue();
        return hashBytes(bytes, mark, position - mark);
    }

    public static long hashBytes(byte[] text, int offset, int byteCount) {
        return Hashing.komihash5_0().hashBytesToLong(text, offset, byteCount);
    }

    /** Returns the position of the next token, for {@link #copyBytesFrom}. */
    int markToken() throws IOException {
        peekToken();
        return position;
    }

    byte[] copyBytesFrom(int mark) {
        return Arrays.copyOfRange(bytes, mark, position);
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
                expectByte(':');
                skipValue(depth + 1);
            }
        } else if (first == '[') {
            for (boolean hasElement = startArray(); hasElement; hasElement = continueArray()) {
                skipValue(depth + 1);
            }
        } else if (readPlainInteger() == NOT_PLAIN && !skipNull()) {
            parseScalar().close();
        }
    }

    /** Consumes an unsigned integer of up to 18 digits that a delimiter follows. Otherwise returns {@link #NOT_PLAIN}. */
    private long readPlainInteger() throws IOException {
        byte first = peekToken();
        byte[] input = bytes;
        int end = position;
        long value = 0;
        for (; input[end] >= '0' && input[end] <= '9'; end++) {
            value = 10 * value + (input[end] - '0');
        }
        int digitCount = end - position;
        if (digitCount == 0 || digitCount > (first == '0' ? 1 : MAX_PLAIN_DIGITS) || !isDelimiter(input[end])) {
            return NOT_PLAIN;
        }
        position = end;
        return value;
    }

    private void skipString() throws IOException {
        int end = findPlainStringEnd();
        if (end < 0) {
            decodeString();
        } else {
            position = end + 1;
        }
    }

    /** Returns the index of the next string's closing quote, or -1 if the string has an escape or a byte outside 0x20 to 0x7F. */
    private int findPlainStringEnd() throws IOException {
        if (peekToken() != '"') {
            throw createError("a string");
        }
        byte[] input = bytes;
        for (int index = position + 1; ; index += Long.BYTES) {
            long word = (long) NameTable.WORDS.get(input, index);
            // A subtraction sets the high bit of each byte that is below the subtrahend. Only the lowest such byte
            // matters.
            long specialBits = (word
                            | (word - LOW_BITS * ' ')
                            | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                            | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
                    & HIGH_BITS;
            if (specialBits != 0) {
                int end = index + (Long.numberOfTrailingZeros(specialBits) >>> 3);
                return input[end] == '"' ? end : -1;
            }
        }
    }

    private String decodeString() throws IOException {
        try (JsonParser parser = JSON.createParser(bytes, position, limit - position)) {
            parser.nextToken();
            String text = parser.getText();
            position += (int) parser.currentLocation().getByteOffset();
            return text;
        }
    }

    /** Consumes a number or literal, and returns a parser whose current token it is. */
    private JsonParser parseScalar() throws IOException {
        int start = position;
        while (bytes[position] > ' ' && !isDelimiter(bytes[position])) {
            position++;
        }
        JsonParser parser = JSON.createParser(bytes, start, position - start);
        if (parser.nextToken() == null || parser.currentLocation().getByteOffset() != position - start) {
            throw createError("a value");
        }
        return parser;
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
        if (!hasNextLine()) {
            throw createError("more tokens");
        }
        return bytes[position];
    }

    private static boolean isWhitespace(byte value) {
        return value == '\n' || value == ' ' || value == '\r' || value == '\t';
    }

    private static boolean isDelimiter(byte value) {
        return value == ',' || value == '}' || value == ']';
    }

    private JsonParseException createError(String expected) {
        String found =
                new String(bytes, position, Math.min(MAX_QUOTED_BYTES, limit - position), StandardCharsets.UTF_8);
        return new JsonParseException("expected %s, got \"%s\"".formatted(expected, found.strip()));
    }
}
