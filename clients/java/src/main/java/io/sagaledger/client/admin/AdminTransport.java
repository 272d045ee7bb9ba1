package io.sagaledger.client.admin;

import io.sagaledger.client.ApiJson;
import io.sagaledger.client.ApiUrls;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NodeAddresses;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends the requests of an {@link AdminClient} to a working address of each node. Thread-safe. */
final class AdminTransport implements AutoCloseable {
    private record Destination(URI node, NodeAddresses.Target target) {}

    private final ClientConfig config;
    private final Map<URI, NodeAddresses> addressesByNode = new ConcurrentHashMap<>();
    private final HttpClient firstAddressClient;
    /** Each checks certificates against the host name of its node. */
    private final Map<Destination, HttpClient> otherAddressClients = new HashMap<>();

    AdminTransport(ClientConfig config) {
        this.config = config;
        firstAddressClient = config.createHttpClientBuilder().build();
    }

    /** A node receives {@code request} at most once, unless it is a GET. After a failure, later requests go to the next address that has a node, ready or not. */
    HttpResponse<byte[]> sendRequest(URI node, AdminRequest request) throws IOException, InterruptedException {
        NodeAddresses addresses =
                addressesByNode.computeIfAbsent(node, url -> new NodeAddresses(config, url, "/healthz"));
        var destination = new Destination(node, addresses.getTarget());
        try {
            return sendToDestination(addresses, destination, request);
        } catch (IOException exception) {
            boolean wasRefused =
                    exception.getCause() != null && exception.getCause().getCause() instanceof ConnectException;
            if (addresses.recordConnectFailure(destination.target())
                    && (wasRefused || request.method().equals("GET"))) {
                return sendToDestination(addresses, new Destination(node, addresses.getTarget()), request);
            }
            throw exception;
        }
    }

    @Override
    public synchronized void close() {
        firstAddressClient.shutdownNow();
        otherAddressClients.values().forEach(HttpClient::shutdownNow);
    }

    private synchronized HttpClient getHttpClient(NodeAddresses addresses, Destination destination) throws IOException {
        HttpClient http = destination.target().index() == 0 ? firstAddressClient : otherAddressClients.get(destination);
        if (http == null) {
            try {
                http = addresses.createHttpClientBuilder(destination.target()).build();
            } catch (NoSuchAlgorithmException exception) {
                throw new IOException("no TLS context for node=" + destination.node(), exception);
            }
            otherAddressClients.put(destination, http);
        }
        return http;
    }

    /** The timeout of an {@link HttpRequest} would end at the response head, but a node can be paused within the body. */
    private HttpResponse<byte[]> sendToDestination(
            NodeAddresses addresses, Destination destination, AdminRequest request)
            throws IOException, InterruptedException {
        HttpClient http = getHttpClient(addresses, destination);
        URI url = ApiUrls.appendPath(destination.target().url(), request.path());
        HttpRequest.Builder builder = HttpRequest.newBuilder(url).header("Authorization", "Bearer " + config.token());
        Object body = request.body();
        if (body == null) {
            builder.method(request.method(), HttpRequest.BodyPublishers.noBody());
        } else {
            builder.header("Content-Type", "application/json")
                    .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(ApiJson.serialize(body)));
        }
        CompletableFuture<HttpResponse<byte[]>> response =
                http.sendAsync(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            return response.get(request.timeout().toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException exception) {
            throw new IOException("no response from %s: %s".formatted(url, exception.getCause()), exception);
        } catch (TimeoutException exception) {
            throw new IOException("no response from %s within timeout=%s".formatted(url, request.timeout()), exception);
        } finally {
            response.cancel(true);
        }
    }
}
