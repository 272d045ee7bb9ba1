package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.transport.session.Carrier;
import java.nio.ByteBuffer;

/**
 * Turns a byte stream into verified {@link StreamRecord}s. A record's payload is valid only until its handler returns. Nothing is
 * emitted after an error.
 */
final class StreamRecordDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    private byte[] buffer = new byte[StreamRecord.MAX_HANDSHAKE_BYTES];
    private int maxPayloadBytes = StreamRecord.MAX_HANDSHAKE_BYTES;
    private boolean readingPayload;
    private int expectedBytes = StreamRecord.HEADER_BYTES;
    private int filledBytes;
    private int type;
    private int payloadChecksum;
    private boolean failed;

    /** Lifts the size limit that applies to a peer before its handshake is accepted. */
    void allowDataPackets() {
        maxPayloadBytes = Carrier.STREAM.getMaxPacketBytes();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (!failed && fillBuffer(input)) {
            int length = expectedBytes;
            filledBytes = 0;
            readingPayload = !readingPayload;
            if (readingPayload) {
                expectedBytes = parseHeader();
                buffer = expectedBytes > buffer.length ? new byte[maxPayloadBytes] : buffer;
            } else {
                verifyChecksum("payload", payloadChecksum, StreamRecord.computeChecksum(buffer, length));
                expectedBytes = StreamRecord.HEADER_BYTES;
                context.fireChannelRead(new StreamRecord(type, new ByteReader(buffer, 0, length)));
            }
        }
    }

    private boolean fillBuffer(ByteBuf input) {
        int byteCount = Math.min(input.readableBytes(), expectedBytes - filledBytes);
        input.readBytes(buffer, filledBytes, byteCount);
        filledBytes += byteCount;
        return filledBytes == expectedBytes;
    }

    /** Returns the payload length. */
    private int parseHeader() {
        ByteBuffer fields = ByteBuffer.wrap(buffer);
        int length = fields.getInt();
        type = fields.getInt();
        payloadChecksum = fields.getInt();
        int headerChecksum = StreamRecord.computeChecksum(buffer, fields.position());
        verifyChecksum("header", fields.getInt(), headerChecksum);
        if (length < 0 || length > maxPayloadBytes) {
            throw recordFailure("record length=%d is outside 0..%d".formatted(length, maxPayloadBytes));
        }
        return length;
    }

    private void verifyChecksum(String part, int expected, int actual) {
        if (expected != actual) {
            throw recordFailure("record %s has checksum=%08x, expected %08x".formatted(part, actual, expected));
        }
    }

    private MalformedDataException recordFailure(String message) {
        failed = true;
        return new MalformedDataException(message);
    }
}
