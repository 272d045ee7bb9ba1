package io.sagaledger.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.transport.session.SegmentLimit;
import io.sagaledger.transport.wire.AcceptanceMessage;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One TCP connection that this node dials: reads the acceptor's records and reports how it ends. Used on the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle each result.
final class OutboundConnection extends SimpleChannelInboundHandler<StreamRecord> {
    enum Failure {
        /** The connection could not be opened, or was closed. */
        CLOSED,
        /** The connection was open but delivered nothing. */
        TIMEOUT,
        /** The acceptor refused the handshake. */
        REFUSED
    }

    /** Is not called after {@link #onFailed} or {@link OutboundConnection#close}. */
    interface Listener {
        void onAccepted(Channel channel, Handshake handshake, byte[] description);

        void onAcknowledgement(ByteReader packet);

        void onWritable();

        void onFailed(Failure failure, String reason);
    }

    private final Handshake handshake;
    private Listener listener;
    private @Nullable Channel channel;
    private @Nullable IdleTimeout handshakeTimeout;
    private boolean accepted;
    private boolean closed;

    OutboundConnection(Handshake handshake, Listener listener) {
        this.handshake = handshake;
        this.listener = listener;
    }

    void dialPeer(Dialer dialer, SegmentLimit segmentLimit) {
        ChannelFuture connected = dialer.dialPeer(handshake, segmentLimit, this);
        channel = connected.channel();
        connected.addListener(_ -> {
            if (!connected.isSuccess()) {
                reportFailure(
                        Failure.CLOSED, "cannot connect: " + connected.cause().getMessage());
            } else if (!closed) {
                handshakeTimeout =
                        dialer.startIdleTimeout(() -> reportFailure(Failure.TIMEOUT, "the handshake timed out"));
                connected
                        .channel()
                        .closeFuture()
                        .addListener(_ -> reportFailure(Failure.CLOSED, "the connection was closed"));
            }
        });
    }

    void setListener(Listener replacement) {
        listener = replacement;
    }

    boolean isAccepted() {
        return accepted;
    }

    void close() {
        closed = true;
        cancelHandshakeTimeout();
        if (channel != null) {
            channel.close();
        }
    }

    private void cancelHandshakeTimeout() {
        if (handshakeTimeout != null) {
            handshakeTimeout.cancel();
        }
    }

    private void reportFailure(Failure failure, String reason) {
        if (!closed) {
            close();
            listener.onFailed(failure, reason);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, StreamRecord record)
            throws InvalidProtocolBufferException {
        if (closed) {
            return;
        }
        if (accepted) {
            listener.onAcknowledgement(record.payload());
        } else if (record.type() == StreamRecord.ACCEPTANCE) {
            checkAcceptance(context.channel(), AcceptanceMessage.parseFrom(record.copyPayload()));
        } else {
            String text = new String(record.copyPayload(), StandardCharsets.UTF_8);
            reportFailure(Failure.REFUSED, "refused: " + text.replaceAll("\\P{Print}", "?"));
        }
    }

    private void checkAcceptance(Channel connection, AcceptanceMessage acceptance) {
        if (!handshake.versions().containsVersion(acceptance.getProtocolVersion())) {
            reportFailure(
                    Failure.REFUSED,
                    "the acceptor selected peer protocol version=%d, expected %s"
                            .formatted(acceptance.getProtocolVersion(), handshake.versions()));
            return;
        }
        accepted = true;
        cancelHandshakeTimeout();
        listener.onAccepted(connection, handshake, acceptance.getDescription().toByteArray());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!closed && context.channel().isWritable()) {
            listener.onWritable();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion && !completion.isSuccess()) {
            Throwable cause = completion.cause();
            reportFailure(
                    Failure.CLOSED, "the TLS handshake failed: " + Objects.requireNonNullElse(cause.getCause(), cause));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportFailure(Failure.CLOSED, cause.toString());
    }
}
