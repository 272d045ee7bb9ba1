package io.sagaledger.protocol;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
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
        long timeLow = parseGroup(key, 0, 8);
        long timeMiddle = parseGroup(key, 9, 13);
        long timeHigh = parseGroup(key, 14, 18);
        long clockSequence = parseGroup(key, 19, 23);
        long node = parseGroup(key, 24, UUID_LENGTH);
        if ((timeLow | timeMiddle | timeHigh | clockSequence | node) < 0) {
            return false;
        }
        writer.writeByte(UUID_TAG);
        writer.writeLong((timeLow << 32) | (timeMiddle << 16) | timeHigh);
        writer.writeLong((clockSequence << 48) | node);
        return true;
    }

    /** Returns the value of at most 15 digits, or a negative number if one is invalid. */
    private static long parseGroup(String key, int start, int end) {
        long value = 0;
        for (int index = start; index < end; index++) {
            value = (value << 4) | LowerCaseHex.parseDigit(key.charAt(index));
        }
        return value;
    }
}
