package io.sagaledger.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The certificate authorities that a client trusts, as trust managers and as a context that uses them. */
public record TlsTrust(TrustManagerFactory trustManagers, SSLContext sslContext) {
    /** Trusts only the certificates in {@code pemFile}, or the JDK's trust store if it is null. */
    public static TlsTrust loadAuthorities(@Nullable Path pemFile) throws IOException {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(pemFile == null ? null : readTrustStore(pemFile));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return new TlsTrust(factory, context);
        } catch (GeneralSecurityException exception) {
            throw new IOException("pemFile=%s has no valid certificate".formatted(pemFile), exception);
        }
    }

    private static KeyStore readTrustStore(Path pemFile) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream input = Files.newInputStream(pemFile)) {
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("ca-" + store.size(), certificate);
            }
        }
        if (store.size() == 0) {
            throw new CertificateException("the file is empty");
        }
        return store;
    }
}
