package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sagaledger.codec.ByteReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * One message on a TCP connection. Its header holds four big-endian integers: the payload's length, the type, the payload's
 * CRC32C, and the CRC32C of those three. All protocol versions share this header, so that a node of another version can read
 * why it is refused.
 */
record StreamRecord(int type, ByteReader payload) {
    /** From the dialer, its {@link Handshake}. From the acceptor, the text of its refusal. */
    static final int HANDSHAKE = -1;

    /** A packet of the session. */
    static final int PACKET = 0;

    /** Accepts the handshake. The payload is an {@code AcceptanceMessage}. */
    static final int ACCEPTANCE = 1;

    static final int HEADER_BYTES = 4 * Integer.BYTES;
    static final int MAX_HANDSHAKE_BYTES = 4 << 10;

    static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    static ByteBuf encode(int type, byte[] payload, ByteBufAllocator allocator) {
        return encode(type, payload, payload.length, allocator);
    }

    static ByteBuf encode(int type, byte[] payload, int length, ByteBufAllocator allocator) {
        byte[] header = new byte[HEADER_BYTES];
        ByteBuffer fields =
                ByteBuffer.wrap(header).putInt(length).putInt(type).putInt(computeChecksum(payload, length));
        fields.putInt(computeChecksum(header, fields.position()));
        return allocator.ioBuffer(HEADER_BYTES + length).writeBytes(header).writeBytes(payload, 0, length);
    }

    byte[] copyPayload() {
        return Arrays.copyOfRange(
                payload.getArray(), payload.getPosition(), payload.getPosition() + payload.getRemaining());
    }
}
