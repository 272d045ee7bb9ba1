package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Prepares a URI for {@link QueryStringDecoder}, which reads an unescaped byte as Latin-1 and replaces invalid UTF-8 with U+FFFD. */
final class RequestTarget {
    private static final char MAX_ASCII = 0x7f;

    private RequestTarget() {}

    /**
     * Returns {@code uri}, which has one character per byte, with every byte above ASCII percent-encoded.
     *
     * @throws IllegalArgumentException if an escape is malformed, or if the decoded bytes are not UTF-8
     */
    static String normalizeUri(String uri) {
        if (isUnescapedAscii(uri)) {
            return uri;
        }
        byte[] bytes = QueryStringDecoder.decodeComponent(uri, StandardCharsets.ISO_8859_1)
                .getBytes(StandardCharsets.ISO_8859_1);
        if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)) {
            throw new IllegalArgumentException("the URI is not UTF-8");
        }
        var escaped = new StringBuilder(uri.length());
        for (int index = 0; index < uri.length(); index++) {
            char character = uri.charAt(index);
            if (character > MAX_ASCII) {
                HexFormat.of().toHexDigits(escaped.append('%'), (byte) character);
            } else {
                escaped.append(character);
            }
        }
        return escaped.toString();
    }

    private static boolean isUnescapedAscii(String uri) {
        for (int index = 0; index < uri.length(); index++) {
            if (uri.charAt(index) == '%' || uri.charAt(index) > MAX_ASCII) {
                return false;
            }
        }
        return true;
    }
}
