package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The canonical binary form of an idempotency key: 17 bytes for a lower-case UUID, and otherwise the length plus 1, then UTF-8. */
public final class KeyCodec {
    private static final int UUID_TAG = 0;
    private static final int UUID_LENGTH = 36;

    private KeyCodec() {}

    public static void writeKey(String key, ByteWriter writer) {
        if (!tryWriteUuid(key, writer)) {
            byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
            writer.writeVarLong(bytes.length + 1L);
            writer.writeRaw(bytes, 0, bytes.length);
        }
    }

    public static String readKey(ByteReader reader) {
        int tag = reader.readVarInt();
        if (tag == UUID_TAG) {
            return new UUID(reader.readLong(), reader.readLong()).toString();
        }
        int length = tag - 1;
        return new String(reader.getArray(), reader.skipBytes(length), length, StandardCharsets.UTF_8);
    }

    private static boolean tryWriteUuid(String key, ByteWriter writer) {
        if (key.length() != UUID_LENGTH
                || key.charAt(8) != '-'
                || key.charAt(13) != '-'
                || key.charAt(18) != '-'
                || key.charAt(23) != '-') {
            return false;
        }
        byte[] text = key.getBytes(StandardCharsets.ISO_8859_1);
        // A surrogate pair becomes a single replacement byte.
        if (text.length != UUID_LENGTH) {
            return false;
        }
        long first = parseGroups(text, 0, 4);
        long second = parseGroups(text, 9, 14);
        long third = parseGroups(text, 19, 24);
        long fourth = parseGroups(text, 28, 32);
        if ((first | second | third | fourth) < 0) {
            return false;
        }
        writer.writeByte(UUID_TAG);
        writer.writeLong((first << Integer.SIZE) | second);
        writer.writeLong((third << Integer.SIZE) | fourth);
        return true;
    }

    /** Returns the value of two groups of four digits, or -1 if a digit is invalid. */
    private static long parseGroups(byte[] text, int firstStart, int secondStart) {
        return LowerCaseHex.parseEightDigits(Integer.toUnsignedLong(LittleEndian.getInt(text, firstStart))
                | ((long) LittleEndian.getInt(text, secondStart) << Integer.SIZE));
    }
}
