package io.sagaledger.server.approval;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One keep-alive HTTP/1.1 connection, which carries one post at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no result to handle.
final class EndpointConnection extends SimpleChannelInboundHandler<HttpObject> {
    private final ReadPacer pacer;
    private @Nullable ApprovalPost currentPost;
    /** Null until the head of the final response has arrived. */
    private @Nullable VerdictParser parser;

    private boolean keepAlive;
    private long responseBytes;
    private long reservedBytes;

    EndpointConnection(ReadPacer pacer) {
        this.pacer = pacer;
    }

    void expectResponse(ApprovalPost post) {
        currentPost = post;
        responseBytes = 0;
        reservedBytes = 0;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        pacer.chargeMessage();
        ApprovalPost post = currentPost;
        if (post == null || post.result().isDone()) {
            context.close();
            return;
        }
        try {
            if (message.decoderResult().isFailure()) {
                post.recordFailure("the response is not valid HTTP");
            } else if (message instanceof HttpResponse head) {
                readHead(post, head);
            } else if (parser != null) {
                readContent(context, post, parser, (HttpContent) message);
            }
        } catch (IOException _) {
            post.recordFailure("the response body is not one JSON object per line");
        }
    }

    private void readHead(ApprovalPost post, HttpResponse head) throws IOException {
        HttpStatusClass statusClass = head.status().codeClass();
        if (statusClass == HttpStatusClass.SUCCESS) {
            parser = new VerdictParser();
            keepAlive = HttpUtil.isKeepAlive(head);
        } else if (head.status().equals(HttpResponseStatus.TOO_MANY_REQUESTS)
                || head.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            post.recordUnavailable("the response has status=" + head.status().code());
        } else if (statusClass != HttpStatusClass.INFORMATIONAL) {
            post.recordFailure("the response has status=" + head.status().code());
        }
    }

    private void readContent(
            ChannelHandlerContext context, ApprovalPost post, VerdictParser bodyParser, HttpContent content)
            throws IOException {
        responseBytes += content.content().readableBytes();
        if (responseBytes > Endpoint.MAX_RESPONSE_BYTES) {
            throw new TooLongHttpContentException();
        }
        bodyParser.parseContent(ByteBufUtil.getBytes(content.content()));
        if (content instanceof LastHttpContent) {
            currentPost = null;
            parser = null;
            if (!keepAlive) {
                context.close();
            }
            post.result().complete(bodyParser.finishParsing());
        } else if (post.reserveOrFail(bodyParser.estimateRetainedBytes() - reservedBytes)) {
            reservedBytes = bodyParser.estimateRetainedBytes();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && currentPost == null) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failCurrentPost("the connection closed before the response");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failCurrentPost(cause.getClass().getSimpleName());
        context.close();
    }

    private void failCurrentPost(String reason) {
        if (currentPost != null) {
            currentPost.recordFailure(reason);
        }
    }
}
