package io.sagaledger.server.tls;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Describes one version of a node's TLS files. Certificates are identified by their fingerprints.
 *
 * @param issuer the trusted authority that issued {@code certificate}, or null if there is none
 * @param expiryTimes by use: {@code peer}, {@code api} and, if there is an issuer, {@code authority}
 */
public record TlsStatus(
        String certificate, @Nullable String issuer, List<String> authorities, Map<String, Instant> expiryTimes) {

    /** Returns the use and the time of the earliest expiry. */
    public Map.Entry<String, Instant> getFirstExpiry() {
        return expiryTimes.entrySet().stream().min(Map.Entry.comparingByValue()).orElseThrow();
    }
}
