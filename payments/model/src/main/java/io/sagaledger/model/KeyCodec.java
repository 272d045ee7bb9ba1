package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** Encodes a key that is held as a string, in the form of {@link PackedKey}. */
public final class KeyCodec {
    private KeyCodec() {}

    public static void writeKey(String key, ByteWriter writer) {
        PackedKey.of(key).writeTo(writer);
    }

    public static String readKey(ByteReader reader) {
        return PackedKey.readFrom(reader).toString();
    }
}
