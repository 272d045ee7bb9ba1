package io.sagaledger.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** Cycles through the addresses of a node's host name, of which {@link HttpClient} uses only the first. Thread-safe. */
final class NodeAddresses {
    /** {@code url} has the host name if {@code index} is 0, and otherwise the address with that index. */
    record Target(int index, URI url) {}

    private final ClientConfig config;
    private final URI baseUrl;
    private final AtomicReference<Target> target;

    NodeAddresses(ClientConfig config, URI baseUrl) {
        this.config = config;
        this.baseUrl = baseUrl;
        target = new AtomicReference<>(new Target(0, baseUrl));
    }

    Target getTarget() {
        return Objects.requireNonNull(target.get());
    }

    /** Returns whether the target has changed. Blocks on the lookup. */
    boolean recordConnectFailure(Target failedTarget) {
        Target next = findNextTarget(failedTarget);
        return !next.equals(failedTarget) && target.compareAndSet(failedTarget, next);
    }

    /** With an address in the URL, the certificate is checked against the server name of these parameters. */
    HttpClient.Builder createHttpClientBuilder() throws NoSuchAlgorithmException {
        HttpClient.Builder builder = config.createHttpClientBuilder();
        if (getTarget().index() > 0 && ApiUrls.usesTls(baseUrl)) {
            SSLContext context = config.sslContext();
            SSLParameters parameters = (context == null ? SSLContext.getDefault() : context).getDefaultSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(baseUrl.getHost().replaceFirst("\\.$", ""))));
            builder.sslParameters(parameters);
        }
        return builder;
    }

    private Target findNextTarget(Target failedTarget) {
        try {
            InetAddress[] addresses = InetAddress.getAllByName(baseUrl.getHost());
            int index = failedTarget.index() + 1;
            if (index < addresses.length) {
                URI origin = new URI(
                        baseUrl.getScheme(),
                        null,
                        addresses[index].getHostAddress(),
                        baseUrl.getPort(),
                        null,
                        null,
                        null);
                return new Target(index, URI.create(origin + baseUrl.getRawPath()));
            }
            return new Target(0, baseUrl);
        } catch (UnknownHostException | URISyntaxException exception) {
            return new Target(0, baseUrl);
        }
    }
}
