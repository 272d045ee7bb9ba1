package io.sagaledger.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateParsingException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/**
 * Mutual TLS between nodes. A certificate identifies its node by a DNS subject alternative name equal to the node's name, such
 * as {@code s1n1}, so it stays valid when the node moves to another address.
 */
public final class PeerTls {
    private static final String PROTOCOL = "TLSv1.3";
    private static final int NO_PORT = -1;

    private final List<X509Certificate> authorities;
    private final SslContext dialerContext;
    private final SslContext acceptorContext;

    /** Uses BoringSSL where its native library loads. */
    public PeerTls(List<X509Certificate> authorities, TlsIdentity identity) throws SSLException {
        this.authorities = authorities;
        dialerContext = SslContextBuilder.forClient()
                .keyManager(identity.privateKey(), identity.chain())
                .trustManager(authorities)
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(PROTOCOL)
                .build();
        acceptorContext = SslContextBuilder.forServer(identity.privateKey(), identity.chain())
                .trustManager(authorities)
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

    boolean trustsChain(List<X509Certificate> chain, Instant time) {
        return !chain.isEmpty()
                && findVerificationFailure(authorities, chain, time).isEmpty();
    }

    /** Returns why a handshake with {@code authorities} would refuse {@code chain} at {@code time}. */
    public static Optional<String> findVerificationFailure(
            List<X509Certificate> authorities, List<X509Certificate> chain, Instant time) {
        try {
            KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (X509Certificate authority : authorities) {
                anchors.setCertificateEntry(Certificates.computeFingerprint(authority), authority);
            }
            var parameters = new PKIXBuilderParameters(anchors, new X509CertSelector());
            parameters.setRevocationEnabled(false);
            parameters.setDate(Date.from(time));
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(new CertPathTrustManagerParameters(parameters));
            ((X509TrustManager) factory.getTrustManagers()[0])
                    .checkClientTrusted(
                            chain.toArray(X509Certificate[]::new),
                            chain.getFirst().getPublicKey().getAlgorithm());
            return Optional.empty();
        } catch (GeneralSecurityException | IOException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
    }

    static boolean hasPeerName(SslHandler handler, String name) {
        try {
            return hasNodeName((X509Certificate) handler.engine().getSession().getPeerCertificates()[0], name);
        } catch (SSLPeerUnverifiedException _) {
            return false;
        }
    }

    public static boolean hasNodeName(X509Certificate certificate, String name) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names != null && names.contains(List.of(GeneralName.dNSName, name));
        } catch (CertificateParsingException _) {
            return false;
        }
    }

    /** A certificate without an extended key usage allows every purpose. */
    public static boolean allowsMutualAuthentication(X509Certificate certificate) {
        try {
            List<String> purposes = certificate.getExtendedKeyUsage();
            return purposes == null
                    || purposes.contains(KeyPurposeId.anyExtendedKeyUsage.getId())
                    || purposes.containsAll(
                            List.of(KeyPurposeId.id_kp_serverAuth.getId(), KeyPurposeId.id_kp_clientAuth.getId()));
        } catch (CertificateParsingException _) {
            return false;
        }
    }
}
