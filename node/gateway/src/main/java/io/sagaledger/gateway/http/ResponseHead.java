package io.sagaledger.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The status and headers of a response. Header names are lowercase.
 *
 * @param http2Headers the same for HTTP/2, so that a constant head creates them once
 */
public record ResponseHead(
        int status, CharSequence contentType, Map<String, String> extraHeaders, Http2Headers http2Headers) {
    public ResponseHead(int status, CharSequence contentType, Map<String, String> extraHeaders) {
        this(status, contentType, extraHeaders, createHttp2Headers(status, contentType, extraHeaders));
    }

    private static Http2Headers createHttp2Headers(
            int status, CharSequence contentType, Map<String, String> extraHeaders) {
        List<AsciiString> namesAndValues =
                new ArrayList<>(List.of(HttpHeaderNames.CONTENT_TYPE, AsciiString.of(contentType)));
        extraHeaders.forEach(
                (name, value) -> namesAndValues.addAll(List.of(AsciiString.of(name), AsciiString.of(value))));
        return ReadOnlyHttp2Headers.serverHeaders(
                false, HttpResponseStatus.valueOf(status).codeAsText(), namesAndValues.toArray(AsciiString[]::new));
    }
}
