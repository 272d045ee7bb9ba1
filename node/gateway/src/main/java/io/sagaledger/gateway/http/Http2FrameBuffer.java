package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of many responses into one buffer with one promise. Netty's frame writer takes four buffers and six promises per
 * response, which cost more than all other work on it (journal/api-threads.md). Frames that Netty writes keep their order with these.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callers observe each buffer's promise.
final class Http2FrameBuffer extends ChannelOutboundHandlerAdapter {
    /** The largest payload that every client accepts. */
    static final int MAX_PAYLOAD_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final int MIN_CAPACITY_BYTES = 512;

    /** The channel's writability, which stops the flow controller, counts only what has been passed on. */
    private static final int MAX_BUFFERED_BYTES = 15 << 10;

    private static final Http2Flags END_HEADERS = new Http2Flags().endOfHeaders(true);
    private static final Http2Flags END_STREAM = new Http2Flags().endOfStream(true);
    private static final Http2Flags NO_FLAGS = new Http2Flags();

    private record Block(ByteBuf frames, ChannelPromise promise) {}

    private final Http2HeadersEncoder headersEncoder;
    private @Nullable ChannelHandlerContext context;
    private @Nullable Block openBlock;

    /** Follows the size of the previous block, so that unread output occupies at most a few times its size. */
    private int nextCapacityBytes = MIN_CAPACITY_BYTES;

    /** {@code headersEncoder} is the one that Netty uses, because a connection has one compression state. */
    Http2FrameBuffer(Http2HeadersEncoder headersEncoder) {
        this.headersEncoder = headersEncoder;
    }

    /** The encoded headers must fit one frame. */
    void writeHeaders(int streamId, Http2Headers headers) throws Http2Exception {
        Block block = getOrOpenBlock();
        ByteBuf frames = block.frames();
        int start = frames.writerIndex();
        Http2CodecUtil.writeFrameHeader(frames, 0, Http2FrameTypes.HEADERS, END_HEADERS, streamId);
        try {
            headersEncoder.encodeHeaders(streamId, headers, frames);
        } catch (Http2Exception exception) {
            frames.writerIndex(start);
            throw exception;
        }
        frames.setMedium(start, frames.writerIndex() - start - Http2CodecUtil.FRAME_HEADER_LENGTH);
        finishFrame(block);
    }

    /** Consumes {@code byteCount} bytes of {@code content}, at most {@link #MAX_PAYLOAD_BYTES}. Returns the future of the write. */
    ChannelFuture writeData(int streamId, ByteBuf content, int byteCount, boolean endStream) {
        Block block = getOrOpenBlock();
        Http2CodecUtil.writeFrameHeader(
                block.frames(), byteCount, Http2FrameTypes.DATA, endStream ? END_STREAM : NO_FLAGS, streamId);
        block.frames().writeBytes(content, byteCount);
        return finishFrame(block);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        this.context = context;
    }

    /** The write fails on a closed channel, which releases the block. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        writeBlock();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        writeBlock();
        context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        writeBlock();
        context.flush();
    }

    private Block getOrOpenBlock() {
        if (openBlock == null) {
            ChannelHandlerContext ownContext = Objects.requireNonNull(context);
            openBlock = new Block(ownContext.alloc().ioBuffer(nextCapacityBytes), ownContext.newPromise());
        }
        return openBlock;
    }

    private ChannelFuture finishFrame(Block block) {
        if (block.frames().readableBytes() >= MAX_BUFFERED_BYTES) {
            writeBlock();
        }
        return block.promise();
    }

    private void writeBlock() {
        Block block = openBlock;
        if (block != null) {
            openBlock = null;
            nextCapacityBytes = Math.clamp(2L * block.frames().readableBytes(), MIN_CAPACITY_BYTES, MAX_PAYLOAD_BYTES);
            Objects.requireNonNull(context).write(block.frames(), block.promise());
        }
    }
}
