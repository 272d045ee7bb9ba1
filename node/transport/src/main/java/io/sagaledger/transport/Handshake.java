package io.sagaledger.transport;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The dialer's first record, which opens or resumes a session. It is padded to several segments, so that its acceptance shows that
 * the connection carries full-size packets.
 *
 * @param sessionId identifies the session in its datagrams
 * @param datagramKey encrypts and authenticates those datagrams; random for each session, and as secret as the connection
 * @param resumesSession whether the connection replaces an earlier one of the same session
 */
@SuppressWarnings("ArrayRecordComponent") // Handshakes are never compared.
record Handshake(
        String clusterId,
        String sharedSettings,
        int sourceNode,
        int destinationNode,
        int sessionId,
        byte[] datagramKey,
        boolean resumesSession) {
    static final int PROTOCOL_VERSION = 3;

    private static final SecureRandom RANDOM = new SecureRandom();

    static Handshake createRandom(TransportConfig config, int destinationNode) {
        byte[] key = new byte[DatagramCipher.KEY_BYTES];
        RANDOM.nextBytes(key);
        return new Handshake(
                config.clusterId(),
                config.sharedSettings(),
                config.node(),
                destinationNode,
                RANDOM.nextInt(),
                key,
                false);
    }

    Handshake toResumption() {
        return new Handshake(clusterId, sharedSettings, sourceNode, destinationNode, sessionId, datagramKey, true);
    }

    /** Returns the header of the datagrams that the dialer sends. */
    DatagramHeader getDialerHeader() {
        return new DatagramHeader(sourceNode, destinationNode, sessionId);
    }

    static Handshake readFrom(ByteReader reader) {
        int version = reader.readInt();
        if (version != PROTOCOL_VERSION) {
            throw new MalformedDataException(
                    "the dialer has peer protocol version=%d and the acceptor has version=%d; stop all nodes and start them with one release"
                            .formatted(version, PROTOCOL_VERSION));
        }
        var handshake = new Handshake(
                reader.readString(),
                reader.readString(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readInt(),
                reader.readBytes(),
                reader.readBoolean());
        if (handshake.datagramKey.length != DatagramCipher.KEY_BYTES) {
            throw new MalformedDataException("datagramKey has length=%d, expected %d"
                    .formatted(handshake.datagramKey.length, DatagramCipher.KEY_BYTES));
        }
        return handshake;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(PROTOCOL_VERSION);
        writer.writeString(clusterId);
        writer.writeString(sharedSettings);
        writer.writeVarLong(sourceNode);
        writer.writeVarLong(destinationNode);
        writer.writeInt(sessionId);
        writer.writeBytes(datagramKey);
        writer.writeBoolean(resumesSession);
        return Arrays.copyOf(writer.toByteArray(), Math.max(writer.size(), StreamRecord.MAX_HANDSHAKE_BYTES));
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
