package io.sagaledger.server.timing;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * Times the hops between workers without comparing the clocks of two nodes. A probe follows a random sample of the frames through the
 * same queues, its echo returns likewise, and a hop counts as half of that round trip. Thread-safe.
 */
public final class HopTimer {
    /** Added to the worker index in the address of a probe or an echo. */
    public static final int FIRST_PROBE_ADDRESS = 1 << 10;

    private static final int FRAMES_PER_PROBE = 128;
    private static final int RECENT_ROUND_TRIP_COUNT = 128;

    @FunctionalInterface
    public interface Sender {
        void sendFrame(int node, int address, byte[] frame);
    }

    private final PhaseTimes phases;
    private final int site;
    private final LongSupplier monotonicNanos;
    private final Map<Integer, Deque<Long>> roundTripNanosBySite = new TreeMap<>();

    public HopTimer(PhaseTimes phases, int site, LongSupplier monotonicNanos) {
        this.phases = phases;
        this.site = site;
        this.monotonicNanos = monotonicNanos;
    }

    /** Called after {@code sourceWorker} has sent a frame to {@code worker} of {@code node}. */
    public void sampleFrame(int sourceWorker, int node, int worker, Sender sender) {
        if (ThreadLocalRandom.current().nextInt(FRAMES_PER_PROBE) == 0) {
            sendProbe(sourceWorker, node, worker, sender);
        }
    }

    void sendProbe(int sourceWorker, int node, int worker, Sender sender) {
        sender.sendFrame(
                node, FIRST_PROBE_ADDRESS + worker, encodeFrame(false, sourceWorker, monotonicNanos.getAsLong()));
    }

    /** Handles a probe or an echo, on the thread of the worker that it addresses. */
    public void onFrame(int sourceNode, byte[] frame, Sender sender) {
        ByteReader reader = new ByteReader(frame);
        boolean echo = reader.readBoolean();
        int probingWorker = reader.readVarInt();
        long sendNanos = reader.readLong();
        if (echo) {
            recordRoundTrip(NodeIds.getSite(sourceNode), monotonicNanos.getAsLong() - sendNanos);
        } else {
            sender.sendFrame(
                    sourceNode, FIRST_PROBE_ADDRESS + probingWorker, encodeFrame(true, probingWorker, sendNanos));
        }
    }

    private static byte[] encodeFrame(boolean echo, int probingWorker, long sendNanos) {
        ByteWriter writer = new ByteWriter();
        writer.writeBoolean(echo);
        writer.writeVarLong(probingWorker);
        writer.writeLong(sendNanos);
        return writer.toByteArray();
    }

    private synchronized void recordRoundTrip(int peerSite, long roundTripNanos) {
        // The echo of a probe from before a reboot has a time of another clock.
        if (roundTripNanos < 0) {
            return;
        }
        phases.recordDuration(peerSite == site ? Phase.CHANNEL_HOP : Phase.FORWARD, roundTripNanos / 2);
        Deque<Long> recent = roundTripNanosBySite.computeIfAbsent(peerSite, _ -> new ArrayDeque<>());
        if (recent.size() == RECENT_ROUND_TRIP_COUNT) {
            recent.removeFirst();
        }
        recent.addLast(roundTripNanos);
    }

    /** Returns the least recent round trip by site index, which is close to that of the network alone. */
    public synchronized Map<Integer, Long> getMinRoundTripNanos() {
        Map<Integer, Long> minima = new TreeMap<>();
        roundTripNanosBySite.forEach((peerSite, recent) -> minima.put(peerSite, Collections.min(recent)));
        return minima;
    }
}
