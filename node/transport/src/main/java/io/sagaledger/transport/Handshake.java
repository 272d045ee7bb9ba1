package io.sagaledger.transport;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The dialer's first frame. The acceptor answers with a keepalive, or with the text of its refusal. */
record Handshake(String clusterId, String sharedSettings, int sourceNode, int destinationNode, Lane lane) {
    static final int PROTOCOL_VERSION = 1;

    static Handshake decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        int version = reader.readInt();
        if (version != PROTOCOL_VERSION) {
            throw new MalformedDataException(
                    "peer protocol version=%d, expected %d".formatted(version, PROTOCOL_VERSION));
        }
        return new Handshake(
                reader.readString(),
                reader.readString(),
                reader.readVarInt(),
                reader.readVarInt(),
                Lane.values()[reader.readByte()]);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(PROTOCOL_VERSION);
        writer.writeString(clusterId);
        writer.writeString(sharedSettings);
        writer.writeVarLong(sourceNode);
        writer.writeVarLong(destinationNode);
        writer.writeByte(lane.ordinal());
        return writer.toByteArray();
    }

    /** Returns why {@code acceptor} must refuse this handshake, or null. The text discloses none of the expected secrets. */
    @Nullable
    String findMismatch(TransportConfig acceptor) {
        if (!clusterId.equals(acceptor.clusterId())) {
            return "the nodes have different cluster ids";
        }
        if (!sharedSettings.equals(acceptor.sharedSettings())) {
            return "the nodes have different cluster-wide settings";
        }
        if (destinationNode != acceptor.node()) {
            return "the address configured for %s belongs to %s"
                    .formatted(acceptor.getNodeName(destinationNode), acceptor.getNodeName(acceptor.node()));
        }
        return null;
    }
}
