package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.socket.DatagramPacket;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.PacketSink;
import java.net.InetSocketAddress;

/** Connects one end of a session to its TCP connection and to the node's UDP socket. Used on the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class SessionSockets implements PacketSink, DatagramEndpoint.Handler {
    /** Handles an authentic packet, which is valid only during the call. */
    @FunctionalInterface
    interface PacketHandler {
        void onPacket(Carrier carrier, ByteReader packet);

        /** Follows the last packet of a poll. */
        default void onReadComplete(Carrier carrier) {}
    }

    private final DatagramEndpoint endpoint;
    private final DatagramCipher cipher;
    private final PacketHandler handler;
    private final DatagramHeader inboundHeader;

    /** The dialer sends to the address that it dialed. The acceptor answers to the source of the latest authentic datagram. */
    private final boolean dialer;

    /** The latest connection, which may be closed. */
    private Channel connection;

    private boolean connectionClosed;
    private InetSocketAddress datagramAddress;
    private boolean flushNeeded;

    SessionSockets(
            Channel connection, DatagramEndpoint endpoint, Handshake handshake, boolean dialer, PacketHandler handler) {
        this.connection = connection;
        this.endpoint = endpoint;
        this.dialer = dialer;
        this.handler = handler;
        DatagramHeader dialerHeader = handshake.getDialerHeader();
        DatagramHeader outboundHeader = dialer ? dialerHeader : dialerHeader.reverseDirection();
        cipher = new DatagramCipher(outboundHeader, handshake.datagramKey());
        datagramAddress = (InetSocketAddress) connection.remoteAddress();
        inboundHeader = outboundHeader.reverseDirection();
        endpoint.addHandler(inboundHeader, this);
    }

    void replaceConnection(Channel replacement) {
        closeConnection();
        connection = replacement;
        connectionClosed = false;
        if (dialer) {
            datagramAddress = (InetSocketAddress) replacement.remoteAddress();
        }
    }

    /** Takes effect at once, although TLS keeps the channel open until it has written its last record. */
    void closeConnection() {
        connectionClosed = true;
        connection.close();
    }

    void close() {
        endpoint.removeHandler(inboundHeader);
        closeConnection();
    }

    @Override
    public void onReadComplete() {
        handler.onReadComplete(Carrier.DATAGRAM);
    }

    @Override
    public void onDatagram(DatagramPacket datagram) {
        ByteReader packet = cipher.decryptPacket(datagram.content());
        if (packet == null) {
            return;
        }
        if (!dialer) {
            datagramAddress = datagram.sender();
        }
        handler.onPacket(Carrier.DATAGRAM, packet);
    }

    @Override
    public void sendPacket(Carrier carrier, ByteWriter packet) {
        if (carrier == Carrier.DATAGRAM) {
            endpoint.writeDatagram(cipher.encryptPacket(packet, connection.alloc()), datagramAddress);
        } else {
            connection.write(
                    StreamRecord.encode(StreamRecord.PACKET, packet.getArray(), packet.size(), connection.alloc()),
                    connection.voidPromise());
            flushNeeded = true;
        }
    }

    @Override
    public boolean isStreamWritable() {
        return !connectionClosed && connection.isWritable();
    }

    void flushPackets() {
        endpoint.flushDatagrams();
        if (flushNeeded) {
            flushNeeded = false;
            connection.flush();
        }
    }
}
