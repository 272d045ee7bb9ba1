package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.sagaledger.codec.MalformedDataException;
import java.nio.ByteBuffer;

/** Turns a byte stream into verified {@link Frame}s, copying each payload once. It emits nothing after an error. */
final class FrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    private final byte[] header = new byte[Frame.HEADER_BYTES];
    private int maxPayloadBytes = Frame.MAX_CONTROL_PAYLOAD_BYTES;
    /** The array being filled: the header or a payload. */
    private byte[] target = header;

    private boolean readingPayload;
    private int filledBytes;
    private int worker;
    private int payloadChecksum;
    private boolean failed;

    /** Lifts the size limit that applies to a peer before its handshake is accepted. */
    void allowDataFrames() {
        maxPayloadBytes = Frame.MAX_PAYLOAD_BYTES;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (!failed && fillTarget(input)) {
            byte[] completed = target;
            filledBytes = 0;
            readingPayload = !readingPayload;
            if (readingPayload) {
                target = new byte[parseHeader()];
            } else {
                verifyChecksum("payload", payloadChecksum, Frame.computeChecksum(completed, completed.length));
                target = header;
                context.fireChannelRead(new Frame(worker, completed));
            }
        }
    }

    private boolean fillTarget(ByteBuf input) {
        int byteCount = Math.min(input.readableBytes(), target.length - filledBytes);
        input.readBytes(target, filledBytes, byteCount);
        filledBytes += byteCount;
        return filledBytes == target.length;
    }

    /** Returns the payload length. */
    private int parseHeader() {
        ByteBuffer fields = ByteBuffer.wrap(header);
        int length = fields.getInt();
        worker = fields.getInt();
        payloadChecksum = fields.getInt();
        int headerChecksum = Frame.computeChecksum(header, fields.position());
        verifyChecksum("header", fields.getInt(), headerChecksum);
        if (length < 0 || length > maxPayloadBytes) {
            throw recordFailure("frame length=%d is outside 0..%d".formatted(length, maxPayloadBytes));
        }
        return length;
    }

    private void verifyChecksum(String part, int expected, int actual) {
        if (expected != actual) {
            throw recordFailure("frame %s has checksum=%08x, expected %08x".formatted(part, actual, expected));
        }
    }

    private MalformedDataException recordFailure(String message) {
        failed = true;
        return new MalformedDataException(message);
    }
}
