package io.sagaledger.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.transport.wire.HandshakeMessage;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The dialer's first record, which opens or resumes a session. It is padded to several segments, so that its acceptance shows that
 * the connection carries full-size packets.
 *
 * @param versions those that the dialer supports
 * @param sessionId identifies the session in its datagrams
 * @param datagramKey encrypts and authenticates those datagrams; random for each session, and as secret as the connection
 * @param resumesSession whether the connection replaces an earlier one of the same session
 */
@SuppressWarnings("ArrayRecordComponent") // Handshakes are never compared.
record Handshake(
        ProtocolVersions versions,
        String clusterId,
        String sharedSettings,
        int sourceNode,
        int destinationNode,
        int sessionId,
        byte[] datagramKey,
        boolean resumesSession,
        long recoveryId) {
    private static final SecureRandom RANDOM = new SecureRandom();

    static Handshake createRandom(TransportConfig config, int destinationNode) {
        byte[] key = new byte[DatagramCipher.KEY_BYTES];
        RANDOM.nextBytes(key);
        return new Handshake(
                ProtocolVersions.SUPPORTED,
                config.clusterId(),
                config.sharedSettings(),
                config.node(),
                destinationNode,
                RANDOM.nextInt(),
                key,
                false,
                config.recoveryId());
    }

    Handshake toResumption() {
        return new Handshake(
                versions,
                clusterId,
                sharedSettings,
                sourceNode,
                destinationNode,
                sessionId,
                datagramKey,
                true,
                recoveryId);
    }

    /** Returns the header of the datagrams that the dialer sends. */
    DatagramHeader getDialerHeader() {
        return new DatagramHeader(sourceNode, destinationNode, sessionId);
    }

    /** Returns whether {@code record} is the handshake of release 0.4.0 or an earlier one. It does not advance {@code record}. */
    static boolean predatesNegotiation(ByteReader record) {
        return record.duplicate().readInt() < ProtocolVersions.FIRST_NEGOTIATED;
    }

    static Handshake readFrom(ByteReader reader) {
        reader.readInt();
        HandshakeMessage message;
        try {
            message = HandshakeMessage.parseFrom(reader.readBytes());
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException(exception.toString());
        }
        var handshake = new Handshake(
                new ProtocolVersions(message.getMinProtocolVersion(), message.getMaxProtocolVersion()),
                message.getClusterId(),
                message.getSharedSettings(),
                message.getSourceNode(),
                message.getDestinationNode(),
                message.getSessionId(),
                message.getDatagramKey().toByteArray(),
                message.getResumesSession(),
                message.getRecoveryId());
        if (handshake.sourceNode < 0 || handshake.destinationNode < 0) {
            throw new MalformedDataException("sourceNode=%d or destinationNode=%d is negative"
                    .formatted(handshake.sourceNode, handshake.destinationNode));
        }
        if (handshake.datagramKey.length != DatagramCipher.KEY_BYTES) {
            throw new MalformedDataException("datagramKey has length=%d, expected %d"
                    .formatted(handshake.datagramKey.length, DatagramCipher.KEY_BYTES));
        }
        return handshake;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        // A release without negotiation reads this as the only version, and tells the dialer why it refuses.
        writer.writeInt(ProtocolVersions.FIRST_NEGOTIATED);
        writer.writeBytes(HandshakeMessage.newBuilder()
                .setMinProtocolVersion(versions.min())
                .setMaxProtocolVersion(versions.max())
                .setClusterId(clusterId)
                .setSharedSettings(sharedSettings)
                .setSourceNode(sourceNode)
                .setDestinationNode(destinationNode)
                .setSessionId(sessionId)
                .setDatagramKey(ByteString.copyFrom(datagramKey))
                .setResumesSession(resumesSession)
                .setRecoveryId(recoveryId)
                .build()
                .toByteArray());
        return Arrays.copyOf(writer.toByteArray(), Math.max(writer.size(), StreamRecord.MAX_HANDSHAKE_BYTES));
    }

    /** Returns why {@code acceptor} must refuse this handshake, or null. The text discloses none of the expected secrets. */
    @Nullable
    String findMismatch(TransportConfig acceptor) {
        if (versions.findCommonVersion(ProtocolVersions.SUPPORTED).isEmpty()) {
            return "the dialer supports peer protocol versions %s and the acceptor %s; upgrade through a release that has a version of each"
                    .formatted(versions, ProtocolVersions.SUPPORTED);
        }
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
