package io.sagaledger.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * Mutual TLS between nodes. A certificate identifies its node by a DNS subject alternative name equal to the node's name, such
 * as {@code s1n1}, so it stays valid when the node moves to another address.
 */
public final class PeerTls {
    private static final String PROTOCOL = "TLSv1.3";
    private static final int NO_PORT = -1;

    private final SslContext dialerContext;
    private final SslContext acceptorContext;

    /** Loads PEM files; {@code privateKey} is unencrypted PKCS#8. Uses BoringSSL where its native library loads. */
    public PeerTls(Path caCertificate, Path certificate, Path privateKey) throws SSLException {
        dialerContext = SslContextBuilder.forClient()
                .keyManager(certificate.toFile(), privateKey.toFile())
                .trustManager(caCertificate.toFile())
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(PROTOCOL)
                .build();
        acceptorContext = SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
                .trustManager(caCertificate.toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(PROTOCOL)
                .build();
    }

    SslHandler createDialerHandler(ByteBufAllocator allocator, String peerName) {
        return dialerContext.newHandler(allocator, peerName, NO_PORT);
    }

    SslHandler createAcceptorHandler(ByteBufAllocator allocator) {
        return acceptorContext.newHandler(allocator);
    }

    static boolean hasPeerName(SslHandler handler, String name) {
        try {
            X509Certificate certificate =
                    (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names != null && names.contains(List.of(GeneralName.dNSName, name));
        } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
            return false;
        }
    }
}
