package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A real sender and receiver, joined by a simulated link with a delay, loss and a bottleneck. */
final class SimulatedSession {
    static final long MILLISECOND = 1_000_000;
    static final int HEARTBEAT_LANE = 4;

    private static final int PACKET_OVERHEAD_BYTES = 60;
    private static final int ETHERNET_SEGMENT_BYTES = 1_440;

    private static final int STREAM_BUFFER_BYTES = 1 << 20;

    /** Drops packets without notice. A dropped segment blocks its stream until the filter passes its retransmission. */
    interface PacketFilter {
        /** {@code streamIndex} counts the session's streams from 0. {@code packetBytes} includes the network's headers. */
        boolean dropsPacket(Carrier carrier, boolean fromSender, int streamIndex, int packetBytes);
    }

    record Delivery(int laneCode, int worker, byte[] payload, long nanos) {}

    private record Event(long nanos, long sequence, Runnable action) {}

    final List<Delivery> deliveries = new ArrayList<>();
    final SplittableRandom random;
    final SessionSender sender;
    long nowNanos;
    long oneWayNanos = 80 * MILLISECOND;
    long extraReturnNanos;
    long extraDatagramNanos;
    long extraStreamNanos;
    long maxJitterNanos;
    double lossProbability;
    double duplicateProbability;
    boolean datagramsBlocked;
    boolean streamBlocked;
    PacketFilter filter = (_, _, _, _) -> false;
    int streamIndex;

    /** Of the direction from the sender; 0 for no limit. */
    long bytesPerSecond;

    long maxQueueNanos = 2_000 * MILLISECOND;
    /** The receiver reads its sockets only at multiples of this, or at once if it is 0. */
    long receiverPollNanos;

    /** The same for the sender's timers and reads. */
    long senderPollNanos;

    long datagramBytes;
    long streamBytes;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private final SessionReceiver receiver;
    private final Direction forward = new Direction(true);
    private final Direction backward = new Direction(false);
    private @Nullable SimulatedSession opposite;
    private int segmentBytes = ETHERNET_SEGMENT_BYTES;
    private boolean streamOpen = true;
    private long eventCount;
    private long busyUntilNanos;
    private long timerNanos = Long.MAX_VALUE;

    SimulatedSession(long seed) {
        random = new SplittableRandom(seed);
        sender = new SessionSender(forward, true, 0);
        receiver = new SessionReceiver(
                backward,
                (laneCode, worker, payload) -> deliveries.add(new Delivery(laneCode, worker, payload, nowNanos)),
                true,
                getReceiverNanos());
        repeatTask(100 * MILLISECOND, Long.MAX_VALUE, this::maintainSession);
        runFor(1_000);
    }

    /** Runs {@code task} and flushes the sender, periodically until {@code endNanos}. */
    void repeatTask(long intervalNanos, long endNanos, Runnable task) {
        if (nowNanos < endNanos) {
            task.run();
            flushSender();
            scheduleEvent(nowNanos + intervalNanos, () -> repeatTask(intervalNanos, endNanos, task));
        }
    }

    /** Returns a session in the other direction, which runs with this one. The acknowledgements of each pass the other's bottleneck. */
    SimulatedSession createOppositeSession() {
        var session = new SimulatedSession(random.nextLong());
        session.oneWayNanos = oneWayNanos;
        session.opposite = this;
        opposite = session;
        return session;
    }

    void runFor(long durationMillis) {
        if (opposite == null) {
            runEvents(durationMillis);
            return;
        }
        for (long step = 0; step < durationMillis; step++) {
            runEvents(1);
            opposite.runEvents(1);
        }
    }

    private void runEvents(long durationMillis) {
        long endNanos = nowNanos + durationMillis * MILLISECOND;
        while (events.element().nanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    private void maintainSession() {
        sender.sendKeepalives(375 * MILLISECOND, nowNanos);
        forward.transmitStreamBuffer();
        backward.transmitStreamBuffer();
        if (sender.isStreamStalled()) {
            streamOpen = false;
            streamIndex++;
            forward.discardStreamBuffer();
            backward.discardStreamBuffer();
            sender.onStreamClosed();
            dialStream(SegmentLimit.NONE.selectAfterTimeout(true));
        }
    }

    /** A handshake with TLS takes three round trips, and has full-size segments in both directions. */
    private void dialStream(SegmentLimit limit) {
        segmentBytes = Math.min(ETHERNET_SEGMENT_BYTES, limit.getMaxBytes());
        if (streamBlocked || forward.dropsSegment(segmentBytes) || backward.dropsSegment(segmentBytes)) {
            scheduleEvent(nowNanos + 3_850 * MILLISECOND, () -> dialStream(limit.selectAfterTimeout(false)));
            return;
        }
        scheduleEvent(nowNanos + 100 * MILLISECOND + 6 * oneWayNanos, () -> {
            streamOpen = true;
            sender.onStreamOpened(nowNanos);
            flushSender();
        });
    }

    /** The receiver's clock has another origin, and runs 0.1% faster. */
    private long getReceiverNanos() {
        return Long.MIN_VALUE / 3 + nowNanos + nowNanos / 1_000;
    }

    private void flushSender() {
        long delayNanos = sender.flushOutput(nowNanos);
        if (delayNanos != Long.MAX_VALUE
                && (timerNanos <= nowNanos || getPollNanos(nowNanos + delayNanos, senderPollNanos) < timerNanos)) {
            timerNanos = getPollNanos(nowNanos + delayNanos, senderPollNanos);
            scheduleEvent(timerNanos, this::flushSender);
        }
    }

    private static long getPollNanos(long dueNanos, long intervalNanos) {
        return intervalNanos == 0 ? dueNanos : Math.ceilDiv(dueNanos, intervalNanos) * intervalNanos;
    }

    private long enqueueBytes(long byteCount, long sendNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, sendNanos)
                + (bytesPerSecond == 0 ? 0 : byteCount * 1_000 * MILLISECOND / bytesPerSecond);
        return busyUntilNanos;
    }

    private void scheduleEvent(long nanos, Runnable action) {
        events.add(new Event(nanos, eventCount++, action));
    }

    private final class Direction implements PacketSink {
        private final boolean fromSender;
        private final ArrayDeque<byte[]> streamBuffer = new ArrayDeque<>();
        private long streamBufferBytes;
        private long streamArrivalNanos;

        Direction(boolean fromSender) {
            this.fromSender = fromSender;
        }

        @Override
        public boolean isStreamWritable() {
            return streamOpen && streamBufferBytes < STREAM_BUFFER_BYTES;
        }

        @Override
        public void sendPacket(Carrier carrier, ByteWriter packet) {
            if (packet.size() > carrier.getMaxPacketBytes()) {
                throw new AssertionError(
                        "packet size=%d exceeds the limit of carrier=%s".formatted(packet.size(), carrier));
            }
            byte[] bytes = packet.toByteArray();
            if (carrier == Carrier.STREAM) {
                streamBuffer.add(bytes);
                streamBufferBytes += bytes.length;
                transmitStreamBuffer();
            } else if (!filter.dropsPacket(carrier, fromSender, streamIndex, bytes.length + PACKET_OVERHEAD_BYTES)) {
                transmitPacket(carrier, bytes);
            }
        }

        boolean dropsSegment(int byteCount) {
            return filter.dropsPacket(
                    Carrier.STREAM, fromSender, streamIndex, Math.min(byteCount, segmentBytes) + PACKET_OVERHEAD_BYTES);
        }

        void transmitStreamBuffer() {
            while (!streamBuffer.isEmpty() && !dropsSegment(streamBuffer.element().length)) {
                streamBufferBytes -= streamBuffer.element().length;
                transmitPacket(Carrier.STREAM, streamBuffer.remove());
            }
        }

        void discardStreamBuffer() {
            streamBuffer.clear();
            streamBufferBytes = 0;
        }

        private void transmitPacket(Carrier carrier, byte[] bytes) {
            int sendStreamIndex = streamIndex;
            Consumer<Long> deliverAt = nanos -> scheduleEvent(getReadNanos(nanos), () -> {
                if (carrier == Carrier.DATAGRAM || sendStreamIndex == streamIndex) {
                    deliverPacket(carrier, bytes);
                }
            });
            boolean overflows = fromSender && busyUntilNanos - nowNanos > maxQueueNanos;
            boolean lost = overflows || random.nextDouble() < lossProbability;
            long arrivalNanos = (overflows ? nowNanos : passBottleneck(carrier, bytes.length))
                    + oneWayNanos
                    + (fromSender ? 0 : extraReturnNanos);
            if (carrier == Carrier.STREAM && !streamBlocked) {
                streamArrivalNanos = Math.max(
                        streamArrivalNanos,
                        arrivalNanos + (fromSender ? extraStreamNanos : 0) + (lost ? 2 * oneWayNanos : 0));
                deliverAt.accept(streamArrivalNanos);
                if (lost && fromSender) {
                    scheduleEvent(nowNanos + 2 * oneWayNanos, () -> sender.onStreamLoss(nowNanos));
                }
            } else if (carrier == Carrier.DATAGRAM && !datagramsBlocked && !lost) {
                do {
                    deliverAt.accept(arrivalNanos + extraDatagramNanos + random.nextLong(maxJitterNanos + 1));
                } while (random.nextDouble() < duplicateProbability);
            }
        }

        private long getReadNanos(long arrivalNanos) {
            return getPollNanos(arrivalNanos, fromSender ? receiverPollNanos : senderPollNanos);
        }

        /** Returns when the packet has left the bottleneck. */
        private long passBottleneck(Carrier carrier, int packetBytes) {
            long byteCount = (long) packetBytes + PACKET_OVERHEAD_BYTES;
            if (!fromSender) {
                return opposite == null ? nowNanos : opposite.enqueueBytes(byteCount, nowNanos);
            }
            datagramBytes += carrier == Carrier.DATAGRAM ? byteCount : 0;
            streamBytes += carrier == Carrier.STREAM ? byteCount : 0;
            return enqueueBytes(byteCount, nowNanos);
        }

        private void deliverPacket(Carrier carrier, byte[] bytes) {
            if (fromSender) {
                receiver.onPacket(carrier, new ByteReader(bytes));
                scheduleEvent(nowNanos, () -> receiver.onReadComplete(carrier, getReceiverNanos()));
            } else {
                sender.onAcknowledgement(carrier, new ByteReader(bytes), nowNanos);
                flushSender();
            }
        }
    }
}
