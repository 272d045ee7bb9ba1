package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One message on a connection. Its header holds four big-endian integers: the payload's length, the worker, the payload's
 * CRC32C, and the CRC32C of those three. The last lets a receiver reject a damaged length before allocating memory for it.
 */
record Frame(int worker, byte[] payload) {
    static final int HEADER_BYTES = 4 * Integer.BYTES;
    static final int MAX_PAYLOAD_BYTES = 64 << 20;
    static final int MAX_CONTROL_PAYLOAD_BYTES = 4 << 10;
    private static final int CONTROL_WORKER = -1;

    /** Sent by an idle dialer, and by the acceptor to confirm the handshake and later frames. */
    static final Frame KEEPALIVE = createControl(new byte[0]);

    static Frame createControl(byte[] payload) {
        return new Frame(CONTROL_WORKER, payload);
    }

    static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    boolean isControl() {
        return worker < 0;
    }

    int getEncodedSize() {
        return HEADER_BYTES + payload.length;
    }

    ByteBuf encode(ByteBufAllocator allocator) {
        byte[] header = new byte[HEADER_BYTES];
        ByteBuffer fields = ByteBuffer.wrap(header)
                .putInt(payload.length)
                .putInt(worker)
                .putInt(computeChecksum(payload, payload.length));
        fields.putInt(computeChecksum(header, fields.position()));
        return allocator.ioBuffer(getEncodedSize()).writeBytes(header).writeBytes(payload);
    }
}
