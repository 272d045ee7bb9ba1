package io.sagaledger.transport;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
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
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** A self-signed authority that issues the node certificates of one cluster. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X500Name name;
    private final KeyPair keys;
    private final Credentials credentials;

    /** A certificate and its unencrypted PKCS#8 private key, both in PEM form. */
    public record Credentials(String certificate, String privateKey) {
        /** Omits the private key. */
        @Override
        public String toString() {
            return "Credentials[certificate=%s]".formatted(certificate);
        }
    }

    public CertificateAuthority(String commonName) throws GeneralSecurityException, IOException {
        name = new X500Name("CN=" + commonName);
        keys = generateKeys();
        X509v3CertificateBuilder builder = startCertificate(name, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        credentials = signCertificate(builder, keys);
    }

    private CertificateAuthority(X500Name name, KeyPair keys, Credentials credentials) {
        this.name = name;
        this.keys = keys;
        this.credentials = credentials;
    }

    /** Returns the authority whose {@link #getCredentials} gave {@code credentials}. */
    public static CertificateAuthority load(Credentials credentials) throws GeneralSecurityException, IOException {
        var certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(decodePem(credentials.certificate())));
        var keys = new KeyPair(
                certificate.getPublicKey(),
                KeyFactory.getInstance("EC")
                        .generatePrivate(new PKCS8EncodedKeySpec(decodePem(credentials.privateKey()))));
        return new CertificateAuthority(
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded()), keys, credentials);
    }

    public Credentials getCredentials() {
        return credentials;
    }

    /** Issues a client and server certificate for {@code nodeName} and for {@code host}, a DNS name or an IP address. */
    public Credentials issueCredentials(String nodeName, String host) throws GeneralSecurityException, IOException {
        boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        GeneralName[] names = {
            new GeneralName(GeneralName.dNSName, nodeName),
            new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host)
        };
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        KeyPair nodeKeys = generateKeys();
        X509v3CertificateBuilder builder = startCertificate(new X500Name("CN=" + nodeName), nodeKeys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        return signCertificate(builder, nodeKeys);
    }

    private X509v3CertificateBuilder startCertificate(X500Name subject, KeyPair subjectKeys)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        name,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private Credentials signCertificate(X509v3CertificateBuilder builder, KeyPair subjectKeys)
            throws GeneralSecurityException, IOException {
        try {
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
            return new Credentials(
                    encodePem("CERTIFICATE", builder.build(signer).getEncoded()),
                    encodePem("PRIVATE KEY", subjectKeys.getPrivate().getEncoded()));
        } catch (OperatorCreationException exception) {
            throw new GeneralSecurityException("cannot sign a certificate with SHA256withECDSA", exception);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static byte[] decodePem(String text) throws IOException {
        try (PemReader reader = new PemReader(new StringReader(text))) {
            PemObject object = reader.readPemObject();
            if (object == null) {
                throw new IOException("the authority's certificate or key is not in PEM form");
            }
            return object.getContent();
        }
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
