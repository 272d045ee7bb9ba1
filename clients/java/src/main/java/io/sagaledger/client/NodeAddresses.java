package io.sagaledger.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** Selects among the addresses of a node's host name, of which {@link HttpClient} uses only the first. Thread-safe. */
public final class NodeAddresses {
    /** {@code url} has the host name if {@code index} is 0, and otherwise the address with that index. */
    public record Target(int index, URI url) {}

    private final ClientConfig config;
    private final URI baseUrl;
    private final String probePath;
    private final AtomicReference<Target> target;

    private final AtomicBoolean searching = new AtomicBoolean();

    /** Another address is used only if a node there passes the probe at {@code probePath}. */
    public NodeAddresses(ClientConfig config, URI baseUrl, String probePath) {
        this.probePath = probePath;
        this.config = config;
        this.baseUrl = baseUrl;
        target = new AtomicReference<>(new Target(0, baseUrl));
    }

    public Target getTarget() {
        return Objects.requireNonNull(target.get());
    }

    /** Returns whether the target has changed. Blocks on the lookup and the probes. */
    public boolean recordConnectFailure(Target failedTarget) {
        if (!searching.compareAndSet(false, true)) {
            return false;
        }
        try {
            Target next = findNextTarget(failedTarget);
            return !next.equals(failedTarget) && target.compareAndSet(failedTarget, next);
        } finally {
            searching.set(false);
        }
    }

    /** With an address in the URL, the certificate is still checked against the host name. */
    public HttpClient.Builder createHttpClientBuilder(Target destination) throws NoSuchAlgorithmException {
        HttpClient.Builder builder = config.createHttpClientBuilder();
        if (destination.index() > 0 && ApiUrls.usesTls(baseUrl)) {
            SSLContext configured = config.sslContext();
            SSLContext context = configured == null ? SSLContext.getDefault() : configured;
            String hostName = baseUrl.getHost().replaceFirst("\\.$", "");
            SSLParameters parameters = context.getDefaultSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(hostName)));
            builder.sslContext(new NamedPeerSslContext(context, hostName));
            builder.sslParameters(parameters);
        }
        return builder;
    }

    private Target findNextTarget(Target failedTarget) {
        try {
            InetAddress[] addresses = InetAddress.getAllByName(baseUrl.getHost());
            for (int index = failedTarget.index() + 1; index < addresses.length; index++) {
                URI origin = new URI(
                        baseUrl.getScheme(),
                        null,
                        addresses[index].getHostAddress(),
                        baseUrl.getPort(),
                        null,
                        null,
                        null);
                var candidate = new Target(index, URI.create(origin + baseUrl.getRawPath()));
                if (passesProbe(candidate)) {
                    return candidate;
                }
            }
            return new Target(0, baseUrl);
        } catch (UnknownHostException | URISyntaxException | NoSuchAlgorithmException exception) {
            return new Target(0, baseUrl);
        }
    }

    /** The {@code Host} header has the address, for which a proxy can select another virtual host. That one must not get the token. */
    private boolean passesProbe(Target candidate) throws NoSuchAlgorithmException {
        HttpClient http = createHttpClientBuilder(candidate).build();
        try {
            return http.sendAsync(
                            HttpRequest.newBuilder(ApiUrls.appendPath(candidate.url(), probePath))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .orTimeout(NodeConnection.PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .handle((response, failure) ->
                            failure == null && response.body().strip().equals("{\"status\":\"ok\"}"))
                    .join();
        } finally {
            http.shutdownNow();
        }
    }
}
