package io.sagaledger.approval;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates and parses a posted NDJSON batch, and answers each request in it. */
@Sharable
final class ApprovalHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApprovalHandler.class);
    /** Payers choose metadata keys, and the symbol table for canonical names fails on keys that collide. */
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .rootValueSeparator("")
            .build();

    private static final String TEXT_TYPE = "text/plain; charset=utf-8";

    private final SignatureVerifier verifier;
    private final ApprovalService service;
    private final DeadlineParser deadlineParser = new DeadlineParser();

    ApprovalHandler(SignatureVerifier verifier, ApprovalService service) {
        this.verifier = verifier;
        this.service = service;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) throws IOException {
        var _ = context.writeAndFlush(createResponse(request));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOGGER.warn("Closing the connection from {}", context.channel().remoteAddress(), cause);
        }
        var _ = context.close();
    }

    private FullHttpResponse createResponse(FullHttpRequest request) throws IOException {
        long nowMillis = System.currentTimeMillis();
        byte[] body = ByteBufUtil.getBytes(request.content());
        String signature = request.headers().get(SignatureVerifier.HEADER_NAME, "");
        if (!verifier.isValid(signature, body, TimeUnit.MILLISECONDS.toSeconds(nowMillis))) {
            String message = SignatureVerifier.HEADER_NAME + " is missing, wrong or expired";
            return wrapBody(HttpResponseStatus.UNAUTHORIZED, TEXT_TYPE, message.getBytes(UTF_8));
        }
        try {
            return wrapBody(HttpResponseStatus.OK, "application/x-ndjson", handleBatch(parseBatch(body), nowMillis));
        } catch (JsonProcessingException exception) {
            return wrapBody(
                    HttpResponseStatus.BAD_REQUEST,
                    TEXT_TYPE,
                    exception.getOriginalMessage().getBytes(UTF_8));
        }
    }

    private List<ApprovalRequest> parseBatch(byte[] body) throws IOException {
        var batch = new ArrayList<ApprovalRequest>();
        try (JsonParser parser = JSON.createParser(body)) {
            while (parser.nextToken() != null) {
                batch.add(ApprovalRequest.readFrom(parser, deadlineParser));
            }
        }
        return batch;
    }

    private byte[] handleBatch(List<ApprovalRequest> batch, long nowMillis) throws IOException {
        var output = new ByteArrayOutputStream();
        try (JsonGenerator generator = JSON.createGenerator(output)) {
            for (ApprovalRequest request : batch) {
                if (request.type().isNotice()) {
                    service.recordOutcome(request);
                    continue;
                }
                Decision answer = service.reviewTransfer(request, nowMillis);
                generator.writeStartObject();
                generator.writeStringField("transfer_id", request.transferId());
                generator.writeStringField("verdict", answer.verdict().getJsonValue());
                if (answer.reasonCode() != null) {
                    generator.writeStringField("reason_code", answer.reasonCode());
                }
                generator.writeEndObject();
                generator.writeRaw('\n');
            }
        }
        return output.toByteArray();
    }

    private static FullHttpResponse wrapBody(HttpResponseStatus status, String contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        HttpUtil.setContentLength(response, body.length);
        return response;
    }
}
