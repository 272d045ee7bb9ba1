package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;

/** Forward error correction: one parity packet repairs one loss in a group of datagrams, without a round trip. */
final class ParityEncoder {
    /** The room that a data packet leaves, so that the parity of its group fits a datagram too. */
    static final int HEADER_BYTES = 24;

    /** The packet numbers of a group are within this distance of its first, so that they form a bit mask. */
    static final int MAX_SPAN = Integer.SIZE;

    static final long MAX_GROUP_NANOS = 10 * SessionLimits.MILLISECOND_NANOS;

    private static final int MIN_GROUP_SIZE = 3;
    private static final int MAX_GROUP_SIZE = 16;

    /** Gives groups of 8 at 1% loss and of 4 at 4%. */
    private static final double GROUP_SIZE_FACTOR = 0.8;

    private final byte[] parity = new byte[Carrier.DATAGRAM.getMaxPacketBytes()];
    private int parityBytes;
    private int lengthParity;
    private long firstPacketNumber;
    private int packetMask;
    private long startNanos;

    static void applyExclusiveOr(byte[] target, byte[] source, int length) {
        for (int index = 0; index < length; index++) {
            target[index] ^= source[index];
        }
    }

    void addPacket(long packetNumber, ByteWriter packet, long nowNanos) {
        if (packetMask == 0) {
            firstPacketNumber = packetNumber;
            startNanos = nowNanos;
        }
        if (packetNumber - firstPacketNumber < MAX_SPAN) {
            packetMask |= 1 << (packetNumber - firstPacketNumber);
            applyExclusiveOr(parity, packet.getArray(), packet.size());
            parityBytes = Math.max(parityBytes, packet.size());
            lengthParity ^= packet.size();
        }
    }

    boolean isGroupFull(double lossRate) {
        return Integer.bitCount(packetMask)
                >= Math.clamp(GROUP_SIZE_FACTOR / Math.sqrt(lossRate), MIN_GROUP_SIZE, MAX_GROUP_SIZE);
    }

    /** Returns when the open group must end, or {@link Long#MAX_VALUE} if there is none. */
    long getDeadlineNanos() {
        return packetMask == 0 ? Long.MAX_VALUE : startNanos + MAX_GROUP_NANOS;
    }

    /** Overwrites {@code packet} with the parity of the open group, and ends that group. */
    void finishGroup(ByteWriter packet) {
        packet.clear();
        packet.writeByte(PacketType.PARITY);
        packet.writeVarLong(firstPacketNumber);
        packet.writeInt(packetMask);
        packet.writeVarLong(lengthParity);
        packet.writeBytes(parity, 0, parityBytes);
        Arrays.fill(parity, 0, parityBytes, (byte) 0);
        parityBytes = 0;
        lengthParity = 0;
        packetMask = 0;
    }
}
