package io.sagaledger.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.wire.AcceptanceMessage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection: checks the handshake, then passes the packets to their session. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class InboundConnection extends SimpleChannelInboundHandler<StreamRecord> {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

    private final TransportConfig config;
    private final Acceptor acceptor;
    private final IdleTimeout handshakeTimeout;
    private @Nullable Accepted accepted;
    private boolean refused;

    private record Accepted(int sourceNode, InboundSession session) {}

    InboundConnection(TransportConfig config, Acceptor acceptor, Channel channel) {
        this.config = config;
        this.acceptor = acceptor;
        handshakeTimeout = new IdleTimeout(channel.eventLoop(), config.silenceTimeoutMillis(), channel::close);
        channel.closeFuture().addListener(_ -> handshakeTimeout.cancel());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, StreamRecord record) {
        if (refused || !context.channel().isOpen()) {
            return;
        }
        if (accepted == null) {
            checkHandshake(context, record.payload());
        } else {
            accepted.session().onPacket(Carrier.STREAM, record.payload());
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (accepted != null) {
            accepted.session().onReadComplete(Carrier.STREAM);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The dialer reports refusals and lost connections, once per outage.
        if (cause instanceof IOException || cause.getCause() instanceof SSLException || accepted == null) {
            LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
        } else {
            LOG.warn("Closing the connection from {}: {}", config.getNodeName(accepted.sourceNode()), cause.toString());
        }
        context.close();
    }

    private void checkHandshake(ChannelHandlerContext context, ByteReader payload) {
        try {
            if (Handshake.predatesNegotiation(payload)) {
                acceptor.reportOutdatedPeer(context.channel().remoteAddress());
                refuseConnection(context, Acceptor.OUTDATED_PEER_REASON);
                return;
            }
            Handshake offered = Handshake.readFrom(payload);
            String refusal = findRefusal(offered, context.pipeline().get(SslHandler.class));
            if (refusal == null) {
                acceptHandshake(context, offered);
            } else {
                refuseConnection(context, refusal);
            }
        } catch (MalformedDataException exception) {
            refuseConnection(context, "invalid handshake: " + exception.getMessage());
        }
    }

    private void acceptHandshake(ChannelHandlerContext context, Handshake handshake) {
        InboundSession session = acceptor.openSession(handshake, context.channel());
        if (session == null) {
            refuseConnection(context, "the session has ended");
            return;
        }
        accepted = new Accepted(handshake.sourceNode(), session);
        handshakeTimeout.cancel();
        context.pipeline().get(StreamRecordDecoder.class).allowDataPackets();
        var acceptance = AcceptanceMessage.newBuilder()
                .setProtocolVersion(handshake
                        .versions()
                        .findCommonVersion(ProtocolVersions.SUPPORTED)
                        .orElseThrow())
                .setDescription(ByteString.copyFrom(config.description().get()))
                .build();
        context.writeAndFlush(StreamRecord.encode(StreamRecord.ACCEPTANCE, acceptance.toByteArray(), context.alloc()));
    }

    private @Nullable String findRefusal(Handshake offered, @Nullable SslHandler tls) {
        String sourceName = config.getNodeName(offered.sourceNode());
        if (tls != null && !PeerTls.hasPeerName(tls, sourceName)) {
            return "the dialer's certificate lacks the DNS name " + sourceName;
        }
        return offered.findMismatch(config);
    }

    private void refuseConnection(ChannelHandlerContext context, String reason) {
        refused = true;
        context.writeAndFlush(
                StreamRecord.encode(StreamRecord.HANDSHAKE, reason.getBytes(StandardCharsets.UTF_8), context.alloc()));
        context.close();
    }
}
