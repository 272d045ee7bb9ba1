package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import io.sagaledger.client.admin.ProbeLatency;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP requests to one node. A dead site or a firewall resets no connection, so this watches each open request for
 * keep-alive lines, and probes the node's readiness.
 */
final class NodeConnection implements AutoCloseable {
    static final long TICK_MILLIS = 50;

    private static final int PROBE_INTERVAL_TICKS = 4;
    private static final int MAX_PROBLEM_BYTES = 64 * 1024;

    /** A longer rest of a response, such as the backlog after a page of events, is cancelled instead of read. */
    private static final int MAX_DISCARDED_BYTES = 256 * 1024;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    static final Duration PROBE_TIMEOUT = Duration.ofMillis(1500);
    /** Exceeds the longest time for which a node waits for a saga. */
    private static final long IDLE_TIMEOUT_MILLIS = 75_000;
    /** After a failover, a late response can still show that the first attempt had no effect. */
    private static final long FAILED_OVER_IDLE_TIMEOUT_MILLIS = 5_000;

    /** An idle message stream has a line every 10 s. */
    private static final long UNMONITORED_IDLE_TIMEOUT_MILLIS = 25_000;

    record Request(String method, String path, String contentType, HttpRequest.BodyPublisher body) {}

    @FunctionalInterface
    interface BodyReader {
        void readBody(JsonParser parser) throws IOException;

        /** Runs before {@link #readBody}, which waits for the first bytes of the body. */
        default void onResponseHead() {}
    }

    /** Reads a response of any status and type. */
    @FunctionalInterface
    interface ResponseReader {
        void readResponse(HttpResponse<?> head, InputStream body) throws IOException;
    }

    private final ClientConfig config;
    private final URI baseUrl;
    private final Uplink uplink;
    private final NodeAddresses addresses;
    private final Set<Exchange> openExchanges = ConcurrentHashMap.newKeySet();
    /** An {@link HttpClient} cannot drop its pooled connections, so it is replaced, and closed after its last exchange. */
    private final List<HttpClient> httpClients = new ArrayList<>();

    private final ProbeLatency latency = new ProbeLatency();
    private @Nullable HttpClient currentHttpClient;
    private boolean closed;
    private long tickCount;
    private volatile boolean ready = true;
    private volatile boolean probing;

    NodeConnection(ClientConfig config, URI baseUrl) {
        this(config, baseUrl, new Uplink());
    }

    NodeConnection(ClientConfig config, URI baseUrl, Uplink uplink) {
        this.uplink = uplink;
        this.config = config;
        this.baseUrl = baseUrl;
        addresses = new NodeAddresses(config, baseUrl, "/readyz");
    }

    boolean isReady() {
        return ready;
    }

    ProbeLatency getLatency() {
        return latency;
    }

    boolean hasMonitoredRequests() {
        return openExchanges.stream().anyMatch(Exchange::isMonitored);
    }

    boolean isProbing() {
        return probing;
    }

    /**
     * Sends a request and blocks until {@code reader} has consumed the response.
     *
     * @param failover if null, the request gets a new connection, because a pooled one may be dead
     */
    void sendRequest(Request content, @Nullable Failover failover, BodyReader reader) {
        exchangeRequest(content, failover, true, readJson(reader));
    }

    /** Like {@link #sendRequest}, for a response that need not be JSON. */
    void sendRawRequest(Request content, @Nullable Failover failover, ResponseReader reader) {
        exchangeRequest(content, failover, true, reader);
    }

    /** Like {@link #sendRequest}, for a stream that costs the node nothing while it is idle, and whose failure is detected late. */
    void sendUnmonitoredRequest(Request content, BodyReader reader) {
        exchangeRequest(content, null, false, readJson(reader));
    }

    static ResponseReader readJson(BodyReader reader) {
        return (head, body) -> {
            reader.onResponseHead();
            if (head.statusCode() != 200) {
                throw readProblem(head.statusCode(), body);
            }
            try (JsonParser parser = ApiJson.MAPPER.createParser(body)) {
                reader.readBody(parser.disable(JsonParser.Feature.AUTO_CLOSE_SOURCE));
                // Closing a body before its end closes the connection, even if another request has just taken it
                // from the pool.
                body.readNBytes(MAX_DISCARDED_BYTES);
            }
        };
    }

    private void exchangeRequest(
            Request content, @Nullable Failover failover, boolean monitored, ResponseReader reader) {
        NodeAddresses.Target target = addresses.getTarget();
        HttpRequest.Builder request =
                createRequest(target, content.path()).header("Authorization", "Bearer " + config.token());
        if (monitored) {
            request.header("Sagaledger-Keep-Alive", "?1");
        }
        if (content.body().contentLength() > 0) {
            request.header("Content-Type", content.contentType());
        }
        Exchange exchange = openExchange(failover, monitored);
        try {
            HttpResponse<InputStream> response = sendBody(request, content, exchange);
            try (InputStream body = exchange.monitorBody(response.body())) {
                reader.readResponse(response, body);
            }
        } catch (ConnectException | HttpConnectTimeoutException | SSLHandshakeException exception) {
            ready = false;
            tryNextAddress(target);
            // A TLS connection can also report a handshake failure after the request, as in a renegotiation.
            if (exception instanceof SSLHandshakeException
                    && !content.method().equals("GET")
                    && !isCertificateRejection(exception)) {
                throw createNoResponse(exception, exception);
            }
            throw createUnreachable(exception);
        } catch (SagaledgerException problem) {
            recordProblem(problem);
            throw problem;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            ready = false;
            // The interrupt that aborts an exchange would otherwise read like one of the caller's thread.
            Object cause =
                    exchange.isAborted() ? "the node stopped responding, so the client aborted the request" : exception;
            throw createNoResponse(cause, exception);
        } finally {
            exchange.endExchange();
            openExchanges.remove(exchange);
        }
    }

    private HttpResponse<InputStream> sendBody(HttpRequest.Builder request, Request content, Exchange exchange)
            throws IOException, InterruptedException {
        long byteCount = content.contentType().equals(XmlResponses.CONTENT_TYPE)
                ? content.body().contentLength()
                : 0;
        request.method(content.method(), byteCount == 0 ? content.body() : exchange.monitorUpload(content.body()));
        uplink.addBytes(byteCount);
        try {
            return exchange.getHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        } finally {
            uplink.addBytes(-byteCount);
        }
    }

    /** After {@code no_quorum}, requests go to other nodes until a probe succeeds. */
    void recordProblem(SagaledgerException problem) {
        if (problem.getCode().equals("no_quorum")) {
            ready = false;
        }
    }

    private synchronized Exchange openExchange(@Nullable Failover failover, boolean monitored) {
        if (closed) {
            throw SagaledgerException.createOutcomeUnknown("The client is closed.", null);
        }
        var exchange =
                new Exchange(failover == null ? createHttpClient() : getOrCreateHttpClient(), failover, monitored);
        openExchanges.add(exchange);
        return exchange;
    }

    private synchronized HttpClient getOrCreateHttpClient() {
        if (currentHttpClient == null) {
            currentHttpClient = createHttpClient();
        }
        return currentHttpClient;
    }

    private synchronized HttpClient createHttpClient() {
        try {
            HttpClient http = addresses
                    .createHttpClientBuilder(addresses.getTarget())
                    .connectTimeout(CONNECT_TIMEOUT)
                    .build();
            httpClients.add(http);
            return http;
        } catch (RuntimeException | NoSuchAlgorithmException exception) {
            // Its selector needs file descriptors, which the process may lack for a while.
            throw createUnreachable(exception);
        }
    }

    private static boolean isCertificateRejection(@Nullable Throwable failure) {
        return failure != null
                && (failure instanceof CertificateException || isCertificateRejection(failure.getCause()));
    }

    private SagaledgerException createNoResponse(Object description, Exception cause) {
        return SagaledgerException.createOutcomeUnknown(
                "No response from %s: %s".formatted(baseUrl, description), cause);
    }

    private SagaledgerException createUnreachable(Exception cause) {
        return SagaledgerException.createNotSent(
                "unreachable", "Cannot connect to %s: %s".formatted(baseUrl, cause), cause);
    }

    /** The cause of one dead connection, such as a firewall's restart, usually affects the whole pool. */
    private synchronized void retireHttpClient(HttpClient http) {
        if (http.equals(currentHttpClient)) {
            currentHttpClient = null;
            ready = false;
        }
    }

    private void tryNextAddress(NodeAddresses.Target failedTarget) {
        Thread.startVirtualThread(() -> {
            if (addresses.recordConnectFailure(failedTarget)) {
                synchronized (this) {
                    currentHttpClient = null;
                }
            }
        });
    }

    static SagaledgerException readProblem(int status, InputStream body) throws IOException {
        SagaledgerException problem = SagaledgerException.fromResponse(status, body.readNBytes(MAX_PROBLEM_BYTES));
        // A proxy can answer 503 after it has forwarded the request, so only a node's own 503 rules out an effect.
        if (status == 503 && !problem.getCode().equals("no_quorum")) {
            throw new IOException("status=503 without code=no_quorum");
        }
        return problem;
    }

    /** Without TLS, HTTP/2 would need an upgrade request, which proxies refuse. */
    private HttpRequest.Builder createRequest(NodeAddresses.Target target, String path) {
        return HttpRequest.newBuilder(ApiUrls.appendPath(target.url(), path))
                .version(ApiUrls.usesTls(baseUrl) ? HttpClient.Version.HTTP_2 : HttpClient.Version.HTTP_1_1);
    }

    /** Must be called every {@link #TICK_MILLIS}, by one thread. With {@code measuresLatency}, a ready node is probed even without requests. */
    void checkHealth(BooleanSupplier isAnyNodeReady, boolean measuresLatency) {
        for (Exchange exchange : openExchanges) {
            exchange.allowForUploads(uplink.getAllowanceMillis());
            long idleMillis = exchange.addIdleTime(TICK_MILLIS);
            if (exchange.isFailoverDue()) {
                retireHttpClient(exchange.getHttpClient());
                exchange.startFailover();
            } else if (idleMillis > getIdleTimeoutMillis(exchange)) {
                exchange.abortExchange();
            }
        }
        closeUnusedHttpClients();
        if (++tickCount % PROBE_INTERVAL_TICKS == 0 && (!ready || measuresLatency || hasMonitoredRequests())) {
            probeReadiness(isAnyNodeReady);
        }
    }

    private static long getIdleTimeoutMillis(Exchange exchange) {
        if (!exchange.isMonitored()) {
            return UNMONITORED_IDLE_TIMEOUT_MILLIS;
        }
        return exchange.hasFailedOver()
                ? FAILED_OVER_IDLE_TIMEOUT_MILLIS
                : IDLE_TIMEOUT_MILLIS + exchange.getUploadAllowanceMillis();
    }

    /** Counts this node as not ready until a probe has succeeded. */
    synchronized void verifyReadiness(BooleanSupplier isAnyNodeReady) {
        ready = false;
        probeReadiness(isAnyNodeReady);
    }

    private synchronized void closeUnusedHttpClients() {
        for (HttpClient http : List.copyOf(httpClients)) {
            if (!http.equals(currentHttpClient)
                    && openExchanges.stream().map(Exchange::getHttpClient).noneMatch(http::equals)) {
                http.shutdownNow();
                httpClients.remove(http);
            }
        }
    }

    private synchronized void probeReadiness(BooleanSupplier isAnyNodeReady) {
        if (closed || probing) {
            return;
        }
        HttpClient http;
        try {
            http = getOrCreateHttpClient();
        } catch (SagaledgerException unreachable) {
            ready = false;
            return;
        }
        probing = true;
        List<Exchange> earlierExchanges = List.copyOf(openExchanges);
        NodeAddresses.Target target = addresses.getTarget();
        HttpRequest request =
                createRequest(target, "/readyz").timeout(PROBE_TIMEOUT).build();
        long startNanos = System.nanoTime();
        var unused = http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                // The request's timeout ends at the response head.
                .orTimeout(2 * PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenCompleteAsync(
                        (response, failure) -> {
                            ready = failure == null && response.statusCode() == 200;
                            if (ready) {
                                latency.recordSample(System.nanoTime() - startNanos);
                            }
                            if (failure != null) {
                                if (!(failure.getCause() instanceof ConnectException)) {
                                    retireHttpClient(http);
                                }
                                earlierExchanges.forEach(Exchange::recordProbeFailure);
                                tryNextAddress(target);
                            } else if (response.statusCode() == 503 && isAnyNodeReady.getAsBoolean()) {
                                earlierExchanges.forEach(Exchange::startFailover);
                            }
                            probing = false;
                        },
                        Thread::startVirtualThread);
    }

    @Override
    public synchronized void close() {
        closed = true;
        httpClients.forEach(HttpClient::shutdownNow);
        // The Cleaner of an HttpClient reaches this object through its last requests, so a reference back would keep
        // both for ever.
        httpClients.clear();
        currentHttpClient = null;
    }
}
