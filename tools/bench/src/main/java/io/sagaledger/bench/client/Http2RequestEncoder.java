package io.sagaledger.bench.client;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Encodes a request as the headers and body of its own HTTP/2 stream. */
final class Http2RequestEncoder implements RequestEncoder {
    private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");

    private final AsciiString scheme;
    private final AsciiString authority;
    private final AsciiString authorization;
    private final JsonBuffer body;
    private final StringBuilder path = new StringBuilder();
    private char parameterSeparator;
    private @Nullable String idempotencyKey;

    Http2RequestEncoder(URI nodeUrl, String token, JsonBuffer body) {
        scheme = AsciiString.of(nodeUrl.getScheme());
        authority = AsciiString.of(nodeUrl.getAuthority());
        authorization = AsciiString.of("Bearer " + token);
        this.body = body;
    }

    /** Returns the headers, and leaves the body, if the request has one, in the constructor's {@code body}. */
    Http2Headers encodeRequest(ApiRequest request) {
        path.setLength(0);
        parameterSeparator = '?';
        idempotencyKey = null;
        request.writeTo(this);
        boolean hasBody = body.getLength() > 0;
        Http2Headers headers = new DefaultHttp2Headers(false)
                .method((hasBody ? HttpMethod.POST : HttpMethod.GET).asciiName())
                .scheme(scheme)
                .authority(authority)
                .path(path.toString())
                .add(HttpHeaderNames.AUTHORIZATION, authorization);
        if (hasBody) {
            body.endObject();
            headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        }
        if (idempotencyKey != null) {
            headers.add(IDEMPOTENCY_KEY, new AsciiString(idempotencyKey.getBytes(StandardCharsets.UTF_8), false));
        }
        return headers;
    }

    @Override
    public void startGet(String batchOperation, String collectionPath) {
        path.append(collectionPath);
    }

    @Override
    public JsonBuffer startPost(String batchOperation, String collectionPath) {
        path.append(collectionPath);
        return body.startObject();
    }

    @Override
    public void setResource(long accountId, String pathSuffix) {
        path.append('/').append(accountId).append(pathSuffix);
    }

    @Override
    public void setResource(String transferId, String pathSuffix) {
        path.append('/')
                .append(URLEncoder.encode(transferId, StandardCharsets.UTF_8))
                .append(pathSuffix);
    }

    @Override
    public void setIdempotencyKey(String key) {
        idempotencyKey = key;
    }

    @Override
    public void addParameter(String name, long value) {
        appendParameterName(name).append(value);
    }

    @Override
    public void addParameter(String name, String value) {
        appendParameterName(name).append(URLEncoder.encode(value, StandardCharsets.UTF_8));
    }

    private StringBuilder appendParameterName(String name) {
        path.append(parameterSeparator).append(name).append('=');
        parameterSeparator = '&';
        return path;
    }
}
