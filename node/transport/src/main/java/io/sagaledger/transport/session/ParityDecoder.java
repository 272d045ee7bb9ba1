package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps the latest datagrams, and computes a lost one from the parity that {@link ParityEncoder} wrote. */
final class ParityDecoder {
    private static final int CAPACITY = 2 * ParityEncoder.MAX_SPAN;

    private final long[] packetNumbers = new long[CAPACITY];
    private final byte[] @Nullable [] packets = new byte[CAPACITY][];

    void addPacket(long packetNumber, byte[] packet) {
        packetNumbers[Math.floorMod(packetNumber, CAPACITY)] = packetNumber;
        packets[Math.floorMod(packetNumber, CAPACITY)] = packet;
    }

    /** Returns the missing packet of the group, or null unless exactly one is missing. */
    byte @Nullable [] recoverPacket(ByteReader parityPacket) {
        long firstPacketNumber = parityPacket.readVarLong();
        int packetMask = parityPacket.readInt();
        int length = parityPacket.readVarInt();
        byte[] parity = parityPacket.readBytes();
        int missingCount = 0;
        for (int mask = packetMask; mask != 0; mask &= mask - 1) {
            if (findPacket(firstPacketNumber + Integer.numberOfTrailingZeros(mask)) == null) {
                missingCount++;
            }
        }
        if (missingCount != 1) {
            return null;
        }
        for (int mask = packetMask; mask != 0; mask &= mask - 1) {
            byte[] packet = findPacket(firstPacketNumber + Integer.numberOfTrailingZeros(mask));
            if (packet != null) {
                ParityEncoder.applyExclusiveOr(parity, packet, checkLength(packet.length, parity));
                length ^= packet.length;
            }
        }
        return Arrays.copyOf(parity, checkLength(length, parity));
    }

    private byte @Nullable [] findPacket(long packetNumber) {
        int index = Math.floorMod(packetNumber, CAPACITY);
        return packetNumbers[index] == packetNumber ? packets[index] : null;
    }

    private static int checkLength(int length, byte[] parity) {
        if (length > parity.length) {
            throw new MalformedDataException(
                    "packet length=%d exceeds its group's parityBytes=%d".formatted(length, parity.length));
        }
        return length;
    }
}
