package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's UDP socket, which all of its sessions share. It discards a datagram of no session. Used on the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write is a lost datagram.
final class DatagramEndpoint extends SimpleChannelInboundHandler<DatagramPacket> {
    interface Handler {
        void onDatagram(DatagramPacket datagram);

        /** Follows the last datagram of a poll. */
        void onReadComplete();
    }

    private static final Logger LOG = LoggerFactory.getLogger(DatagramEndpoint.class);

    private final Map<DatagramHeader, Handler> handlers = new HashMap<>();
    private final Set<Handler> handlersWithInput = new LinkedHashSet<>();
    private @Nullable Channel channel;
    private boolean flushNeeded;

    void addHandler(DatagramHeader header, Handler handler) {
        handlers.put(header, handler);
    }

    void removeHandler(DatagramHeader header) {
        handlersWithInput.remove(handlers.remove(header));
    }

    /** Takes ownership of {@code datagram}. It is lost if the socket is not bound or its buffer is full. */
    void writeDatagram(ByteBuf datagram, InetSocketAddress destination) {
        if (channel != null && channel.isWritable()) {
            channel.write(new DatagramPacket(datagram, destination), channel.voidPromise());
            flushNeeded = true;
        } else {
            datagram.release();
        }
    }

    void flushDatagrams() {
        if (flushNeeded && channel != null) {
            flushNeeded = false;
            channel.flush();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
        Handler handler = handlers.get(DatagramHeader.findHeader(datagram.content()));
        if (handler != null) {
            handlersWithInput.add(handler);
            handler.onDatagram(datagram);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        handlersWithInput.forEach(Handler::onReadComplete);
        handlersWithInput.clear();
        flushDatagrams();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Lost a datagram", cause);
    }
}
