package io.sagaledger.iso20022.read;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Finds the encoding that overrides a document's XML declaration (RFC 7303, section 3.2). */
final class XmlEncoding {
    private XmlEncoding() {}

    /**
     * Returns the encoding of the byte order mark, or else {@code transportCharset}, or null if the declaration applies. HTTP clients add a default
     * charset of their own, so {@code transportCharset} is ignored if it is UTF-8 and the bytes are not, or the reverse.
     */
    static @Nullable Charset findOverride(byte[] bytes, int offset, int length, @Nullable Charset transportCharset) {
        ByteBuffer content = ByteBuffer.wrap(bytes, offset, length);
        int firstBytes = length < Integer.BYTES ? 0 : content.getInt(offset);
        if (firstBytes >>> Byte.SIZE == 0xefbbbf) {
            return StandardCharsets.UTF_8;
        }
        if (firstBytes == 0x0000feff || firstBytes == 0xfffe0000) {
            return StandardCharsets.UTF_32;
        }
        if (firstBytes >>> Short.SIZE == 0xfeff || firstBytes >>> Short.SIZE == 0xfffe) {
            return StandardCharsets.UTF_16;
        }
        return transportCharset != null && transportCharset.equals(StandardCharsets.UTF_8) == isValidUtf8(content)
                ? transportCharset
                : null;
    }

    private static boolean isValidUtf8(ByteBuffer content) {
        try {
            StandardCharsets.UTF_8.newDecoder().decode(content);
            return true;
        } catch (CharacterCodingException _) {
            return false;
        }
    }
}
