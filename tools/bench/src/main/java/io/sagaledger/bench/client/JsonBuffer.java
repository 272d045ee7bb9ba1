package io.sagaledger.bench.client;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable byte array into which JSON objects are written without allocation. Field names must be ASCII. */
public final class JsonBuffer {
    private static final int INITIAL_CAPACITY_BYTES = 256;
    private static final int MAX_LONG_CHARACTERS = 20;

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
        appendName(name).ensureCapacity(MAX_LONG_CHARACTERS);
        length = NumberOutput.outputLong(value, bytes, length);
        return this;
    }

    JsonBuffer addField(String name, boolean value) {
        return appendName(name).appendText(Boolean.toString(value));
    }

    JsonBuffer addField(String name, String value) {
        return appendName(name).appendByte('"').appendText(value).appendByte('"');
    }

    /** Skips the escaping, so {@code value} must be printable ASCII without a quote or backslash. */
    JsonBuffer addConstantField(String name, String value) {
        return appendName(name).appendByte('"').appendAscii(value).appendByte('"');
    }

    JsonBuffer addRawField(String name, byte[] json) {
        return appendName(name).appendBytes(json);
    }

    JsonBuffer appendName(String name) {
        if (bytes[length - 1] != '{') {
            appendByte(',');
        }
        return appendByte('"').appendAscii(name).appendByte('"').appendByte(':');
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

    @SuppressWarnings("deprecation") // This getBytes is exact for ASCII, and is the only one that does not allocate.
    private JsonBuffer appendAscii(String text) {
        ensureCapacity(text.length());
        text.getBytes(0, text.length(), bytes, length);
        length += text.length();
        return this;
    }

    private JsonBuffer appendText(String text) {
        ensureCapacity(text.length());
        byte[] target = bytes;
        int offset = length;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                return appendBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
            }
            target[offset + index] = (byte) character;
        }
        length += text.length();
        return this;
    }

    private JsonBuffer appendBytes(byte[] source) {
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
