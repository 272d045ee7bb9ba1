package io.sagaledger.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.FrameConsumer;
import io.sagaledger.transport.session.SessionReceiver;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection: checks the handshake, then delivers and acknowledges the session's frames. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class InboundSession extends SimpleChannelInboundHandler<StreamRecord> {
    private static final Logger LOG = LoggerFactory.getLogger(InboundSession.class);

    private record Accepted(int sourceNode, SessionSockets sockets, SessionReceiver receiver) {}

    private final TransportConfig config;
    private final DatagramEndpoint endpoint;
    private final FrameReceiver frames;
    private final SilenceDetector silence;
    private @Nullable Accepted accepted;

    InboundSession(TransportConfig config, DatagramEndpoint endpoint, FrameReceiver frames, SilenceDetector silence) {
        this.config = config;
        this.endpoint = endpoint;
        this.frames = frames;
        this.silence = silence;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, StreamRecord record) {
        if (!context.channel().isOpen()) {
            return;
        }
        if (accepted == null) {
            checkHandshake(context, record.payload());
        } else {
            onPacket(Carrier.STREAM, record.payload());
        }
    }

    private void onPacket(Carrier carrier, ByteReader packet) {
        silence.recordInput();
        Objects.requireNonNull(accepted).receiver().onPacket(carrier, packet, System.nanoTime());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (accepted != null) {
            accepted.sockets().flushPackets();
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
        int sourceNode = handshake.sourceNode();
        var sockets = new SessionSockets(context.channel(), endpoint, handshake, false, this::onPacket);
        FrameConsumer consumer =
                (laneCode, worker, payload) -> frames.onFrame(sourceNode, Lane.fromCode(laneCode), worker, payload);
        accepted = new Accepted(sourceNode, sockets, new SessionReceiver(sockets, consumer, System.nanoTime()));
        silence.recordInput();
        context.pipeline().get(StreamRecordDecoder.class).allowDataPackets();
        context.writeAndFlush(StreamRecord.encode(
                StreamRecord.ACCEPTANCE, config.description().get(), context.alloc()));
    }

    private @Nullable String findRefusal(Handshake offered, @Nullable SslHandler tls) {
        String sourceName = config.getNodeName(offered.sourceNode());
        if (tls != null && !PeerTls.hasPeerName(tls, sourceName)) {
            return "the dialer's certificate lacks the DNS name " + sourceName;
        }
        return offered.findMismatch(config);
    }

    private static void refuseConnection(ChannelHandlerContext context, String reason) {
        context.writeAndFlush(
                StreamRecord.encode(StreamRecord.HANDSHAKE, reason.getBytes(StandardCharsets.UTF_8), context.alloc()));
        context.close();
    }
}
