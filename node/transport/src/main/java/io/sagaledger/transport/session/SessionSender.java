package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a session, which delivers the frames of each lane once and in order. Packets of both {@link Carrier}s share
 * one sequence of numbers, so the content of a packet that one carrier loses or delays can be sent again on the other. It owns no
 * thread, clock or socket: pass any inputs, then call {@link #flushOutput}.
 */
public final class SessionSender {
    /** The longest silence while the sender depends on an acknowledgement. Each probe elicits one. */
    private static final long PROBE_INTERVAL_NANOS =
            SessionReceiver.STREAM_ACK_INTERVAL_NANOS + 5 * SessionLimits.MILLISECOND_NANOS;

    /** The weight of one datagram in the loss rate. */
    private static final double LOSS_RATE_GAIN = 1.0 / 1024;

    /** Frames are compressed only on a full link, and only on one that is too slow for that to saturate the event loop. */
    private static final long MAX_COMPRESSED_BYTES_PER_SECOND = 2_000_000;

    /** A packet is acknowledged only as a whole, so larger ones would leave the link idle between bursts. */
    private static final int MIN_PACKETS_PER_WINDOW = 32;

    private static final long COALESCING_NANOS = 4 * SessionLimits.MILLISECOND_NANOS;
    private static final int UNRELIABLE_HEADER_BYTES = 24;

    /** How long after a loss the packets of the stream can still be delayed by it. */
    private static final long STREAM_RECOVERY_NANOS = 1_000 * SessionLimits.MILLISECOND_NANOS;

    private final PacketSink sink;
    private final SendQueue queue = new SendQueue();
    private final FlightTracker flight;
    private final ParityEncoder parity = new ParityEncoder();
    private final ByteWriter packet = new ByteWriter();
    private final CarrierMonitor monitor;
    private final CarrierSelector carriers;
    private final DatagramPacer pacer;

    /** Null within a site, where a delay comes from a busy host and not from a queue in the network. */
    private final @Nullable CongestionWindow window;

    private long nextPacketNumber;
    private long streamSendNanos;
    private long datagramSendNanos;
    private long sizeProbeSendNanos;
    private boolean padsNextDatagram;
    private boolean streamHadLoss;
    private long streamRecoveryEndNanos;
    private long dataSendNanos;
    private long rttNanos;
    private long recoveredPacketCount;
    private double lossRate;

    /** {@code wideArea} enables congestion control and datagrams. */
    public SessionSender(PacketSink sink, boolean wideArea, long nowNanos) {
        this.sink = sink;
        window = wideArea ? new CongestionWindow(nowNanos) : null;
        flight = new FlightTracker(nowNanos);
        monitor = new CarrierMonitor(nowNanos);
        carriers = new CarrierSelector(monitor, nowNanos);
        pacer = new DatagramPacer(nowNanos);
        streamSendNanos = nowNanos;
        datagramSendNanos = nowNanos;
        sizeProbeSendNanos = nowNanos;
        streamRecoveryEndNanos = nowNanos;
    }

    /** Queues {@code payload}, which must not change afterwards. */
    public void addFrame(int laneCode, int worker, byte[] payload, long nowNanos) {
        boolean compresses = window != null
                && window.isLinkFull(nowNanos)
                && window.getPeakBytesPerSecond() < MAX_COMPRESSED_BYTES_PER_SECOND;
        byte[] frame = compresses ? FrameCompression.compressFrame(payload) : payload;
        queue.addFrame(laneCode, worker, frame.length < payload.length, frame);
    }

    /**
     * Sends a frame at once as one datagram, whatever the queue and the congestion window hold. It can be lost, reordered or
     * duplicated. Returns false, having sent nothing, if it is too large or datagrams do not reach the peer.
     */
    public boolean trySendUnreliableFrame(int laneCode, int worker, byte[] payload, long nowNanos) {
        if (!monitor.passesSmallDatagrams(nowNanos)
                || payload.length > Carrier.DATAGRAM.getMaxPacketBytes() - UNRELIABLE_HEADER_BYTES) {
            return false;
        }
        sendUnreliableFrame(Carrier.DATAGRAM, laneCode, worker, payload, nowNanos);
        if (monitor.isDatagramAnswerOverdue(nowNanos) && sink.isStreamWritable()) {
            sendUnreliableFrame(Carrier.STREAM, laneCode, worker, payload, nowNanos);
        }
        return true;
    }

    private void sendUnreliableFrame(Carrier carrier, int laneCode, int worker, byte[] payload, long nowNanos) {
        beginPacket(PacketType.UNRELIABLE_FRAME);
        packet.writeByte(laneCode);
        packet.writeVarLong(worker);
        packet.writeBytes(payload);
        sendPacket(carrier, List.of(), nowNanos);
    }

    /** Probes the stream if it has been idle for {@code intervalNanos}, and full-size datagrams once per such interval. */
    public void sendKeepalives(long intervalNanos, long nowNanos) {
        if (!sink.isStreamWritable()) {
            // The packets that fill the buffer still need an answer.
            monitor.recordSentPacket(Carrier.STREAM, nowNanos);
        } else if (nowNanos - streamSendNanos >= intervalNanos) {
            sendProbe(Carrier.STREAM, nowNanos);
        }
        if (window != null && (nowNanos - sizeProbeSendNanos >= intervalNanos || monitor.needsSizeProbe(nowNanos))) {
            // On a busy link the next data packet is the probe, because an extra one could overflow the network's
            // queue.
            padsNextDatagram = !padsNextDatagram && !queue.isEmpty() && carriers.usesDatagrams(nowNanos);
            if (!padsNextDatagram) {
                sendSizeProbe(nowNanos);
            }
        }
    }

    private void padToSizeProbe(long nowNanos) {
        sizeProbeSendNanos = nowNanos;
        padsNextDatagram = false;
        monitor.recordSentSizeProbe(nowNanos);
        while (packet.size() < Carrier.DATAGRAM.getMaxPacketBytes()) {
            packet.writeByte(PacketType.PADDING);
        }
    }

    private void sendSizeProbe(long nowNanos) {
        beginPacket(PacketType.DATA);
        padToSizeProbe(nowNanos);
        sendPacket(Carrier.DATAGRAM, List.of(), nowNanos);
        if (!monitor.passesFullSizeDatagrams(nowNanos)) {
            // Small datagrams can still carry the unreliable frames.
            sendProbe(Carrier.DATAGRAM, nowNanos);
        }
    }

    /** Returns whether the receiver answers datagrams but not the stream, which the caller should then replace. */
    public boolean isStreamStalled() {
        return monitor.isStreamStalled();
    }

    /**
     * Returns whether the caller should replace the stream before data returns to it. After a loss, TCP's window grows only while packets
     * wait for it. That of a new connection stays ahead of the load.
     */
    public boolean needsNewStream(long nowNanos) {
        return streamHadLoss && carriers.isHoldOver(nowNanos) && monitor.passesFullSizeDatagrams(nowNanos);
    }

    /** Returns whether the receiver answers datagrams of any size, so that the session can outlive its stream. */
    public boolean isAnsweringDatagrams(long nowNanos) {
        return monitor.passesSmallDatagrams(nowNanos);
    }

    /** Queues the unacknowledged content of the stream again. The sink must not be writable until {@link #onStreamOpened}. */
    public void onStreamClosed() {
        monitor.setStreamOpen(false);
        streamHadLoss = false;
        flight.removeStreamPackets(queue::addLostFragment);
    }

    /** Reports a new stream, which has carried a handshake of full-size segments. */
    public void onStreamOpened(long nowNanos) {
        monitor.setStreamOpen(true);
        carriers.startReturnToStream(nowNanos);
    }

    /** Like {@link #onStreamOpened}, for a stream that replaces a working one. Without datagrams, the link then does not count as lossy. */
    public void onStreamRenewed(long nowNanos) {
        monitor.setStreamOpen(true);
        if (monitor.passesFullSizeDatagrams(nowNanos)) {
            carriers.startReturnToStream(nowNanos);
        }
    }

    /** Returns whether the receiver has acknowledged a packet that was sent after {@code sendNanos}. */
    public boolean hasDeliveredSince(long sendNanos) {
        return flight.getNewestDeliveredNanos() - sendNanos > 0;
    }

    /** Reports that the kernel has retransmitted a segment of the stream. */
    public void onStreamLoss(long nowNanos) {
        streamRecoveryEndNanos = nowNanos + STREAM_RECOVERY_NANOS;
        streamHadLoss = true;
        carriers.recordLoss(nowNanos);
    }

    /** Throws MalformedDataException if {@code encoded} cannot be decoded. */
    public void onAcknowledgement(Carrier carrier, ByteReader encoded, long nowNanos) {
        Acknowledgement acknowledgement = Acknowledgement.readFrom(encoded);
        boolean hadDatagramPath = monitor.passesFullSizeDatagrams(nowNanos);
        boolean usedDatagrams = carriers.usesDatagrams(nowNanos);
        FlightTracker.Progress progress =
                flight.applyAcknowledgement(acknowledgement.packetNumbers(), usedDatagrams, queue::addLostFragment);
        monitor.recordAcknowledgement(
                carrier, progress.deliveredSizeProbe(), flight.getNewestDeliveredNanos(), nowNanos);
        long recoveredCount = Math.max(0, acknowledgement.recoveredPacketCount() - recoveredPacketCount);
        recoveredPacketCount += recoveredCount;
        // Probes that a firewall discards are no evidence of loss, and neither is a late stream while it regains its
        // rate.
        if (hadDatagramPath) {
            recordDatagrams(progress.deliveredDatagramCount(), progress.lostDatagramCount() + recoveredCount, nowNanos);
            if (!usedDatagrams && progress.lostCount() > 0) {
                carriers.recordLoss(nowNanos);
            }
        }
        FlightTracker.SentPacket newest = progress.newest();
        if (newest != null && window != null) {
            rttNanos = nowNanos - newest.sendNanos();
            boolean retransmitting = !hadDatagramPath && nowNanos - streamRecoveryEndNanos < 0;
            window.recordDelivery(
                    progress.deliveredBytes(),
                    rttNanos,
                    acknowledgement.clockNanos() - newest.sendNanos(),
                    retransmitting,
                    nowNanos);
        }
    }

    private void recordDatagrams(long deliveredCount, long lostCount, long nowNanos) {
        lossRate = Math.min(
                1, lossRate * Math.pow(1 - LOSS_RATE_GAIN, (double) deliveredCount) + lostCount * LOSS_RATE_GAIN);
        if (window != null) {
            window.recordDatagrams(deliveredCount, lostCount);
        }
        // The stream would overflow a full link again, because the kernel's congestion control searches for loss.
        if (lostCount > 0 || (isLinkFull(nowNanos) && carriers.isLinkLossy(nowNanos))) {
            carriers.recordLoss(nowNanos);
        }
    }

    /** Sends what the window allows. Returns how long the next call can wait without input, or {@link Long#MAX_VALUE}. */
    public long flushOutput(long nowNanos) {
        long delayNanos = sendDataPackets(nowNanos);
        if (window != null) {
            window.recordFlight(flight.getFlightBytes());
        }
        if (parity.getDeadlineNanos() != Long.MAX_VALUE) {
            if (nowNanos - parity.getDeadlineNanos() >= 0) {
                sendParity();
            } else {
                delayNanos = Math.min(delayNanos, parity.getDeadlineNanos() - nowNanos);
            }
        }
        return Math.min(delayNanos, probeIfDue(nowNanos));
    }

    /** Returns how long the next packet must wait, or {@link Long#MAX_VALUE} if it waits for input. */
    private long sendDataPackets(long nowNanos) {
        while (!queue.isEmpty() && !isWindowFull()) {
            if (getCoalescingDelayNanos(nowNanos) > 0) {
                return getCoalescingDelayNanos(nowNanos);
            }
            boolean usesDatagrams = carriers.usesDatagrams(nowNanos);
            if (usesDatagrams && pacer.getDelayNanos(nowNanos) > 0) {
                return pacer.getDelayNanos(nowNanos);
            }
            if (!usesDatagrams && !sink.isStreamWritable()) {
                break;
            }
            Carrier carrier = sink.isStreamWritable() ? carriers.selectCarrier(nowNanos) : Carrier.DATAGRAM;
            sendDataPacket(carrier, usesDatagrams, nowNanos);
        }
        pacer.recordIdle();
        return Long.MAX_VALUE;
    }

    /** On a full link a small packet waits for more content, because its headers would be most of its bytes. */
    private long getCoalescingDelayNanos(long nowNanos) {
        return isLinkFull(nowNanos) && queue.getQueuedBytes() < Carrier.DATAGRAM.getMaxPacketBytes()
                ? dataSendNanos + COALESCING_NANOS - nowNanos
                : 0;
    }

    private void sendDataPacket(Carrier carrier, boolean usesDatagrams, long nowNanos) {
        long packetNumber = nextPacketNumber;
        dataSendNanos = nowNanos;
        // A packet of the stream is no larger than a datagram while both are used, so that shares of packets are shares
        // of bytes.
        long maxBytes = Math.clamp(
                usesDatagrams ? 0 : getWindowBytes() / MIN_PACKETS_PER_WINDOW,
                Carrier.DATAGRAM.getMaxPacketBytes() - ParityEncoder.HEADER_BYTES,
                Carrier.STREAM.getMaxPacketBytes());
        beginPacket(PacketType.DATA);
        List<Fragment> fragments = queue.fillPacket(packet, (int) maxBytes);
        boolean sizeProbe = carrier == Carrier.DATAGRAM && padsNextDatagram;
        if (sizeProbe) {
            padToSizeProbe(nowNanos);
        }
        sendPacket(carrier, fragments, nowNanos);
        if (carrier == Carrier.DATAGRAM) {
            pacer.recordDatagram(packet.size(), getWindowBytes(), rttNanos, nowNanos);
            // On a full link, parity would take capacity from data.
            if (!isLinkFull(nowNanos) && !sizeProbe) {
                parity.addPacket(packetNumber, packet, nowNanos);
            }
            if (parity.isGroupFull()) {
                sendParity();
            }
        }
    }

    private void sendParity() {
        parity.finishGroup(lossRate, packet, sink);
    }

    /** Returns the time until the next probe, or {@link Long#MAX_VALUE} if the sender does not depend on an acknowledgement. */
    private long probeIfDue(long nowNanos) {
        if (!(isWindowFull() && !queue.isEmpty()) && !(flight.hasFragments() && carriers.isLinkLossy(nowNanos))) {
            return Long.MAX_VALUE;
        }
        Carrier carrier = monitor.passesSmallDatagrams(nowNanos) ? Carrier.DATAGRAM : Carrier.STREAM;
        long idleNanos = nowNanos - (carrier == Carrier.DATAGRAM ? datagramSendNanos : streamSendNanos);
        if (idleNanos < PROBE_INTERVAL_NANOS) {
            return PROBE_INTERVAL_NANOS - idleNanos;
        }
        if (carrier == Carrier.DATAGRAM || sink.isStreamWritable()) {
            sendProbe(carrier, nowNanos);
        }
        return PROBE_INTERVAL_NANOS;
    }

    private void sendProbe(Carrier carrier, long nowNanos) {
        beginPacket(PacketType.DATA);
        sendPacket(carrier, List.of(), nowNanos);
    }

    private void beginPacket(int type) {
        packet.clear();
        packet.writeByte(type);
        packet.writeVarLong(nextPacketNumber);
    }

    private void sendPacket(Carrier carrier, List<Fragment> fragments, long nowNanos) {
        flight.addPacket(new FlightTracker.SentPacket(nextPacketNumber++, carrier, nowNanos, packet.size(), fragments));
        if (carrier == Carrier.DATAGRAM) {
            datagramSendNanos = nowNanos;
        } else {
            streamSendNanos = nowNanos;
        }
        monitor.recordSentPacket(carrier, nowNanos);
        sink.sendPacket(carrier, packet);
    }

    private long getWindowBytes() {
        return window == null ? CongestionWindow.MAX_BYTES : window.getBytes();
    }

    private boolean isLinkFull(long nowNanos) {
        return window != null && window.isLinkFull(nowNanos);
    }

    private boolean isWindowFull() {
        return flight.getFlightBytes() >= getWindowBytes();
    }

    /** Returns the bytes of the frames that wait for the window. */
    public long getQueuedBytes() {
        return queue.getQueuedBytes();
    }

    public SessionStatus getStatus(long nowNanos) {
        return new SessionStatus(
                monitor.isStreamOpen(),
                monitor.passesFullSizeDatagrams(nowNanos),
                carriers.isLinkLossy(nowNanos),
                window == null ? 0 : window.getQueueDelayNanos());
    }
}
