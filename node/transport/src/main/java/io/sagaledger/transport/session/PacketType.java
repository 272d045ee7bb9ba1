package io.sagaledger.transport.session;

/** The codes in the first byte of a packet from the sender of a session. The receiver sends only acknowledgements. */
final class PacketType {
    /** A packet number and any number of fragments. Without fragments it only elicits an acknowledgement. */
    static final int DATA = 1;

    /** A packet number and one frame that is never retransmitted. */
    static final int UNRELIABLE_FRAME = 2;

    /** One parity symbol of a group of data packets. */
    static final int PARITY = 3;

    /** In a data packet, this byte in the position of a fragment's lane code starts padding, which fills the packet. */
    static final byte PADDING = 0x7f;

    private PacketType() {}
}
