package io.sagaledger.bench.client;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Objects;

/**
 * The client side of HTTP/2 for small requests, on Netty's frame reader and HPACK encoder. It keeps no state for a single request until its response starts, and
 * writes all requests of a flush to one buffer. Netty's connection handler made the generator slower than the nodes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http2ClientCodec extends ByteToMessageDecoder {
    private static final int RECEIVE_WINDOW_BYTES = 64 << 20;

    /** Bounds a request's headers and its body. A server's initial window for a stream must be at least this. */
    private static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final AsciiString PATH = Http2Headers.PseudoHeaderName.PATH.value();
    private static final Http2Flags END_HEADERS = new Http2Flags().endOfHeaders(true);
    private static final Http2Flags END_HEADERS_AND_STREAM =
            new Http2Flags().endOfHeaders(true).endOfStream(true);
    private static final Http2Flags END_STREAM = new Http2Flags().endOfStream(true);

    interface ResponseListener {
        /** The status of {@code exchange} is set before the first call. */
        void onContent(HttpExchange exchange, ByteBuf content, boolean endOfStream);

        void onReset(HttpExchange exchange);

        void onGoAway();
    }

    private final ResponseListener listener;
    private final DefaultHttp2HeadersEncoder headersEncoder =
            new DefaultHttp2HeadersEncoder(Http2ClientCodec::isUnique);
    private final DefaultHttp2FrameWriter controlWriter = new DefaultHttp2FrameWriter(headersEncoder);
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
    private final FrameListener frameListener = new FrameListener();
    private final IntObjectHashMap<HttpExchange> exchangesByStream = new IntObjectHashMap<>();
    private final ByteBuf requestFrames = Unpooled.buffer();

    /** 0 until the server's settings arrive. */
    private long maxStreamCount;

    private long openStreamCount;
    private long sendWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int unacknowledgedBytes;

    Http2ClientCodec(ResponseListener listener) {
        this.listener = listener;
    }

    /** A key or an id is sent once, so adding it to the compression table would only evict the other headers. */
    private static boolean isUnique(CharSequence name, CharSequence value) {
        return HttpRequestBuilder.IDEMPOTENCY_KEY.contentEquals(name) || PATH.contentEquals(name);
    }

    /** Returns whether the server's limits allow another request. */
    boolean canOpenStream() {
        return openStreamCount < maxStreamCount && sendWindowBytes >= MAX_FRAME_BYTES;
    }

    /** Drains {@code body}, which may be empty. Call {@link #drainRequests} before the channel reads again. */
    void encodeRequest(HttpExchange exchange, Http2Headers headers, JsonBuffer body) throws Http2Exception {
        // A client's stream ids are odd and ascending.
        int streamId = Math.toIntExact(2 * exchange.firstIndex + 1);
        int bodyLength = body.getLength();
        int start = requestFrames.writerIndex();
        Http2CodecUtil.writeFrameHeader(
                requestFrames,
                0,
                Http2FrameTypes.HEADERS,
                bodyLength == 0 ? END_HEADERS_AND_STREAM : END_HEADERS,
                streamId);
        headersEncoder.encodeHeaders(streamId, headers, requestFrames);
        requestFrames.setMedium(start, requestFrames.writerIndex() - start - Http2CodecUtil.FRAME_HEADER_LENGTH);
        if (bodyLength > 0) {
            Http2CodecUtil.writeFrameHeader(requestFrames, bodyLength, Http2FrameTypes.DATA, END_STREAM, streamId);
            body.drainTo(requestFrames);
        }
        if (exchange.isBatch()) {
            exchangesByStream.put(streamId, exchange);
        }
        openStreamCount++;
        sendWindowBytes -= bodyLength;
    }

    /** Moves the encoded requests to a new buffer. */
    ByteBuf drainRequests(ByteBufAllocator allocator) {
        ByteBuf frames = allocator.ioBuffer(requestFrames.readableBytes()).writeBytes(requestFrames);
        requestFrames.clear();
        return frames;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.write(Http2CodecUtil.connectionPrefaceBuf());
        controlWriter.writeSettings(
                context,
                new Http2Settings().pushEnabled(false).initialWindowSize(RECEIVE_WINDOW_BYTES),
                context.newPromise());
        controlWriter.writeWindowUpdate(context, 0, RECEIVE_WINDOW_BYTES, context.newPromise());
        context.flush();
        context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Http2Exception {
        reader.readFrame(context, input, frameListener);
    }

    private HttpExchange findExchange(int streamId, boolean endOfStream) {
        HttpExchange exchange = endOfStream ? exchangesByStream.remove(streamId) : exchangesByStream.get(streamId);
        openStreamCount -= endOfStream ? 1 : 0;
        if (exchange == null) {
            exchange = new HttpExchange(streamId / 2, 0);
            if (!endOfStream) {
                exchangesByStream.put(streamId, exchange);
            }
        }
        return exchange;
    }

    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            maxStreamCount = Objects.requireNonNullElse(
                    settings.maxConcurrentStreams(), maxStreamCount == 0 ? Long.MAX_VALUE : maxStreamCount);
            if (settings.headerTableSize() != null) {
                headersEncoder.maxHeaderTableSize(settings.headerTableSize());
            }
            controlWriter.writeSettingsAck(context, context.newPromise());
            context.flush();
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            controlWriter.writePing(context, true, data, context.newPromise());
            context.flush();
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int incrementBytes) {
            sendWindowBytes += streamId == 0 ? incrementBytes : 0;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endOfStream) {
            HttpExchange exchange = findExchange(streamId, endOfStream);
            exchange.status = HttpResponseStatus.parseLine(headers.status()).code();
            if (endOfStream) {
                listener.onContent(exchange, Unpooled.EMPTY_BUFFER, true);
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            int byteCount = data.readableBytes();
            unacknowledgedBytes += byteCount + padding;
            if (unacknowledgedBytes > RECEIVE_WINDOW_BYTES / 2) {
                controlWriter.writeWindowUpdate(context, 0, unacknowledgedBytes, context.newPromise());
                context.flush();
                unacknowledgedBytes = 0;
            }
            listener.onContent(findExchange(streamId, endOfStream), data, endOfStream);
            return byteCount + padding;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            // NO_ERROR follows a complete response, which has already ended the stream.
            if (errorCode != Http2Error.NO_ERROR.code()) {
                listener.onReset(findExchange(streamId, true));
            }
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
            listener.onGoAway();
        }
    }
}
