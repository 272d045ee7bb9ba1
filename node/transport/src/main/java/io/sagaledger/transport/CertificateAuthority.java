package io.sagaledger.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** An authority that issues the node certificates of one cluster. */
public final class CertificateAuthority {
    public static final Duration DEFAULT_VALIDITY = Duration.ofDays(3650);

    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X500Name name;
    private final KeyPair keys;
    private final Credentials credentials;
    private final X509Certificate certificate;

    /** A certificate and its unencrypted PKCS#8 private key, both in PEM form. */
    public record Credentials(String certificate, String privateKey) {
        public TlsIdentity parseIdentity() throws GeneralSecurityException, IOException {
            return new TlsIdentity(
                    Certificates.parseCertificates(certificate), Certificates.parsePrivateKey(privateKey));
        }

        /** Omits the private key. */
        @Override
        public String toString() {
            return "Credentials[certificate=%s]".formatted(certificate);
        }
    }

    public CertificateAuthority(String commonName) throws GeneralSecurityException, IOException {
        name = new X500Name("CN=" + commonName);
        keys = generateKeys();
        X509v3CertificateBuilder builder = startCertificate(
                        name, keys, Instant.now().plus(DEFAULT_VALIDITY))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        credentials = signCertificate(builder, keys);
        certificate = Certificates.parseCertificates(credentials.certificate()).getFirst();
    }

    private CertificateAuthority(X509Certificate certificate, PrivateKey key)
            throws GeneralSecurityException, IOException {
        this.certificate = certificate;
        name = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        keys = new KeyPair(certificate.getPublicKey(), key);
        credentials = encodeCredentials(certificate.getEncoded(), key);
    }

    /** Returns the unexpired authority that has the key of {@code credentials}, whose certificate may be a bundle. */
    public static CertificateAuthority load(Credentials credentials) throws GeneralSecurityException, IOException {
        PrivateKey key = Certificates.parsePrivateKey(credentials.privateKey());
        String failure = "the key belongs to none of the authorities";
        for (X509Certificate candidate : Certificates.parseCertificates(credentials.certificate())) {
            if (candidate.getBasicConstraints() >= 0 && Certificates.matchesKey(candidate, key)) {
                Instant expiryTime = candidate.getNotAfter().toInstant();
                if (expiryTime.isAfter(Instant.now())) {
                    return new CertificateAuthority(candidate, key);
                }
                failure = "the authority expired at " + expiryTime;
            }
        }
        throw new GeneralSecurityException(failure);
    }

    public X509Certificate getCertificate() {
        return certificate;
    }

    public Credentials getCredentials() {
        return credentials;
    }

    /** Issues a client and server certificate for {@code nodeName} and for {@code host}, a DNS name or an IP address. */
    public Credentials issueCredentials(String nodeName, String host) throws GeneralSecurityException, IOException {
        return issueCredentials(nodeName, host, DEFAULT_VALIDITY);
    }

    /** The certificate expires after {@code validity}, or with this authority if that is earlier. */
    public Credentials issueCredentials(String nodeName, String host, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant expiryTime = Collections.min(
                List.of(Instant.now().plus(validity), certificate.getNotAfter().toInstant()));
        boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        GeneralName[] names = {
            new GeneralName(GeneralName.dNSName, nodeName),
            new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host)
        };
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        KeyPair nodeKeys = generateKeys();
        X509v3CertificateBuilder builder = startCertificate(new X500Name("CN=" + nodeName), nodeKeys, expiryTime)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new AuthorityKeyIdentifier(new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate)
                                .getKeyIdentifierOctets()))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        return signCertificate(builder, nodeKeys);
    }

    private X509v3CertificateBuilder startCertificate(X500Name subject, KeyPair subjectKeys, Instant expiryTime)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        name,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(expiryTime),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()));
    }

    private Credentials signCertificate(X509v3CertificateBuilder builder, KeyPair subjectKeys)
            throws GeneralSecurityException, IOException {
        String algorithm = Certificates.getSignatureAlgorithm(keys.getPrivate());
        try {
            ContentSigner signer = new JcaContentSignerBuilder(algorithm).build(keys.getPrivate());
            return encodeCredentials(builder.build(signer).getEncoded(), subjectKeys.getPrivate());
        } catch (OperatorCreationException exception) {
            throw new GeneralSecurityException("cannot sign a certificate with " + algorithm, exception);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static Credentials encodeCredentials(byte[] certificate, PrivateKey key) throws IOException {
        return new Credentials(
                Certificates.encodePem("CERTIFICATE", certificate),
                Certificates.encodePem("PRIVATE KEY", key.getEncoded()));
    }
}
