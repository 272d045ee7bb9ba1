package io.sagaledger.transport;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/** A certificate, followed by its intermediate authorities, and its private key. */
public record TlsIdentity(List<X509Certificate> chain, PrivateKey privateKey) {
    /** Omits the private key. */
    @Override
    public String toString() {
        return "TlsIdentity[subject=%s]".formatted(chain.getFirst().getSubjectX500Principal());
    }
}
