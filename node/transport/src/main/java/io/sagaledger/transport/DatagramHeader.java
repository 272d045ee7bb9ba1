package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unencrypted start of a datagram, from which a relay finds the destination and the destination finds the key. It is followed
 * by a counter, the encrypted packet and a tag that also covers the header.
 */
public record DatagramHeader(int sourceNode, int destinationNode, int sessionId) {
    static final int BYTES = 2 * Short.BYTES + Integer.BYTES;

    /** Returns the header of {@code datagram} without consuming it, or null if the datagram is too short. */
    public static @Nullable DatagramHeader findHeader(ByteBuf datagram) {
        int start = datagram.readerIndex();
        return datagram.readableBytes() < BYTES
                ? null
                : new DatagramHeader(
                        datagram.getUnsignedShort(start),
                        datagram.getUnsignedShort(start + Short.BYTES),
                        datagram.getInt(start + 2 * Short.BYTES));
    }

    /** Returns the header of the same session's datagrams in the other direction. */
    DatagramHeader reverseDirection() {
        return new DatagramHeader(destinationNode, sourceNode, sessionId);
    }

    void writeTo(ByteBuffer buffer) {
        buffer.putShort((short) sourceNode).putShort((short) destinationNode).putInt(sessionId);
    }
}
