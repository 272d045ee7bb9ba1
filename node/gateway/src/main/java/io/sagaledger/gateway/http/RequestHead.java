package io.sagaledger.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.nio.charset.Charset;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The request line and the headers that the API reads. Header values have one character per byte.
 *
 * @param uri the path and the query
 * @param idempotencyKeys the first two values of the header
 * @param ifMatch empty if the header occurs more than once
 * @param contentLength the length of the body, or {@link #UNKNOWN_LENGTH}
 * @param forwarded whether a proxy has added one of the usual headers
 * @param incremental whether the client asks for a response while it sends its request
 * @param keepAliveLines whether the client asks for blank lines in a streamed response
 * @param violation why the request cannot be served, if a header shows that
 */
public record RequestHead(
        String method,
        String uri,
        @Nullable CharSequence authorization,
        List<? extends CharSequence> idempotencyKeys,
        @Nullable CharSequence ifMatch,
        @Nullable CharSequence contentType,
        long contentLength,
        boolean expectsContinue,
        boolean forwarded,
        boolean incremental,
        boolean keepAliveLines,
        @Nullable HttpViolation violation) {
    public static final long UNKNOWN_LENGTH = -1;

    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i)https?://[^/?#]*");
    private static final Pattern CHARSET_PARAMETER = Pattern.compile("(?i);\\s*+charset=\"?([\\w.:+-]+)");
    /** The URI is also kept as path segments and query values. */
    private static final int URI_COPY_COUNT = 3;

    static RequestHead of(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            HttpViolation violation = HttpViolation.ofMalformedRequest(
                    String.valueOf(request.decoderResult().cause().getMessage()));
            return new RequestHead(
                    request.method().name(), "", null, List.of(), null, null, 0, false, false, false, false, violation);
        }
        HeaderReader reader = readHeaders(request.headers().iteratorCharSequence());
        String target = request.uri();
        return reader.createHead(
                request.method().name(),
                target.startsWith("/")
                        ? target
                        : SCHEME_AND_AUTHORITY.matcher(target).replaceFirst(""),
                HttpUtil.isTransferEncodingChunked(request) ? UNKNOWN_LENGTH : HttpUtil.getContentLength(request, 0L),
                !request.protocolVersion().equals(HttpVersion.HTTP_1_0));
    }

    static RequestHead of(Http2Headers headers, boolean endStream) {
        return readHeaders(headers.iterator())
                .createHead(
                        Objects.toString(headers.method(), ""),
                        Objects.toString(headers.path(), ""),
                        endStream ? 0 : headers.getLong(HttpHeaderNames.CONTENT_LENGTH, UNKNOWN_LENGTH),
                        true);
    }

    /** Returns the {@code charset} parameter of the {@code Content-Type}, or null if it is absent or unknown. */
    public @Nullable Charset findCharset() {
        Matcher matcher = CHARSET_PARAMETER.matcher(Objects.requireNonNullElse(contentType, ""));
        return matcher.find() ? Charset.forName(matcher.group(1), null) : null;
    }

    long estimateBytes() {
        long byteCount = method.length()
                + (long) URI_COPY_COUNT * uri.length()
                + (authorization == null ? 0 : authorization.length())
                + (ifMatch == null ? 0 : ifMatch.length())
                + (contentType == null ? 0 : contentType.length());
        for (CharSequence key : idempotencyKeys) {
            byteCount += key.length();
        }
        return byteCount;
    }

    private static HeaderReader readHeaders(Iterator<Map.Entry<CharSequence, CharSequence>> fields) {
        HeaderReader reader = new HeaderReader();
        fields.forEachRemaining(field -> reader.readField(AsciiString.of(field.getKey()), field.getValue()));
        return reader;
    }
}
