package io.sagaledger.transport.session;

/** How a packet of a session travels. */
public enum Carrier {
    /** The session's TCP connection: large packets and the least CPU, but a loss delays every later packet. */
    STREAM(128 << 10),
    /** UDP. With the datagram's header and tag, a packet fits the least MTU of IPv6, 1,280 bytes. */
    DATAGRAM(1_200);

    private final int maxPacketBytes;

    Carrier(int maxPacketBytes) {
        this.maxPacketBytes = maxPacketBytes;
    }

    public int getMaxPacketBytes() {
        return maxPacketBytes;
    }
}
