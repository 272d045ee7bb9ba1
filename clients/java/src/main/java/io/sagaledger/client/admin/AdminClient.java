package io.sagaledger.client.admin;

import io.sagaledger.client.ApiJson;
import io.sagaledger.client.ApiUrls;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The blocking client of the operator's tools. Unlike {@link io.sagaledger.client.SagaledgerClient}, it can address one
 * particular node, and nodes that are not ready. Thread-safe.
 */
public final class AdminClient implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** Ordered from best to worst. */
    public enum Readiness {
        READY,
        NOT_READY,
        UNREACHABLE
    }

    @FunctionalInterface
    private interface Attempt<T> {
        T callNode(URI node) throws IOException, InterruptedException;
    }

    private final ClientConfig config;
    private final AdminTransport transport;

    /** The index of the node that answered last. */
    private volatile int preferredNodeIndex;

    public AdminClient(ClientConfig config) {
        this.config = config;
        transport = new AdminTransport(config);
    }

    /**
     * Sends an idempotent request to one node after another, until one gives a final answer or the retry timeout ends.
     *
     * @throws OutcomeUnknownException if it fails, and any attempt of a write may have taken effect
     */
    public <T> T callAnyNode(AdminRequest request, Class<T> resultType) throws IOException, InterruptedException {
        preferReadyNode();
        var unresolvedFailure = new AtomicReference<@Nullable IOException>();
        try {
            return retryAcrossNodes(node -> {
                try {
                    return callNode(node, request, resultType);
                } catch (IOException exception) {
                    if (!request.method().equals("GET") && mayHaveApplied(exception)) {
                        unresolvedFailure.set(exception);
                    }
                    throw exception;
                }
            });
        } catch (IOException exception) {
            IOException unresolved = unresolvedFailure.get();
            throw unresolved == null ? exception : new OutcomeUnknownException(unresolved);
        }
    }

    private static boolean mayHaveApplied(@Nullable Throwable failure) {
        return switch (failure) {
            case null -> true;
            case RefusedException refusal -> refusal.isOutcomeUnknown();
            default ->
                !(failure instanceof ConnectException
                                || failure instanceof HttpConnectTimeoutException
                                || failure instanceof CertificateException)
                        && mayHaveApplied(failure.getCause());
        };
    }

    /** A paused or isolated node would use up a request's whole timeout. Keeps the preference if no node is ready. */
    private void preferReadyNode() throws InterruptedException {
        int nodeCount = config.nodes().size();
        List<Callable<Integer>> probes = new ArrayList<>();
        for (int rank = 0; rank < nodeCount; rank++) {
            int nodeIndex = (preferredNodeIndex + rank) % nodeCount;
            Duration delay = PROBE_TIMEOUT.multipliedBy(rank).dividedBy(2L * nodeCount);
            probes.add(() -> {
                Thread.sleep(delay);
                requestBytes(config.nodes().get(nodeIndex), createProbe());
                return nodeIndex;
            });
        }
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            preferredNodeIndex = executor.invokeAny(probes);
        } catch (ExecutionException ignored) {
            // Some routes work on a node that is not ready.
        }
    }

    /** Like {@link #callAnyNode}, but sends the request only to nodes that are ready. */
    public <T> T callReadyNode(AdminRequest request, Class<T> resultType) throws IOException, InterruptedException {
        return retryAcrossNodes(node -> {
            requestBytes(node, createProbe());
            return callNode(node, request, resultType);
        });
    }

    /** Makes one attempt. Throws {@link RefusedException} unless the status is 200. */
    public <T> T callNode(URI node, AdminRequest request, Class<T> resultType)
            throws IOException, InterruptedException {
        return ApiJson.parse(requestBytes(node, request), resultType);
    }

    /** Makes one attempt and returns the response body. Throws {@link RefusedException} unless the status is 200. */
    public byte[] requestBytes(URI node, AdminRequest request) throws IOException, InterruptedException {
        URI url = ApiUrls.appendPath(node, request.path());
        HttpResponse<byte[]> response = transport.sendRequest(node, request);
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new RefusedException(
                    request.method() + " " + url,
                    SagaledgerException.fromResponse(response.statusCode(), response.body()));
        }
        return response.body();
    }

    public Readiness probeReadiness(URI node) throws InterruptedException {
        try {
            requestBytes(node, createProbe());
            return Readiness.READY;
        } catch (IOException exception) {
            return exception instanceof RefusedException ? Readiness.NOT_READY : Readiness.UNREACHABLE;
        }
    }

    @Override
    public void close() {
        transport.close();
    }

    /** Tries every node at least once. */
    private <T> T retryAcrossNodes(Attempt<T> attempt) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        int nodeCount = config.nodes().size();
        int firstNodeIndex = preferredNodeIndex;
        for (int attemptIndex = 0; ; attemptIndex++) {
            int nodeIndex = (firstNodeIndex + attemptIndex) % nodeCount;
            try {
                T result = attempt.callNode(config.nodes().get(nodeIndex));
                preferredNodeIndex = nodeIndex;
                return result;
            } catch (IOException exception) {
                boolean timedOut =
                        Duration.ofNanos(System.nanoTime() - startNanos).compareTo(config.retryTimeout()) > 0;
                if ((exception instanceof RefusedException refusal && !refusal.isRetryable())
                        || (timedOut && attemptIndex + 1 >= nodeCount)) {
                    throw exception;
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private static AdminRequest createProbe() {
        return new AdminRequest("GET", "/readyz", PROBE_TIMEOUT);
    }
}
