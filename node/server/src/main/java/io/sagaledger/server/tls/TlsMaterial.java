package io.sagaledger.server.tls;

import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.server.config.ConfigException;
import io.sagaledger.server.config.TlsFiles;
import io.sagaledger.transport.Certificates;
import io.sagaledger.transport.PeerTls;
import io.sagaledger.transport.TlsIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** The parsed content of a node's {@link TlsFiles}. */
record TlsMaterial(List<X509Certificate> authorities, TlsIdentity peer, TlsIdentity api) {

    static Map<Path, String> readContents(TlsFiles files) {
        Map<Path, String> contents = new HashMap<>();
        files.listFiles().forEach(file -> contents.computeIfAbsent(file, TlsMaterial::readText));
        return contents;
    }

    /** Throws {@link ConfigException} if a file of {@code contents} is malformed, or a key does not match its certificate. */
    static TlsMaterial parseContents(TlsFiles files, Map<Path, String> contents) {
        return new TlsMaterial(
                parseCertificates(files.caCertificate(), contents),
                parseIdentity(files.certificate(), files.privateKey(), contents),
                parseIdentity(files.apiCertificate(), files.apiPrivateKey(), contents));
    }

    SslContext createApiContext() throws SSLException {
        return SslContextBuilder.forServer(api.privateKey(), api.chain())
                .protocols("TLSv1.3", "TLSv1.2")
                .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
                .applicationProtocolConfig(Gateway.APPLICATION_PROTOCOLS)
                .build();
    }

    TlsStatus createStatus() {
        Optional<X509Certificate> issuer = findIssuer();
        Map<String, Instant> expiryTimes = new LinkedHashMap<>();
        expiryTimes.put("peer", getExpiryTime(peer));
        expiryTimes.put("api", getExpiryTime(api));
        issuer.ifPresent(authority ->
                expiryTimes.put("authority", authority.getNotAfter().toInstant()));
        return new TlsStatus(
                Certificates.computeFingerprint(peer.chain().getFirst()),
                issuer.map(Certificates::computeFingerprint).orElse(null),
                authorities.stream().map(Certificates::computeFingerprint).toList(),
                expiryTimes);
    }

    /** Returns why a peer with the same authorities, or a client, would refuse these certificates at {@code now}. */
    Optional<String> findDefect(String nodeName, Instant now) {
        if (!PeerTls.hasNodeName(peer.chain().getFirst(), nodeName)) {
            return Optional.of("tls.certificate lacks the DNS name " + nodeName);
        }
        if (!PeerTls.allowsMutualAuthentication(peer.chain().getFirst())) {
            return Optional.of("tls.certificate does not allow both client and server authentication");
        }
        if (findIssuer().isEmpty()) {
            return Optional.of("no authority in tls.ca_certificate issued tls.certificate");
        }
        Map.Entry<String, Instant> expiry = createStatus().getFirstExpiry();
        if (now.isAfter(expiry.getValue())) {
            return Optional.of("the %s certificate expired at %s".formatted(expiry.getKey(), expiry.getValue()));
        }
        return Stream.of(peer, api)
                .map(identity -> identity.chain().getFirst().getNotBefore().toInstant())
                .filter(now::isBefore)
                .findFirst()
                .map(start -> "a certificate is not valid before " + start)
                .or(this::findVerificationFailure);
    }

    /** Verifies the chain as a peer does. */
    private Optional<String> findVerificationFailure() {
        return PeerTls.findVerificationFailure(authorities, peer.chain(), Instant.now())
                .map(failure -> "peers cannot verify tls.certificate: " + failure);
    }

    /** A reissued authority can be listed twice with one key, and the one that lasts longer counts. */
    private Optional<X509Certificate> findIssuer() {
        return authorities.stream()
                .filter(authority -> peer.chain().stream()
                        .anyMatch(certificate ->
                                certificate.equals(authority) || Certificates.isIssuedBy(certificate, authority)))
                .max(Comparator.comparing(X509Certificate::getNotAfter));
    }

    /** Ignores certificates above the first intermediate: verifiers skip an expired cross-signature of a root that they trust. */
    private static Instant getExpiryTime(TlsIdentity identity) {
        return identity.chain().stream()
                .limit(2)
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static String readText(Path file) {
        try {
            // Files.readString would refuse a bundle whose comments are not UTF-8.
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new ConfigException("cannot read the TLS file %s: %s".formatted(file, exception), exception);
        }
    }

    private static List<X509Certificate> parseCertificates(Path file, Map<Path, String> contents) {
        try {
            return Certificates.parseCertificates(Objects.requireNonNull(contents.get(file)));
        } catch (GeneralSecurityException exception) {
            throw createParseError(file, exception);
        }
    }

    private static TlsIdentity parseIdentity(Path certificateFile, Path keyFile, Map<Path, String> contents) {
        List<X509Certificate> chain = parseCertificates(certificateFile, contents);
        try {
            PrivateKey key = Certificates.parsePrivateKey(Objects.requireNonNull(contents.get(keyFile)));
            if (!Certificates.matchesKey(chain.getFirst(), key)) {
                throw new ConfigException("%s is not the key of %s".formatted(keyFile, certificateFile));
            }
            return new TlsIdentity(chain, key);
        } catch (GeneralSecurityException | IOException exception) {
            throw createParseError(keyFile, exception);
        }
    }

    private static ConfigException createParseError(Path file, Exception cause) {
        return new ConfigException("cannot load the TLS file %s: %s".formatted(file, cause.getMessage()), cause);
    }
}
