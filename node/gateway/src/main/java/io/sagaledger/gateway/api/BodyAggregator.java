package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.json.ApiException;
import java.util.Arrays;
import java.util.function.Consumer;

/** Collects a request body of at most {@code maxBodyBytes}, and reserves each buffer before it allocates it. */
final class BodyAggregator implements ExchangeListener {
    private static final byte[] EMPTY_BODY = {};

    private final LoopContext context;
    private final Exchange exchange;
    private final Credential credential;
    private final int maxBodyBytes;
    private final Consumer<byte[]> onBody;
    private byte[] body = EMPTY_BODY;
    private int bodyLength;

    private BodyAggregator(LoopContext context, ApiRequest request, int maxBodyBytes, Consumer<byte[]> onBody) {
        this.maxBodyBytes = maxBodyBytes;
        this.context = context;
        this.exchange = request.exchange();
        this.credential = request.credential();
        this.onBody = onBody;
    }

    /** Passes the complete body to {@code onBody}; an exception from it becomes the response. */
    static void readBody(LoopContext context, ApiRequest request, Consumer<byte[]> onBody) {
        readBody(context, request, context.gateway().config().limits().maxBodyBytes(), onBody);
    }

    static void readBody(LoopContext context, ApiRequest request, int maxBodyBytes, Consumer<byte[]> onBody) {
        Exchange exchange = request.exchange();
        if (exchange.getHead().contentLength() > maxBodyBytes) {
            throw createSizeViolation(maxBodyBytes);
        }
        exchange.setListener(new BodyAggregator(context, request, maxBodyBytes, onBody));
    }

    private static ApiException createSizeViolation(int maxBodyBytes) {
        return ApiException.of(413, "body_too_large", "the request body exceeds " + maxBodyBytes + " bytes");
    }

    @Override
    public void onContent(ByteBuf content) {
        int contentLength = content.readableBytes();
        if (contentLength > maxBodyBytes - bodyLength) {
            context.responder().sendResult(exchange, createSizeViolation(maxBodyBytes));
            return;
        }
        if (bodyLength + contentLength > body.length) {
            int capacity = Math.clamp(2L * body.length, bodyLength + contentLength, maxBodyBytes);
            if (!exchange.getMemory().tryRetainBytes(capacity - body.length)) {
                context.responder().sendResult(exchange, MemoryWaiter.createRefusal());
                return;
            }
            body = Arrays.copyOf(body, capacity);
        }
        content.readBytes(body, bodyLength, contentLength);
        bodyLength += contentLength;
    }

    @Override
    public void onRequestEnd() {
        exchange.suspendIdleTimeout();
        byte[] completeBody = bodyLength == body.length ? body : Arrays.copyOf(body, bodyLength);
        body = EMPTY_BODY;
        try {
            // The client decides how long after its authentication the body ends.
            if (credential.isRevoked(context.gateway().settings())) {
                throw ApiException.of(Credential.INVALID_TOKEN);
            }
            onBody.accept(completeBody);
        } catch (RuntimeException exception) {
            context.responder().sendFailure(exchange, exception);
        }
    }
}
