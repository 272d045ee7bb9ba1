package io.sagaledger.server.approval;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One keep-alive HTTP/1.1 connection, which carries one post at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no result to handle.
final class EndpointConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable ApprovalPost currentPost;

    void expectResponse(ApprovalPost post) {
        currentPost = post;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        HttpStatusClass statusClass = response.status().codeClass();
        if (statusClass == HttpStatusClass.INFORMATIONAL) {
            return;
        }
        ApprovalPost post = currentPost;
        currentPost = null;
        if (post == null || !HttpUtil.isKeepAlive(response)) {
            context.close();
        }
        if (post != null) {
            completePost(post, response);
        }
    }

    private static void completePost(ApprovalPost post, FullHttpResponse response) {
        if (response.decoderResult().isFailure()) {
            post.recordFailure("the response is not valid HTTP");
        } else if (response.status().codeClass() != HttpStatusClass.SUCCESS) {
            post.recordFailure("the response has status=" + response.status().code());
        } else {
            try {
                post.result().complete(ApprovalCodec.decodeVerdicts(ByteBufUtil.getBytes(response.content())));
            } catch (IOException _) {
                post.recordFailure("the response body is not one JSON object per line");
            }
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
