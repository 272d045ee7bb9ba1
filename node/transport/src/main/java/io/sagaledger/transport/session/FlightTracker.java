package io.sagaledger.transport.session;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The packets that are neither acknowledged nor lost. A packet is lost when one that was sent well after it is acknowledged. */
final class FlightTracker {
    record SentPacket(long number, Carrier carrier, long sendNanos, int byteCount, List<Fragment> fragments) {}

    /**
     * What one acknowledgement revealed.
     *
     * @param newest the last packet that it acknowledges, or null if that was known before
     */
    record Progress(
            @Nullable SentPacket newest,
            long deliveredBytes,
            int deliveredDatagramCount,
            int lostDatagramCount,
            int lostCount) {}

    /** Lets the parity of a packet's group arrive first. */
    static final long REORDERING_NANOS = 2 * ParityEncoder.MAX_GROUP_NANOS;

    private final ArrayDeque<SentPacket> packets = new ArrayDeque<>();
    private final ArrayDeque<SentPacket> overtakenPackets = new ArrayDeque<>();
    private long flightBytes;
    private int fragmentCount;

    void addPacket(SentPacket packet) {
        packets.add(packet);
        flightBytes += packet.byteCount();
        fragmentCount += packet.fragments().size();
    }

    long getFlightBytes() {
        return flightBytes;
    }

    boolean hasFragments() {
        return fragmentCount > 0;
    }

    /**
     * Removes the acknowledged and the lost packets.
     *
     * @param streamReorderingNanos by how much a datagram must overtake a packet of the stream for that to count as lost
     */
    Progress applyAcknowledgement(RangeSet acknowledged, long streamReorderingNanos, Consumer<Fragment> onLost) {
        SentPacket newest = null;
        int deliveredDatagramCount = 0;
        long deliveredBytes = 0;
        long end = acknowledged.getEnd();
        while (!packets.isEmpty() && packets.getFirst().number() < end) {
            SentPacket packet = packets.removeFirst();
            if (acknowledged.contains(packet.number())) {
                removeFromFlight(packet);
                newest = packet;
                deliveredBytes += packet.byteCount();
                deliveredDatagramCount += packet.carrier() == Carrier.DATAGRAM ? 1 : 0;
            } else {
                overtakenPackets.add(packet);
            }
        }
        int lostCount = 0;
        int lostDatagramCount = 0;
        for (int remaining = overtakenPackets.size(); remaining > 0; remaining--) {
            SentPacket packet = overtakenPackets.removeFirst();
            boolean datagram = packet.carrier() == Carrier.DATAGRAM;
            if (acknowledged.contains(packet.number())) {
                removeFromFlight(packet);
                deliveredBytes += packet.byteCount();
                deliveredDatagramCount += datagram ? 1 : 0;
            } else if (newest != null
                    && newest.sendNanos() - packet.sendNanos()
                            >= (datagram ? REORDERING_NANOS : streamReorderingNanos)) {
                removeFromFlight(packet);
                packet.fragments().forEach(onLost);
                lostCount++;
                lostDatagramCount += datagram ? 1 : 0;
            } else {
                overtakenPackets.add(packet);
            }
        }
        return new Progress(newest, deliveredBytes, deliveredDatagramCount, lostDatagramCount, lostCount);
    }

    private void removeFromFlight(SentPacket packet) {
        flightBytes -= packet.byteCount();
        fragmentCount -= packet.fragments().size();
    }
}
