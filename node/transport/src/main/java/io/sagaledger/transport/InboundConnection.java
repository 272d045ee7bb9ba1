package io.sagaledger.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import io.sagaledger.codec.MalformedDataException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection: checks the handshake, delivers frames and confirms that they arrive. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class InboundConnection extends SimpleChannelInboundHandler<Frame> {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

    private final TransportConfig config;
    private final FrameReceiver receiver;
    private @Nullable Handshake handshake;
    private long nextConfirmationNanos = System.nanoTime();

    InboundConnection(TransportConfig config, FrameReceiver receiver) {
        this.config = config;
        this.receiver = receiver;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        if (!context.channel().isOpen()) {
            return;
        }
        if (handshake == null) {
            checkHandshake(context, frame.payload());
        } else if (!frame.isControl()) {
            receiver.onFrame(handshake.sourceNode(), handshake.lane(), frame.worker(), frame.payload());
        }
    }

    /** Confirms only after a read, so the dialer also detects a connection that works in just one direction. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (handshake != null
                && nowNanos - nextConfirmationNanos >= 0
                && context.channel().isWritable()) {
            nextConfirmationNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(config.getKeepaliveIntervalMillis());
            context.writeAndFlush(Frame.KEEPALIVE.encode(context.alloc()));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The dialer reports refusals and lost connections, once per outage.
        if (cause instanceof IOException
                || cause instanceof ReadTimeoutException
                || cause.getCause() instanceof SSLException
                || handshake == null) {
            LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
        } else {
            LOG.warn(
                    "Closing the connection from {}: {}", config.getNodeName(handshake.sourceNode()), cause.toString());
        }
        context.close();
    }

    private void checkHandshake(ChannelHandlerContext context, byte[] payload) {
        try {
            Handshake offered = Handshake.decode(payload);
            String refusal = findRefusal(offered, context.pipeline().get(SslHandler.class));
            if (refusal == null) {
                handshake = offered;
                context.pipeline().get(FrameDecoder.class).allowDataFrames();
            } else {
                refuseConnection(context, refusal);
            }
        } catch (MalformedDataException exception) {
            refuseConnection(context, "invalid handshake: " + exception.getMessage());
        }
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
                Frame.createControl(reason.getBytes(StandardCharsets.UTF_8)).encode(context.alloc()));
        context.close();
    }
}
