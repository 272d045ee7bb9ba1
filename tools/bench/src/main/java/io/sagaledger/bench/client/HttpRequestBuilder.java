package io.sagaledger.bench.client;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Turns an operation, or a batch of them, into the path, the key and the body of one HTTP request. */
final class HttpRequestBuilder implements RequestEncoder {
    static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
    static final AsciiString NDJSON = AsciiString.cached("application/x-ndjson");
    private static final AsciiString XML = AsciiString.cached("application/xml");

    private final JsonBuffer body = new JsonBuffer();
    private final BatchLineEncoder lineEncoder = new BatchLineEncoder(body);
    private final StringBuilder path = new StringBuilder();
    private final IsoMessages isoMessages = new IsoMessages();
    private char parameterSeparator;
    private @Nullable String idempotencyKey;
    private AsciiString contentType = HttpHeaderValues.APPLICATION_JSON;

    /** The previous body must have been drained. */
    void buildRequest(ExchangeConnection.BufferedRequest request) {
        path.setLength(0);
        parameterSeparator = '?';
        idempotencyKey = null;
        ApiRequest first = request.operations().getFirst().getRequest();
        if (first instanceof ApiRequest.IsoTransaction) {
            request.exchange().isIsoMessage = true;
            contentType = XML;
            path.append(first instanceof ApiRequest.IsoPayment ? "/v1/iso20022?wait=terminal" : "/v1/iso20022");
            body.appendBytes(isoMessages.writeMessage(request.operations()).getBytes(StandardCharsets.UTF_8));
        } else if (request.exchange().isBatch()) {
            contentType = NDJSON;
            path.append("/v1/batch");
            for (Operation operation : request.operations()) {
                lineEncoder.encodeRequest(operation.getRequest());
                body.endLine();
            }
        } else {
            contentType = HttpHeaderValues.APPLICATION_JSON;
            first.writeTo(this);
            if (hasBody()) {
                body.endObject();
            }
        }
    }

    boolean hasBody() {
        return body.getLength() > 0;
    }

    HttpMethod getMethod() {
        return hasBody() ? HttpMethod.POST : HttpMethod.GET;
    }

    CharSequence getPath() {
        return path;
    }

    AsciiString getContentType() {
        return contentType;
    }

    @Nullable
    AsciiString getIdempotencyKey() {
        return idempotencyKey == null ? null : new AsciiString(idempotencyKey.getBytes(StandardCharsets.UTF_8), false);
    }

    JsonBuffer getBody() {
        return body;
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
