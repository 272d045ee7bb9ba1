package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends single HTTP requests to the nodes of a cluster. It never repeats a write. */
public final class HttpApi implements AutoCloseable {
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private final HttpClient http;
    private final List<ClusterFile.Node> nodes;
    private final Map<Caller, String> tokens = new ConcurrentHashMap<>();

    public HttpApi(ClusterFile cluster) throws IOException {
        http = cluster.createClientConfig().createHttpClientBuilder().build();
        nodes = cluster.getNodes();
        tokens.put(Caller.OPERATOR, cluster.getOperatorToken());
    }

    public List<String> listSites() {
        return nodes.stream().map(ClusterFile.Node::site).distinct().toList();
    }

    public ClusterFile.Node chooseNode(Random random) {
        return nodes.get(random.nextInt(nodes.size()));
    }

    public ClusterFile.Node chooseNode(Random random, String site) {
        List<ClusterFile.Node> candidates =
                nodes.stream().filter(node -> node.site().equals(site)).toList();
        return candidates.get(random.nextInt(candidates.size()));
    }

    void setToken(Caller caller, String token) {
        tokens.put(caller, token);
    }

    public HttpRequest.Builder createRequest(
            ClusterFile.Node node, Caller caller, String method, String path, String body) {
        return HttpRequest.newBuilder(node.url().resolve(path))
                .header("Authorization", "Bearer " + tokens.get(caller))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body));
    }

    HttpRequest.Builder createBatch(ClusterFile.Node node, Caller caller, String lines) {
        return createRequest(node, caller, "POST", "/v1/batch?steps=true", lines)
                .setHeader("Content-Type", "application/x-ndjson");
    }

    /** Returns the whole response; {@code timeout} covers its body too. */
    public HttpResponse<String> sendRequest(HttpRequest.Builder request, Duration timeout)
            throws IOException, InterruptedException {
        return sendRequest(request, timeout, HttpResponse.BodyHandlers.ofString());
    }

    <T> HttpResponse<T> sendRequest(HttpRequest.Builder request, Duration timeout, HttpResponse.BodyHandler<T> handler)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<T>> response = http.sendAsync(request.build(), handler);
        try {
            return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
        } catch (TimeoutException exception) {
            throw new IOException("no response within timeout=" + timeout, exception);
        } finally {
            response.cancel(true);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
