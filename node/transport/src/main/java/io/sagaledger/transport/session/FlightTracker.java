package io.sagaledger.transport.session;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The packets that are neither acknowledged nor lost. A packet is lost when one that was sent well after it is acknowledged. */
final class FlightTracker {
    record SentPacket(long number, Carrier carrier, long sendNanos, int byteCount, List<Fragment> fragments) {
        /** Every other numbered datagram leaves room for a header. */
        boolean isSizeProbe() {
            return carrier == Carrier.DATAGRAM && byteCount == carrier.getMaxPacketBytes();
        }
    }

    /**
     * What one acknowledgement revealed.
     *
     * @param newest the last packet that it acknowledges, or null if that was known before
     * @param lostCount excludes size probes, as does {@code lostDatagramCount}, because their loss is no reason to use datagrams
     */
    record Progress(
            @Nullable SentPacket newest,
            long deliveredBytes,
            int deliveredDatagramCount,
            int lostDatagramCount,
            int lostCount,
            boolean deliveredSizeProbe) {}

    /** Lets the parity of a packet's group arrive first. */
    private static final long REORDERING_NANOS = 2 * ParityEncoder.MAX_GROUP_NANOS;

    /** The carriers have separate sockets and can take separate routes, so one overtakes the other by less than this without a loss. */
    private static final long CARRIER_SKEW_NANOS = 500 * SessionLimits.MILLISECOND_NANOS;

    private final ArrayDeque<SentPacket> packets = new ArrayDeque<>();
    private final ArrayDeque<SentPacket> overtakenPackets = new ArrayDeque<>();
    private long flightBytes;
    private int fragmentCount;

    /** The send time of the newest acknowledged packet of either carrier when the stream last delivered one. */
    private long streamProgressNanos;

    private long newestDeliveredNanos;

    FlightTracker(long nowNanos) {
        streamProgressNanos = nowNanos;
        newestDeliveredNanos = nowNanos;
    }

    void addPacket(SentPacket packet) {
        packets.add(packet);
        flightBytes += packet.byteCount();
        fragmentCount += packet.fragments().size();
    }

    long getFlightBytes() {
        return flightBytes;
    }

    /** Returns the send time of the newest acknowledged packet. */
    long getNewestDeliveredNanos() {
        return newestDeliveredNanos;
    }

    /** Removes the packets of a stream that was closed. */
    void removeStreamPackets(Consumer<Fragment> onLost) {
        for (ArrayDeque<SentPacket> queue : List.of(overtakenPackets, packets)) {
            for (int remaining = queue.size(); remaining > 0; remaining--) {
                SentPacket packet = queue.removeFirst();
                if (packet.carrier() == Carrier.STREAM) {
                    removeFromFlight(packet);
                    packet.fragments().forEach(onLost);
                } else {
                    queue.add(packet);
                }
            }
        }
    }

    boolean hasFragments() {
        return fragmentCount > 0;
    }

    /**
     * Removes the acknowledged and the lost packets.
     *
     * @param usesDatagrams whether the link is lossy, so that a late packet of the stream is sent again at once
     */
    Progress applyAcknowledgement(RangeSet acknowledged, boolean usesDatagrams, Consumer<Fragment> onLost) {
        SentPacket newest = null;
        SentPacket newestDatagram = null;
        int deliveredDatagramCount = 0;
        long deliveredBytes = 0;
        boolean deliveredSizeProbe = false;
        long end = acknowledged.getEnd();
        while (!packets.isEmpty() && packets.getFirst().number() < end) {
            SentPacket packet = packets.removeFirst();
            if (acknowledged.contains(packet.number())) {
                recordDelivery(packet);
                newest = packet;
                newestDatagram = packet.carrier() == Carrier.DATAGRAM ? packet : newestDatagram;
                deliveredBytes += packet.byteCount();
                deliveredSizeProbe |= packet.isSizeProbe();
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
                recordDelivery(packet);
                deliveredBytes += packet.byteCount();
                deliveredSizeProbe |= packet.isSizeProbe();
                deliveredDatagramCount += datagram ? 1 : 0;
            } else if (newest != null && isLost(packet, newest, newestDatagram, usesDatagrams)) {
                removeFromFlight(packet);
                packet.fragments().forEach(onLost);
                lostCount += packet.isSizeProbe() ? 0 : 1;
                lostDatagramCount += datagram && !packet.isSizeProbe() ? 1 : 0;
            } else {
                overtakenPackets.add(packet);
            }
        }
        return new Progress(
                newest, deliveredBytes, deliveredDatagramCount, lostDatagramCount, lostCount, deliveredSizeProbe);
    }

    private boolean isLost(
            SentPacket packet, SentPacket newest, @Nullable SentPacket newestDatagram, boolean usesDatagrams) {
        long overtakenNanos = newest.sendNanos() - packet.sendNanos();
        if (packet.carrier() == Carrier.DATAGRAM) {
            return overtakenNanos >= CARRIER_SKEW_NANOS
                    || (newestDatagram != null && newestDatagram.sendNanos() - packet.sendNanos() >= REORDERING_NANOS);
        }
        // A stream that is late but delivers has a busy receiver, for which datagrams would be more work.
        return usesDatagrams
                ? overtakenNanos >= REORDERING_NANOS
                : Math.min(overtakenNanos, newest.sendNanos() - streamProgressNanos) >= CARRIER_SKEW_NANOS;
    }

    private void recordDelivery(SentPacket packet) {
        removeFromFlight(packet);
        newestDeliveredNanos = Math.max(newestDeliveredNanos, packet.sendNanos());
        if (packet.carrier() == Carrier.STREAM) {
            streamProgressNanos = newestDeliveredNanos;
        }
    }

    private void removeFromFlight(SentPacket packet) {
        flightBytes -= packet.byteCount();
        fragmentCount -= packet.fragments().size();
    }
}
