package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Map;

/** The sender's key-value pairs on a transfer. They stay encoded, in key order, so that many small pairs take no more heap than one. */
public final class Metadata {
    /** Limits the UTF-8 bytes of all keys and values together. */
    public static final int MAX_BYTES = 2_048;

    /** Limits {@link #estimateJsonBytes}. Only about 900 control characters or 700 pairs exceed it within {@link #MAX_BYTES}. */
    public static final int MAX_JSON_BYTES = 6_400;

    public static final Metadata EMPTY = of(Map.of());

    /** Two quotes, and a colon or a comma. */
    private static final int JSON_BYTES_PER_STRING = 3;

    private static final int JSON_ESCAPE_BYTES = 6;

    private static final byte[] JSON_BYTES_BY_UTF8_BYTE = new byte[1 << Byte.SIZE];

    static {
        for (int utf8Byte = 0; utf8Byte < JSON_BYTES_BY_UTF8_BYTE.length; utf8Byte++) {
            JSON_BYTES_BY_UTF8_BYTE[utf8Byte] = (byte) countJsonBytes(utf8Byte);
        }
    }

    private final byte[] encoded;

    /** 0 until it is computed. Threads that race compute the same value. */
    private int jsonBytes;

    private Metadata(byte[] encoded) {
        this.encoded = encoded;
    }

    public static Metadata of(Map<String, String> pairs) {
        ByteWriter writer = new ByteWriter();
        writer.writeMap(pairs, (value, target) -> target.writeString(value));
        return new Metadata(writer.toByteArray());
    }

    public boolean isEmpty() {
        return encoded[0] == 0;
    }

    public int getEncodedBytes() {
        return encoded.length;
    }

    /** Returns the pairs in key order. */
    public Map<String, String> toMap() {
        return new ByteReader(encoded).readMap(ByteReader::readString);
    }

    /** Returns a reader of the keys and values, which alternate in key order. Each is its length and its UTF-8. */
    public ByteReader createStringReader() {
        ByteReader reader = new ByteReader(encoded);
        reader.readCount();
        return reader;
    }

    /** Returns an upper bound of the bytes that the pairs take in JSON, which is 0 if there are none. */
    public int estimateJsonBytes() {
        int total = jsonBytes;
        if (total != 0 || isEmpty()) {
            return total;
        }
        ByteReader reader = createStringReader();
        while (reader.hasRemaining()) {
            total += JSON_BYTES_PER_STRING;
            int start = reader.skipBytes(reader.readVarInt());
            int end = reader.getPosition();
            for (int index = start; index < end; index++) {
                total += JSON_BYTES_BY_UTF8_BYTE[encoded[index] & 0xFF];
            }
        }
        jsonBytes = total;
        return total;
    }

    private static int countJsonBytes(int utf8Byte) {
        if (utf8Byte >= 0xF0) {
            // Starts a character that is written as two escapes, and has three more bytes.
            return 2 * JSON_ESCAPE_BYTES - 3;
        }
        return switch (utf8Byte) {
            case '"', '\\', '\b', '\f', '\n', '\r', '\t' -> 2;
            default -> utf8Byte < ' ' ? JSON_ESCAPE_BYTES : 1;
        };
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBytes(encoded);
    }

    public static Metadata readFrom(ByteReader reader) {
        byte[] encoded = reader.readBytes();
        if (encoded.length == 0) {
            throw new MalformedDataException("metadata has length=0, expected at least its pair count");
        }
        return new Metadata(encoded);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Metadata metadata && Arrays.equals(encoded, metadata.encoded);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoded);
    }

    @Override
    public String toString() {
        return toMap().toString();
    }
}
