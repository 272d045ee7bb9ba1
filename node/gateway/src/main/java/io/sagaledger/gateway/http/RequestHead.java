package io.sagaledger.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The request line and the headers that the API reads. Header values have one character per byte. */
public record RequestHead(
        String method, String uri, @Nullable CharSequence authorization, List<? extends CharSequence> idempotencyKeys) {
    private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");

    static RequestHead of(HttpRequest request) {
        return new RequestHead(
                request.method().name(),
                request.uri(),
                request.headers().get(HttpHeaderNames.AUTHORIZATION),
                request.headers().getAll(IDEMPOTENCY_KEY));
    }

    static RequestHead of(Http2Headers headers) {
        return new RequestHead(
                Objects.toString(headers.method(), ""),
                Objects.toString(headers.path(), ""),
                headers.get(HttpHeaderNames.AUTHORIZATION),
                headers.getAll(IDEMPOTENCY_KEY));
    }
}
