package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's input to its HTTP decoder in small slices, and stops between two slices while the connection is
 * paused or its output is not being read. Decoded requests, chunks and acknowledgements take up to 30 times the memory of
 * their bytes, so a whole socket read must not be decoded at once.
 */
final class InputThrottle extends ChannelDuplexHandler {
    /** Holds fewer than the 128 pipelined requests above which Netty closes a connection. */
    static final int SLICE_BYTES = 2_000;

    /** Above what HTTP/2's flow controller queues, so that only unread headers and control frames stop the input. */
    private static final long MAX_UNTRACKED_OUTPUT_BYTES = 256 << 10;
    /** Objects and spare capacity add about as much to a codec's buffers as the bytes that they hold. */
    private static final int CODEC_OVERHEAD_FACTOR = 2;

    private record Input(ByteBuf buffer, long earliestArrivalNanos) {}

    private final Channel channel;
    private final ArrivalTracker arrivals;
    private final ConnectionMemory memory;
    private final ArrayDeque<Input> buffers = new ArrayDeque<>(1);
    private @Nullable ChannelHandlerContext context;
    private long bufferCapacityBytes;
    private long earliestArrivalNanos;
    private int undecodedBytes;
    private boolean limitsOutput;
    private boolean paused;
    private boolean decoding;

    InputThrottle(Channel channel, ConnectionMemory memory, ArrivalTracker arrivals) {
        this.arrivals = arrivals;
        this.channel = channel;
        this.memory = memory;
    }

    /** For HTTP/2, whose peer can cause output that belongs to no request. */
    void limitOutput() {
        limitsOutput = true;
    }

    void setPaused(boolean paused) {
        boolean resumed = this.paused && !paused;
        this.paused = paused;
        if (resumed) {
            scheduleDecoding();
        }
    }

    /** Returns a time that is not after the arrival of the slice that was decoded last. No further one is decoded while its messages wait. */
    long getEarliestArrivalNanos() {
        return earliestArrivalNanos;
    }

    /** Reports that the decoder has delivered a message, and so holds less than a slice. */
    void recordDecodedMessage() {
        undecodedBytes = 0;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        this.context = context;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releaseBuffers();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf buffer = (ByteBuf) message;
        buffers.add(new Input(buffer, arrivals.getEarliestArrivalNanos()));
        bufferCapacityBytes += buffer.capacity();
        decodeBuffers(context);
    }

    /** Decoders request more input by themselves, even without auto-read. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (buffers.isEmpty()) {
            context.read();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            scheduleDecoding();
        }
        context.fireChannelWritabilityChanged();
    }

    /** The caller may be inside a flush or a listener, which the decoder must not reenter. */
    private void scheduleDecoding() {
        ChannelHandlerContext ownContext = context;
        if (ownContext != null && !decoding && !buffers.isEmpty()) {
            channel.eventLoop().execute(() -> {
                if (!buffers.isEmpty()) {
                    decodeBuffers(ownContext);
                    ownContext.fireChannelReadComplete();
                }
            });
        }
    }

    private void decodeBuffers(ChannelHandlerContext context) {
        if (decoding) {
            return;
        }
        decoding = true;
        try {
            while (!buffers.isEmpty() && mayDecode()) {
                context.fireChannelRead(removeSlice());
            }
        } finally {
            decoding = false;
        }
        if (!channel.isActive()) {
            releaseBuffers();
        } else if (channel.config().isAutoRead() != buffers.isEmpty()) {
            channel.config().setAutoRead(buffers.isEmpty());
        }
    }

    private boolean mayDecode() {
        long outputBytes = limitsOutput ? getPendingOutputBytes() : 0;
        memory.recordBufferUsage(bufferCapacityBytes + CODEC_OVERHEAD_FACTOR * (undecodedBytes + outputBytes));
        return channel.isActive() && !paused && outputBytes <= MAX_UNTRACKED_OUTPUT_BYTES;
    }

    private ByteBuf removeSlice() {
        ByteBuf buffer = buffers.element().buffer();
        earliestArrivalNanos = buffers.element().earliestArrivalNanos();
        // Frames such as WINDOW_UPDATE deliver no message, but no decoder holds more than a request line and its
        // headers.
        undecodedBytes = Math.min(
                undecodedBytes + Math.min(SLICE_BYTES, buffer.readableBytes()),
                2 * ConnectionInitializer.MAX_HEAD_BYTES);
        if (buffer.readableBytes() > SLICE_BYTES) {
            return buffer.readRetainedSlice(SLICE_BYTES);
        }
        bufferCapacityBytes -= buffer.capacity();
        return buffers.remove().buffer();
    }

    private long getPendingOutputBytes() {
        return channel.isWritable()
                ? channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable()
                : channel.isActive()
                        ? channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable()
                        : 0;
    }

    private void releaseBuffers() {
        buffers.forEach(input -> input.buffer().release());
        buffers.clear();
    }
}
