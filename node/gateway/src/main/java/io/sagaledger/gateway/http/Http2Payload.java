package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2LifecycleManager;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Response content that waits in Netty's flow controller, and then goes to an {@link Http2FrameBuffer}. */
final class Http2Payload implements Http2RemoteFlowController.FlowControlled, ChannelFutureListener {
    private final Http2LifecycleManager lifecycle;
    private final Http2FrameBuffer frames;
    private final Http2Stream stream;
    private final ByteBuf content;
    private final boolean endStream;
    private final ChannelPromise promise;

    /** The flow controller also asks for this after {@code content} is released. */
    private int remainingBytes;

    private @Nullable ChannelFuture lastWrite;

    /** Takes ownership of {@code content}, and completes {@code promise} when the socket has accepted it. */
    Http2Payload(
            Http2LifecycleManager lifecycle,
            Http2FrameBuffer frames,
            Http2Stream stream,
            ByteBuf content,
            boolean endStream,
            ChannelPromise promise) {
        this.lifecycle = lifecycle;
        this.frames = frames;
        this.stream = stream;
        this.content = content;
        this.endStream = endStream;
        this.promise = promise;
        this.remainingBytes = content.readableBytes();
    }

    @Override
    public int size() {
        return remainingBytes;
    }

    /** The flow controller repeats the call while content and {@code allowedBytes} remain. */
    @Override
    public void write(ChannelHandlerContext context, int allowedBytes) {
        int byteCount = Math.min(remainingBytes, Math.min(allowedBytes, Http2FrameBuffer.MAX_PAYLOAD_BYTES));
        remainingBytes -= byteCount;
        lastWrite = frames.writeData(stream.id(), content, byteCount, endStream && remainingBytes == 0);
    }

    @Override
    public void writeComplete() {
        content.release();
        ChannelFuture write = Objects.requireNonNull(lastWrite).addListener(this);
        if (endStream) {
            lifecycle.closeStreamLocal(stream, write);
        }
    }

    /** A failed write closes the connection, so it needs no report to {@code lifecycle}. */
    @Override
    public void operationComplete(ChannelFuture write) {
        if (write.isSuccess()) {
            promise.trySuccess();
        } else {
            promise.tryFailure(write.cause());
        }
    }

    @Override
    public void error(ChannelHandlerContext context, Throwable cause) {
        discardContent(cause);
        lifecycle.onError(context, true, cause);
    }

    void discardContent(Throwable cause) {
        content.release();
        promise.tryFailure(cause);
    }

    @Override
    public boolean merge(ChannelHandlerContext context, Http2RemoteFlowController.FlowControlled next) {
        return false;
    }
}
