package io.sagaledger.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;

/** Limits the number of HTTP/1.1 header fields, because a decoded field of 4 bytes occupies about 120. */
public final class BoundedHeadersFactory implements HttpHeadersFactory {
    private static final int MAX_FIELD_COUNT = 128;

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders() {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_FIELD_COUNT) {
                    throw new IllegalArgumentException("more than " + MAX_FIELD_COUNT + " header fields");
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}
