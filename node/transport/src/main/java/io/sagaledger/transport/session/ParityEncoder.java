package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Forward error correction with a Reed-Solomon code: a group of datagrams survives as many losses as it has parity packets, without a
 * round trip. Each parity packet is one row of a Cauchy matrix times the group's symbols. A symbol is a packet after its length.
 */
final class ParityEncoder {
    /** The room that a data packet leaves, so that the parity of its group fits a datagram too. */
    static final int HEADER_BYTES = 24;

    /** The packet numbers of a group are within this distance of its first, so that they form a bit mask. */
    static final int MAX_SPAN = Integer.SIZE;

    static final long MAX_GROUP_NANOS = 10 * SessionLimits.MILLISECOND_NANOS;

    /** Also the limit on a group's parity packets. */
    static final int MAX_GROUP_SIZE = 16;

    /** A failed group stalls its lanes for a round trip. At 100 groups per second, this stalls the longest link for 0.5% of the time. */
    private static final double MAX_FAILURE_PROBABILITY = 3e-4;

    private final List<byte[]> symbols = new ArrayList<>();
    private long firstPacketNumber;
    private int packetMask;
    private long startNanos;

    static int getCoefficient(int row, int column) {
        return GaloisField.computeInverse((MAX_SPAN + row) ^ column);
    }

    static byte[] createSymbol(byte[] packet, int start, int length) {
        byte[] symbol = new byte[Short.BYTES + length];
        symbol[0] = (byte) length;
        symbol[1] = (byte) (length >> Byte.SIZE);
        System.arraycopy(packet, start, symbol, Short.BYTES, length);
        return symbol;
    }

    void addPacket(long packetNumber, ByteWriter packet, long nowNanos) {
        if (packetMask == 0) {
            firstPacketNumber = packetNumber;
            startNanos = nowNanos;
        }
        if (packetNumber - firstPacketNumber < MAX_SPAN) {
            packetMask |= 1 << (packetNumber - firstPacketNumber);
            symbols.add(createSymbol(packet.getArray(), 0, packet.size()));
        }
    }

    boolean isGroupFull() {
        return symbols.size() == MAX_GROUP_SIZE;
    }

    /** Returns when the open group must end, or {@link Long#MAX_VALUE} if there is none. */
    long getDeadlineNanos() {
        return packetMask == 0 ? Long.MAX_VALUE : startNanos + MAX_GROUP_NANOS;
    }

    /** Ends the open group, and sends the parity that {@code lossRate} needs. Overwrites {@code packet}. */
    void finishGroup(double lossRate, ByteWriter packet, PacketSink sink) {
        int symbolBytes =
                symbols.stream().mapToInt(symbol -> symbol.length).max().orElseThrow();
        int parityCount = computeParityCount(lossRate);
        for (int row = 0; row < parityCount; row++) {
            byte[] parity = new byte[symbolBytes];
            for (int column = 0; column < symbols.size(); column++) {
                GaloisField.addMultiple(parity, symbols.get(column), getCoefficient(row, column));
            }
            packet.clear();
            packet.writeByte(PacketType.PARITY);
            packet.writeVarLong(firstPacketNumber);
            packet.writeInt(packetMask);
            packet.writeVarLong(row);
            packet.writeBytes(parity);
            sink.sendPacket(Carrier.DATAGRAM, packet);
        }
        symbols.clear();
        packetMask = 0;
    }

    private int computeParityCount(double lossRate) {
        int parityCount = 1;
        while (parityCount < MAX_GROUP_SIZE
                && computeFailureProbability(symbols.size() + parityCount, parityCount, lossRate)
                        > MAX_FAILURE_PROBABILITY) {
            parityCount++;
        }
        return parityCount;
    }

    /** Returns the probability that more than {@code maxLostCount} of {@code packetCount} packets are lost. */
    private static double computeFailureProbability(int packetCount, int maxLostCount, double lossRate) {
        double term = Math.pow(1 - lossRate, packetCount);
        double successProbability = term;
        for (int lostCount = 1; lostCount <= maxLostCount; lostCount++) {
            term *= (packetCount - lostCount + 1) * lossRate / (lostCount * (1 - lossRate));
            successProbability += term;
        }
        return 1 - successProbability;
    }
}
