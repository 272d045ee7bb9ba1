package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The receiving end of a session. It has no timer: it acknowledges only when packets arrive, so that every acknowledgement
 * measures the round trip, and the sender sends a probe if it needs one sooner.
 */
public final class SessionReceiver {
    static final long STREAM_ACK_INTERVAL_NANOS = 25 * SessionLimits.MILLISECOND_NANOS;

    /** For data that no congestion window waits for. A node has a session with every other, so prompt answers would be a third of its packets. */
    private static final long LAZY_ACK_INTERVAL_NANOS = 250 * SessionLimits.MILLISECOND_NANOS;

    /** Between sites, less than this cannot fill a link. Within a site there is no congestion control. */
    private static final long MIN_PROMPT_BYTES = 2 << 10;

    static final long DATAGRAM_ACK_INTERVAL_NANOS = 10 * SessionLimits.MILLISECOND_NANOS;
    private static final long MAX_UNACKNOWLEDGED_BYTES = 512 << 10;

    /** The sender needlessly retransmits a packet whose range is discarded before an acknowledgement of it arrives. */
    private static final int MAX_ACK_RANGES = 48;

    private final PacketSink sink;
    private final FrameConsumer consumer;
    private final List<FrameAssembler> assemblers;
    private final RangeSet packetNumbers = new RangeSet();
    private final ParityDecoder parityDecoder = new ParityDecoder();
    private final ByteWriter buffer = new ByteWriter();
    private final boolean wideArea;
    private long streamAckNanos;
    private boolean hasStreamProbe;

    /** Since the last acknowledgement on the stream, and in the interval before it. A busy link stays prompt while its bandwidth falls. */
    private long streamBytes;

    private long previousStreamBytes;
    private long nextDatagramAckNanos;
    private boolean hasNewStreamPacket;
    private boolean hasNewDatagram;
    private long unacknowledgedBytes;
    private long recoveredPacketCount;

    public SessionReceiver(PacketSink sink, FrameConsumer consumer, boolean wideArea, long nowNanos) {
        this.wideArea = wideArea;
        this.sink = sink;
        this.consumer = consumer;
        assemblers = IntStream.range(0, SessionLimits.LANE_COUNT)
                .mapToObj(laneCode -> new FrameAssembler(laneCode, consumer))
                .toList();
        streamAckNanos = nowNanos - LAZY_ACK_INTERVAL_NANOS;
        nextDatagramAckNanos = nowNanos;
    }

    /** Throws MalformedDataException, after which the session is unusable, if {@code packet} cannot be decoded. */
    public void onPacket(Carrier carrier, ByteReader packet) {
        unacknowledgedBytes += packet.getRemaining();
        streamBytes += carrier == Carrier.STREAM ? packet.getRemaining() : 0;
        if (packet.duplicate().readByte() != PacketType.PARITY) {
            readNumberedPacket(carrier, packet);
            hasNewStreamPacket |= carrier == Carrier.STREAM;
            hasNewDatagram |= carrier == Carrier.DATAGRAM;
            return;
        }
        packet.skipBytes(1);
        for (ByteReader recovered : parityDecoder.recoverPackets(packet)) {
            recoveredPacketCount += readNumberedPacket(carrier, recovered) ? 1 : 0;
        }
    }

    /** Returns false for a duplicate. */
    private boolean readNumberedPacket(Carrier carrier, ByteReader packet) {
        int start = packet.getPosition();
        int end = start + packet.getRemaining();
        int type = packet.readByte();
        long packetNumber = packet.readVarLong();
        if (packetNumbers.contains(packetNumber)) {
            return false;
        }
        switch (type) {
            case PacketType.DATA -> {
                hasStreamProbe |= carrier == Carrier.STREAM && !packet.hasRemaining();
                while (packet.hasRemaining() && packet.getArray()[packet.getPosition()] != PacketType.PADDING) {
                    assemblers.get(readLaneCode(packet)).readFragment(packet);
                }
            }
            case PacketType.UNRELIABLE_FRAME ->
                consumer.onFrame(readLaneCode(packet), packet.readVarInt(), packet.readBytes());
            default -> throw new MalformedDataException("packet type=%d is unknown".formatted(type));
        }
        if (carrier == Carrier.DATAGRAM) {
            parityDecoder.addPacket(packetNumber, packet.getArray(), start, end - start);
        }
        packetNumbers.addRange(packetNumber, packetNumber + 1);
        packetNumbers.retainLastRanges(MAX_ACK_RANGES);
        return true;
    }

    private static int readLaneCode(ByteReader packet) {
        int laneCode = packet.readByte();
        if (laneCode < 0 || laneCode >= SessionLimits.LANE_COUNT) {
            throw new MalformedDataException("laneCode=%d is unknown".formatted(laneCode));
        }
        return laneCode;
    }

    /**
     * Ends a read of {@code carrier}. Only its last packet is timed, because the earlier ones waited for this process, which the sender would
     * take for a queue in the network.
     */
    public void onReadComplete(Carrier carrier, long nowNanos) {
        if (carrier == Carrier.STREAM) {
            acknowledgeStream(nowNanos);
        } else {
            acknowledgeDatagrams(nowNanos);
        }
    }

    private void acknowledgeDatagrams(long nowNanos) {
        if (hasNewDatagram && nowNanos - nextDatagramAckNanos >= 0) {
            nextDatagramAckNanos = nowNanos + DATAGRAM_ACK_INTERVAL_NANOS;
            sendAcknowledgement(Carrier.DATAGRAM, nowNanos);
        }
        hasNewDatagram = false;
    }

    private void acknowledgeStream(long nowNanos) {
        boolean prompt = hasStreamProbe || (wideArea && Math.max(streamBytes, previousStreamBytes) >= MIN_PROMPT_BYTES);
        if (hasNewStreamPacket
                && (nowNanos - streamAckNanos >= (prompt ? STREAM_ACK_INTERVAL_NANOS : LAZY_ACK_INTERVAL_NANOS)
                        || unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES)
                && sink.isStreamWritable()) {
            streamAckNanos = nowNanos;
            hasStreamProbe = false;
            previousStreamBytes = streamBytes;
            streamBytes = 0;
            sendAcknowledgement(Carrier.STREAM, nowNanos);
        }
        hasNewStreamPacket = false;
    }

    /** An answer on the carrier of the packet tells the sender that this carrier works in both directions. */
    private void sendAcknowledgement(Carrier carrier, long nowNanos) {
        buffer.clear();
        new Acknowledgement(packetNumbers, recoveredPacketCount, nowNanos).writeTo(buffer);
        sink.sendPacket(carrier, buffer);
        unacknowledgedBytes = 0;
    }
}
