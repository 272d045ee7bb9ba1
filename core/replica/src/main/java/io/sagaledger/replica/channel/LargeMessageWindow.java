package io.sagaledger.replica.channel;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Limits the large messages that one source replica has sent and their destinations have not committed. Each takes several copies in frames and
 * entries on every node, so a broadcast to all shards at once would exhaust the heap.
 */
final class LargeMessageWindow {
    /** One message may exceed this. */
    private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;

    /** A message that is uncommitted after this time counts as dropped. */
    private static final long TIMEOUT_NANOS = 2_000_000_000;

    private record Transmission(long sequence, int byteCount, long expiryNanos) {}

    private final StallDetector.Channels channels;
    private final StallDetector stalls;
    private final Map<Integer, Transmission> transmissionsByDestination = new HashMap<>();
    private final SequencedSet<Integer> refusedDestinations = new LinkedHashSet<>();

    LargeMessageWindow(StallDetector.Channels channels, StallDetector stalls) {
        this.channels = channels;
        this.stalls = stalls;
    }

    /** Returns whether the large message may be sent now. Otherwise its destination asks for it after a probe. */
    boolean tryAdmitMessage(int destination, long sequence, int byteCount, long nowNanos) {
        removeEndedTransmissions(nowNanos);
        if (transmissionsByDestination.containsKey(destination) || !hasRoom(byteCount)) {
            refusedDestinations.add(destination);
            return false;
        }
        refusedDestinations.remove(destination);
        transmissionsByDestination.put(destination, new Transmission(sequence, byteCount, nowNanos + TIMEOUT_NANOS));
        return true;
    }

    /** Probes one refused destination if there is room, so that the window does not stay empty until the periodic probes. */
    void onTick(long nowNanos) {
        if (!refusedDestinations.isEmpty()) {
            removeEndedTransmissions(nowNanos);
            if (hasRoom(LargePayloads.MIN_BYTES)) {
                stalls.repeatProbe(refusedDestinations.removeFirst());
            }
        }
    }

    private void removeEndedTransmissions(long nowNanos) {
        transmissionsByDestination
                .entrySet()
                .removeIf(entry -> nowNanos >= entry.getValue().expiryNanos()
                        || channels.isConfirmed(entry.getKey(), entry.getValue().sequence()));
    }

    private boolean hasRoom(int byteCount) {
        long inFlightBytes = transmissionsByDestination.values().stream()
                .mapToLong(Transmission::byteCount)
                .sum();
        return inFlightBytes == 0 || inFlightBytes + byteCount <= MAX_IN_FLIGHT_BYTES;
    }
}
