package io.sagaledger.transport;

import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity and network settings of a {@link PeerTransport}.
 *
 * @param sharedSettings the settings that must be equal on all nodes; a peer with another value is refused
 * @param description opaque bytes that describe this node to each peer that connects, at most 4 KiB
 * @param wideAreaPeers tells whether a node is in another site; only traffic to those has congestion control and datagrams
 * @param nodeNames maps a node id to its name in logs, in proxy requests and in certificates
 * @param proxyAddresses maps a node id to the HTTP proxy through which connections to it are tunnelled; datagrams go to the same port
 * @param tls supplies the certificates of each new connection; null for cleartext
 * @param silenceTimeoutMillis how long a connection may deliver nothing before it is replaced
 * @param recoveryId the forced recovery to which the node belongs; see {@link FrameReceiver#onFrameOfOtherRecovery}
 */
public record TransportConfig(
        String clusterId,
        String sharedSettings,
        int node,
        Supplier<byte[]> description,
        IntPredicate wideAreaPeers,
        IntFunction<String> nodeNames,
        IntFunction<Optional<InetSocketAddress>> proxyAddresses,
        @Nullable Supplier<PeerTls> tls,
        long silenceTimeoutMillis,
        long recoveryId) {
    public static final long DEFAULT_SILENCE_TIMEOUT_MILLIS = 3_000;
    private static final int KEEPALIVES_PER_TIMEOUT = 8;

    long getKeepaliveIntervalNanos() {
        return TimeUnit.MILLISECONDS.toNanos(silenceTimeoutMillis) / KEEPALIVES_PER_TIMEOUT;
    }

    String getNodeName(int nodeId) {
        return nodeNames.apply(nodeId);
    }
}
