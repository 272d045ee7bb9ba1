package io.sagaledger.gateway;

import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Reads raw frames, because the gateway encodes its HEADERS and DATA frames itself. */
class Http2FlowControlTest extends GatewayTestBase {
    private static final String PATH = "/openapi.yaml";

    @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
    private record Frame(byte type, Http2Flags flags, int streamId, byte[] payload) {}

    @Test
    void sendsHeadersAtOnceAndContentOnlyWithinTheWindow() throws Exception {
        byte[] expected =
                sendUnchecked(buildRequest(null, "GET " + PATH, "")).body().getBytes(StandardCharsets.UTF_8);
        var received = new ByteArrayOutputStream();

        try (Socket socket = sendRaw("")) {
            sendFrames(socket, Flood.formatStreams(2, id -> Flood.formatGet(id, PATH, "")));
            assertThat(readResponseFrame(socket))
                    .extracting(Frame::type, Frame::streamId)
                    .containsExactly(HEADERS, 1);
            assertThat(readResponseFrame(socket))
                    .extracting(Frame::type, Frame::streamId)
                    .containsExactly(HEADERS, 3);
            sendFrames(socket, Flood.formatFrame(RST_STREAM, 0, 3, "\0\0\0\10") + formatWindowUpdate(0, 1 << 20));

            for (int windowBytes = 3; received.size() < expected.length; windowBytes *= 7) {
                int limitBytes = Math.min(expected.length, received.size() + windowBytes);
                sendFrames(socket, formatWindowUpdate(1, windowBytes));
                while (received.size() < limitBytes) {
                    Frame frame = readResponseFrame(socket);
                    received.write(frame.payload());
                    assertThat(frame).extracting(Frame::type, Frame::streamId).containsExactly(DATA, 1);
                    assertThat(frame.payload()).hasSizeBetween(1, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
                    assertThat(frame.flags().endOfStream()).isEqualTo(received.size() == expected.length);
                }
                assertThat(received.size()).isEqualTo(limitBytes);
            }
        }

        assertThat(received.toByteArray())
                .hasSizeGreaterThan(2 * Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE)
                .isEqualTo(expected);
    }

    private static String formatWindowUpdate(int streamId, int incrementBytes) {
        byte[] payload =
                ByteBuffer.allocate(Integer.BYTES).putInt(incrementBytes).array();
        return Flood.formatFrame(WINDOW_UPDATE, 0, streamId, new String(payload, StandardCharsets.ISO_8859_1));
    }

    private static void sendFrames(Socket socket, String frames) throws IOException {
        socket.getOutputStream().write(frames.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Skips control frames. */
    private static Frame readResponseFrame(Socket socket) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        while (true) {
            int lengthAndType = input.readInt();
            var frame = new Frame(
                    (byte) lengthAndType,
                    new Http2Flags(input.readByte()),
                    input.readInt(),
                    input.readNBytes(lengthAndType >>> 8));
            if (frame.type() == HEADERS || frame.type() == DATA) {
                return frame;
            }
        }
    }
}
