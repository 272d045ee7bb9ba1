package io.sagaledger.gateway;

import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What each of {@code connectionCount} connections sends, without ever reading. Strings have one character per byte. */
enum Flood {
    HTTP2_UNFINISHED_PUBLIC_BODIES(8, () -> formatStreams(300, id -> formatUpload(id, "GET", "/public", ""))),
    HTTP2_BODIES_WITH_UNVERIFIED_TOKENS(
            8, () -> formatStreams(300, id -> formatUpload(id, "POST", "/v1/batch", "unknown"))),
    HTTP2_UNFINISHED_BODIES(
            8, () -> formatStreams(300, id -> formatUpload(id, "POST", "/v1/transfers", FakeBackend.PAYEE_TOKEN))),
    HTTP2_UNFINISHED_LINES(
            8,
            () -> formatStreams(
                    1_500,
                    id -> formatHeaders(id, END_HEADERS, "POST", "/v1/batch", FakeBackend.PAYEE_TOKEN)
                            + formatFrame(DATA, 0, id, "x".repeat(16_000)))),
    HTTP2_UNREAD_PUBLIC_RESPONSES(30, () -> formatStreams(16_000, id -> formatGet(id, "/healthz", ""))),
    HTTP2_UNREAD_PAGES(
            4,
            () -> formatStreams(
                    4_000, id -> formatGet(id, "/v1/accounts/2/entries?limit=1000", FakeBackend.PAYEE_TOKEN))),
    HTTP2_CANCELLED_REQUESTS_WITH_UNVERIFIED_TOKENS(
            8,
            () -> formatStreams(
                    1_000,
                    id -> formatGet(id, "/v1/status?" + "a".repeat(15_000), "unknown")
                            + formatFrame(RST_STREAM, 0, id, "\0\0\0\10"))),
    HTTP2_CANCELLED_OPERATIONS(
            30,
            () -> formatStreams(
                    16_000,
                    id -> formatGet(id, "/v1/status", FakeBackend.PAYEE_TOKEN)
                            + formatFrame(RST_STREAM, 0, id, "\0\0\0\10"))),
    HTTP2_UNREAD_PING_ACKNOWLEDGEMENTS(8, () -> formatStreams(300_000, _ -> formatFrame(PING, 0, 0, "12345678"))),
    HTTP1_UNFINISHED_LONG_HEADS(2_500, () -> "GET /" + "a".repeat(32_000) + " HTTP/1.1\r\nA: " + "a".repeat(32_000)),
    HTTP1_UNFINISHED_HEADS_AFTER_AUTHENTICATION(
            2_500,
            () -> formatHead("GET /v1/accounts/2", FakeBackend.PAYEE_TOKEN) + "\r\nGET /" + "a".repeat(32_000)
                    + " HTTP/1.1\r\nA: " + "a".repeat(32_000)),
    HTTP1_MANY_HEADERS(400, () -> "GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(6_000)),
    HTTP1_UNFINISHED_UPGRADES(
            2_500,
            () -> "POST /public HTTP/1.1\r\nHost: a\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n"
                    + "HTTP2-Settings: \r\nContent-Length: 65000\r\n\r\n" + "a".repeat(64_000)),
    HTTP1_PIPELINED_REQUESTS(200, () -> "GET /openapi.yaml HTTP/1.1\r\nHost: a\r\n\r\n".repeat(5_000)),
    HTTP1_SMALL_CHUNKS_WITH_UNVERIFIED_TOKENS(
            2_500,
            () -> formatHead("POST /v1/batch", "unknown") + "Transfer-Encoding: chunked\r\n\r\n"
                    + "1\r\na\r\n".repeat(10_000)),
    HTTP1_UNREAD_PAGES(4, () -> formatBatch("{\"op\":\"list_entries\",\"id\":2,\"limit\":1000}\n".repeat(20_000))),
    HTTP1_UNREAD_LINE_ERRORS(4, () -> formatBatch("{}\n".repeat(1_000_000)));

    final int connectionCount;

    @SuppressWarnings("ImmutableEnumChecker") // The suppliers have no state.
    private final Supplier<String> content;

    Flood(int connectionCount, Supplier<String> content) {
        this.connectionCount = connectionCount;
        this.content = content;
    }

    ByteBuffer createContent() {
        byte[] bytes = content.get().getBytes(StandardCharsets.ISO_8859_1);
        return ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();
    }

    private static String formatHead(String route, String token) {
        return route + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token + "\r\n";
    }

    private static String formatBatch(String lines) {
        return formatHead("POST /v1/batch", FakeBackend.PAYEE_TOKEN) + "Transfer-Encoding: chunked\r\n\r\n"
                + Integer.toHexString(lines.length()) + "\r\n" + lines + "\r\n";
    }

    /** Sets the initial window size to 0, so that no response body can be sent. */
    static String formatStreams(int streamCount, IntFunction<String> formatStream) {
        return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + formatFrame(SETTINGS, 0, 0, "\0\4\0\0\0\0")
                + IntStream.range(0, streamCount)
                        .mapToObj(index -> formatStream.apply(2 * index + 1))
                        .collect(Collectors.joining());
    }

    private static String formatUpload(int streamId, String method, String path, String token) {
        return formatHeaders(streamId, END_HEADERS, method, path, token)
                + formatFrame(DATA, 0, streamId, " ".repeat(16_000)).repeat(4);
    }

    static String formatGet(int streamId, String path, String token) {
        return formatHeaders(streamId, END_HEADERS | END_STREAM, "GET", path, token);
    }

    private static String formatHeaders(int streamId, int flags, String method, String path, String token) {
        return formatFrame(
                HEADERS,
                flags,
                streamId,
                formatField(":method", method)
                        + formatField(":scheme", "http")
                        + formatField(":path", path)
                        + (token.isEmpty() ? "" : formatField("authorization", "Bearer " + token)));
    }

    /** Returns a literal field without indexing (RFC 7541, section 6.2.2) whose value is shorter than 16,511 bytes. */
    private static String formatField(String name, String value) {
        int excess = value.length() - 127;
        String valueLength = excess < 0
                ? Character.toString(value.length())
                : "\177" + (char) ((excess & 127) | 128) + (char) (excess >> 7);
        return "\0" + (char) name.length() + name + valueLength + value;
    }

    static String formatFrame(byte type, int flags, int streamId, String payload) {
        ByteBuffer header = ByteBuffer.allocate(9)
                .putInt((payload.length() << 8) | type)
                .put((byte) flags)
                .putInt(streamId);
        return new String(header.array(), StandardCharsets.ISO_8859_1) + payload;
    }
}
