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
final class SessionSockets implements PacketSink {
    /** Handles an authentic packet, which is valid only during the call. */
    @FunctionalInterface
    interface PacketHandler {
        void onPacket(Carrier carrier, ByteReader packet);
    }

    private final Channel connection;
    private final DatagramEndpoint endpoint;
    private final DatagramCipher cipher;
    private final PacketHandler handler;

    /** The dialer sends to the address that it dialed. The acceptor answers to the source of the latest authentic datagram. */
    private final boolean dialer;

    private InetSocketAddress datagramAddress;
    private boolean flushNeeded;

    SessionSockets(
            Channel connection, DatagramEndpoint endpoint, Handshake handshake, boolean dialer, PacketHandler handler) {
        this.connection = connection;
        this.endpoint = endpoint;
        this.dialer = dialer;
        this.handler = handler;
        var dialerHeader =
                new DatagramHeader(handshake.sourceNode(), handshake.destinationNode(), handshake.sessionId());
        DatagramHeader outboundHeader = dialer ? dialerHeader : dialerHeader.reverseDirection();
        cipher = new DatagramCipher(outboundHeader, handshake.datagramKey());
        datagramAddress = (InetSocketAddress) connection.remoteAddress();
        endpoint.addHandler(outboundHeader.reverseDirection(), this::onDatagram, connection);
    }

    private void onDatagram(DatagramPacket datagram) {
        ByteReader packet = cipher.decryptPacket(datagram.content());
        if (packet == null) {
            return;
        }
        if (!dialer) {
            datagramAddress = datagram.sender();
        }
        try {
            handler.onPacket(Carrier.DATAGRAM, packet);
        } catch (RuntimeException exception) {
            connection.pipeline().fireExceptionCaught(exception);
        }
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
        return connection.isWritable();
    }

    void flushPackets() {
        endpoint.flushDatagrams();
        if (flushNeeded) {
            flushNeeded = false;
            connection.flush();
        }
    }
}
