package io.sagaledger.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link SagaledgerClient}.
 *
 * @param nodes base URLs, which may have a path, in order of preference; include several sites for failover
 * @param retryTimeout how long an operation is retried before it fails
 * @param maxOutstanding further operations block their caller until one finishes
 */
public record ClientConfig(
        List<URI> nodes,
        String token,
        Duration retryTimeout,
        int maxOutstanding,
        @Nullable SSLContext sslContext) {
    public ClientConfig {
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("nodes must contain at least one URL");
        }
        nodes.forEach(ApiUrls::checkBaseUrl);
        Objects.requireNonNull(retryTimeout, "retryTimeout");
        if (maxOutstanding < 1) {
            throw new IllegalArgumentException("maxOutstanding=%d must be at least 1".formatted(maxOutstanding));
        }
        if (!token.matches("[!-~]+")) {
            throw new IllegalArgumentException("token must consist of printable ASCII characters without spaces");
        }
        nodes = List.copyOf(nodes);
    }

    public ClientConfig(List<URI> nodes, String token) {
        this(nodes, token, Duration.ofSeconds(60), 100_000, null);
    }

    public ClientConfig withRetryTimeout(Duration timeout) {
        return new ClientConfig(nodes, token, timeout, maxOutstanding, sslContext);
    }

    /** Trusts only the certificates in a PEM file, such as the authority that {@code sagaledger init} made. */
    public ClientConfig withCaCertificate(Path pemFile) throws IOException {
        return withSslContext(TlsTrust.loadAuthorities(pemFile).sslContext());
    }

    public ClientConfig withSslContext(SSLContext context) {
        return new ClientConfig(nodes, token, retryTimeout, maxOutstanding, context);
    }

    public ClientConfig withMaxOutstanding(int operationCount) {
        return new ClientConfig(nodes, token, retryTimeout, operationCount, sslContext);
    }

    /** Returns the builder of an HTTP/1.1 client that trusts the configured certificates. */
    public HttpClient.Builder createHttpClientBuilder() {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        return sslContext == null ? builder : builder.sslContext(sslContext);
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "ClientConfig[nodes=%s, retryTimeout=%s]".formatted(nodes, retryTimeout);
    }
}
