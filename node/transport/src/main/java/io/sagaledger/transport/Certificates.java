package io.sagaledger.transport;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Parses, encodes and compares X.509 certificates and their private keys. */
public final class Certificates {
    private static final int FINGERPRINT_BYTES = 8;

    private Certificates() {}

    /** Returns every certificate of {@code pem}, and throws if there is none. */
    public static List<X509Certificate> parseCertificates(String pem) throws GeneralSecurityException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (Object object : parseObjects(pem)) {
            if (object instanceof X509CertificateHolder holder) {
                certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
            }
        }
        if (certificates.isEmpty()) {
            throw new CertificateException("no PEM certificate found");
        }
        return List.copyOf(certificates);
    }

    /** Returns the first unencrypted private key of {@code pem}. */
    public static PrivateKey parsePrivateKey(String pem) throws GeneralSecurityException, IOException {
        for (Object object : parseObjects(pem)) {
            if ((object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object) instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
        }
        throw new InvalidKeyException("no unencrypted PEM private key found");
    }

    public static String encodeCertificates(List<X509Certificate> certificates)
            throws GeneralSecurityException, IOException {
        StringBuilder pem = new StringBuilder();
        for (X509Certificate certificate : certificates) {
            pem.append(encodePem("CERTIFICATE", certificate.getEncoded()));
        }
        return pem.toString();
    }

    /** Returns whether {@code certificate} has the public key that belongs to {@code key}. */
    public static boolean matchesKey(X509Certificate certificate, PrivateKey key) throws GeneralSecurityException {
        Signature signer = Signature.getInstance(getSignatureAlgorithm(key));
        signer.initSign(key);
        Signature verifier = Signature.getInstance(getSignatureAlgorithm(key));
        try {
            verifier.initVerify(certificate.getPublicKey());
            return verifier.verify(signer.sign());
        } catch (InvalidKeyException | SignatureException _) {
            // The public key has another algorithm or length.
            return false;
        }
    }

    public static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
        try {
            certificate.verify(issuer.getPublicKey());
            return certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal());
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Returns the first 16 hexadecimal digits of the SHA-256 fingerprint. */
    public static String computeFingerprint(X509Certificate certificate) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded());
            return HexFormat.of().formatHex(digest, 0, FINGERPRINT_BYTES);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(
                    "cannot hash the certificate of " + certificate.getSubjectX500Principal(), exception);
        }
    }

    static String getSignatureAlgorithm(PrivateKey key) {
        return switch (key.getAlgorithm()) {
            case "EC", "ECDSA" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> key.getAlgorithm();
        };
    }

    static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    private static List<Object> parseObjects(String pem) throws GeneralSecurityException {
        List<Object> objects = new ArrayList<>();
        // Concatenated files can have a byte order mark before any object.
        try (PEMParser parser = new PEMParser(new StringReader(pem.replace("\uFEFF", "")))) {
            for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
                objects.add(object);
            }
        } catch (IOException | IllegalArgumentException | IllegalStateException exception) {
            throw new GeneralSecurityException("invalid PEM: " + exception.getMessage(), exception);
        }
        return objects;
    }
}
