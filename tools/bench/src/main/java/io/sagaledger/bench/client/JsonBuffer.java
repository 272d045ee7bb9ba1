package io.sagaledger.bench.client;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sagaledger.json.ByteSearch;
import io.sagaledger.json.Decimals;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable byte array into which JSON objects are written without allocation. Field names must be ASCII. */
public final class JsonBuffer {
    private static final byte[] TRUE = "true".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] FALSE = "false".getBytes(StandardCharsets.US_ASCII);
    private static final int INITIAL_CAPACITY_BYTES = 256;

    /** A comma, two quotes and a colon. */
    private static final int NAME_PUNCTUATION_BYTES = 4;

    private byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
    private int length;

    JsonBuffer startObject() {
        return appendByte('{');
    }

    JsonBuffer startObject(String name) {
        return appendName(name).startObject();
    }

    JsonBuffer endObject() {
        return appendByte('}');
    }

    void endLine() {
        appendByte('\n');
    }

    JsonBuffer addField(String name, long value) {
        int start = startField(name, Decimals.MAX_BYTES);
        length = Decimals.formatLong(value, bytes, start);
        return this;
    }

    JsonBuffer addField(String name, boolean value) {
        return appendName(name).appendBytes(value ? TRUE : FALSE);
    }

    JsonBuffer addField(String name, String value) {
        byte[] text = value.getBytes(StandardCharsets.UTF_8);
        int start = startField(name, text.length + 2 + ByteSearch.PADDING_BYTES) + 1;
        int end = start + text.length;
        byte[] target = bytes;
        System.arraycopy(text, 0, target, start, text.length);
        target[start - 1] = '"';
        target[end] = '"';
        if (ByteSearch.findSpecialByte(target, start) == end) {
            length = end + 1;
            return this;
        }
        length = start;
        return appendBytes(JsonStringEncoder.getInstance().quoteAsUTF8(value)).appendByte('"');
    }

    /** Skips the escaping, so {@code value} must be printable ASCII without a quote or backslash. */
    JsonBuffer addConstantField(String name, String value) {
        int start = startField(name, value.length() + 2);
        length = putQuoted(value, bytes, start);
        return this;
    }

    JsonBuffer addRawField(String name, byte[] json) {
        return appendName(name).appendBytes(json);
    }

    JsonBuffer appendName(String name) {
        length = startField(name, 0);
        return this;
    }

    /** Writes {@code name}, and returns the index of its value, at which {@code maxValueBytes} are free. The caller sets the length. */
    private int startField(String name, int maxValueBytes) {
        ensureCapacity(name.length() + NAME_PUNCTUATION_BYTES + maxValueBytes);
        byte[] target = bytes;
        int index = length;
        if (target[index - 1] != '{') {
            target[index++] = ',';
        }
        index = putQuoted(name, target, index);
        target[index] = ':';
        return index + 1;
    }

    @SuppressWarnings("deprecation") // This getBytes is exact for ASCII, and is the only one that does not allocate.
    private static int putQuoted(String text, byte[] target, int start) {
        int end = start + 1 + text.length();
        target[start] = '"';
        text.getBytes(0, text.length(), target, start + 1);
        target[end] = '"';
        return end + 1;
    }

    int getLength() {
        return length;
    }

    ByteBuf drainToByteBuf(ByteBufAllocator allocator) {
        ByteBuf buffer = allocator.ioBuffer(length);
        drainTo(buffer);
        return buffer;
    }

    void drainTo(ByteBuf output) {
        output.writeBytes(bytes, 0, length);
        length = 0;
    }

    void drainTo(OutputStream output) throws IOException {
        int byteCount = length;
        length = 0;
        output.write(bytes, 0, byteCount);
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }

    JsonBuffer appendBytes(byte[] source) {
        ensureCapacity(source.length);
        System.arraycopy(source, 0, bytes, length, source.length);
        length += source.length;
        return this;
    }

    private JsonBuffer appendByte(char character) {
        ensureCapacity(1);
        bytes[length++] = (byte) character;
        return this;
    }

    private void ensureCapacity(int additionalBytes) {
        if (length + additionalBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + additionalBytes));
        }
    }
}
