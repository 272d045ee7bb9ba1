package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The certificates of a connection's TLS handshake, which its session checks again when the node has loaded other TLS files. Used on the event loop. */
final class PeerAuthentication {
    private static final AttributeKey<PeerTls> HANDSHAKE_TLS =
            AttributeKey.valueOf(PeerAuthentication.class, "handshakeTls");

    private final @Nullable Supplier<PeerTls> currentTls;
    private final @Nullable PeerTls handshakeTls;
    private final List<X509Certificate> peerChain;
    private final Instant handshakeTime = Instant.now();
    private @Nullable PeerTls verifiedTls;
    private boolean trusted = true;

    /** {@code connection} must have completed its handshake. */
    PeerAuthentication(TransportConfig config, Channel connection) {
        currentTls = config.tls();
        handshakeTls = connection.attr(HANDSHAKE_TLS).get();
        verifiedTls = handshakeTls;
        peerChain = readPeerChain(connection.pipeline().get(SslHandler.class));
    }

    /** Returns the current certificates, and records them as those of {@code connection}'s handshake. */
    static PeerTls selectTls(Supplier<PeerTls> currentTls, Channel connection) {
        PeerTls tls = currentTls.get();
        connection.attr(HANDSHAKE_TLS).set(tls);
        return tls;
    }

    /** Returns whether the node has loaded other TLS files since the handshake. */
    boolean isOutdated() {
        return currentTls != null && !currentTls.get().equals(handshakeTls);
    }

    /** Returns whether the next {@link #isTrusted} verifies signatures. */
    boolean needsVerification() {
        return currentTls != null && !currentTls.get().equals(verifiedTls);
    }

    /** Verifies the peer's chain once per reload, as of the handshake, so that an expiry ends no session. */
    boolean isTrusted() {
        if (currentTls != null && needsVerification()) {
            verifiedTls = currentTls.get();
            trusted = verifiedTls.trustsChain(peerChain, handshakeTime);
        }
        return trusted;
    }

    private static List<X509Certificate> readPeerChain(@Nullable SslHandler handler) {
        try {
            return handler == null
                    ? List.of()
                    : Arrays.stream(handler.engine().getSession().getPeerCertificates())
                            .map(X509Certificate.class::cast)
                            .toList();
        } catch (SSLPeerUnverifiedException _) {
            return List.of();
        }
    }
}
