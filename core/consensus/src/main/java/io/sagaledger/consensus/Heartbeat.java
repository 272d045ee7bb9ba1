package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * What a heartbeat adds to a {@link Frame}: the measurements from which a node learns that a link is full, or that its own network
 * or speed is worse than that of its peers.
 *
 * @param number counts the heartbeats on this link, so that the destination can count the lost ones
 * @param inboundLossPermille the share of the destination's heartbeats that the sender missed
 * @param inboundBacklogMillis how much longer than its heartbeats the destination's other frames take
 * @param senderQuality the quality of all of the sender's links together
 * @param senderDelayMillis see {@link StragglerDetector#getRecentDelayMillis}
 * @param senderDegraded see {@link DegradationDetector}
 */
record Heartbeat(
        long number,
        int inboundLossPermille,
        int inboundBacklogMillis,
        NetworkQuality senderQuality,
        int senderDelayMillis,
        boolean senderDegraded) {
    static final Heartbeat NONE = new Heartbeat(0, 0, 0, NetworkQuality.UNKNOWN, 0, false);

    static Heartbeat readFrom(ByteReader reader) {
        return new Heartbeat(
                Fields.readCounter(reader),
                reader.readVarInt(),
                reader.readVarInt(),
                new NetworkQuality(reader.readVarInt(), reader.readVarInt(), reader.readVarInt()),
                reader.readVarInt(),
                reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(number);
        writer.writeVarLong(inboundLossPermille);
        writer.writeVarLong(inboundBacklogMillis);
        writer.writeVarLong(senderQuality.roundTripMillis());
        writer.writeVarLong(senderQuality.lossPermille());
        writer.writeVarLong(senderQuality.backlogMillis());
        writer.writeVarLong(senderDelayMillis);
        writer.writeBoolean(senderDegraded);
    }
}
