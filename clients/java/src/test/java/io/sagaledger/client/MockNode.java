package io.sagaledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An HTTP server on the loopback interface. It records each batch line or other request, except for readiness probes. */
public final class MockNode implements AutoCloseable {
    /** {@code body} is one line if the request is a batch. */
    public record Request(String method, URI url, JsonNode body) {}

    public record Response(int status, String body) {}

    @FunctionalInterface
    public interface Handler {
        Response handleRequest(Request request) throws InterruptedException;
    }

    public static final Response COMPLETED = new Response(200, "{\"state\":\"completed\"}");

    static final String THREAD_NAME = "mock-node";

    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().name(THREAD_NAME).factory());
    private final HttpServer server;
    private final Handler handler;
    private volatile boolean ready = true;
    private volatile long keepAliveMillis = 100;
    private volatile long probeDelayMillis;

    public MockNode(Handler handler) throws IOException {
        this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), handler);
    }

    public MockNode(InetSocketAddress address, Handler handler) throws IOException {
        this.handler = handler;
        server = HttpServer.create(address, 0);
        server.createContext("/", this::serveExchange);
        server.setExecutor(executor);
        server.start();
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    public URI getUrl() {
        return URI.create("http://127.0.0.1:" + getPort());
    }

    public BlockingQueue<Request> getRequests() {
        return requests;
    }

    void setKeepAliveMillis(long intervalMillis) {
        keepAliveMillis = intervalMillis;
    }

    void setProbeDelayMillis(long delayMillis) {
        probeDelayMillis = delayMillis;
    }

    void setReady(boolean ready) {
        this.ready = ready;
    }

    List<String> getKeys() {
        return requests.stream()
                .map(request -> request.body().path("key").asText())
                .toList();
    }

    SagaledgerClient createClient() {
        return new SagaledgerClient(new ClientConfig(List.of(getUrl()), "token"));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        server.stop(0);
    }

    private void serveExchange(HttpExchange exchange) throws IOException {
        try {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String path = exchange.getRequestURI().getPath();
            if (path.endsWith("/v1/batch")) {
                streamBatch(exchange, body);
                return;
            }
            if (path.endsWith("/readyz")) {
                Thread.sleep(probeDelayMillis);
            }
            Response response =
                    path.endsWith("/readyz") ? new Response(ready ? 200 : 503, "{}") : serveRequest(exchange, body);
            exchange.sendResponseHeaders(response.status(), 0);
            sendText(exchange, response.body());
            if ((path.endsWith("/v1/events") || path.endsWith("/v1/messages"))
                    && response.status() == 200
                    && !exchange.getRequestURI().toString().contains("follow=false")) {
                sendKeepAliveLines(exchange, new CountDownLatch(1));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            closeExchange(exchange);
        }
    }

    private void streamBatch(HttpExchange exchange, String body) throws IOException, InterruptedException {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().flush();
        var finished = new CountDownLatch(1);
        var unused = executor.submit(() -> {
            sendKeepAliveLines(exchange, finished);
            return true;
        });
        try {
            sendText(exchange, serveBatch(exchange, body));
        } finally {
            finished.countDown();
        }
    }

    private void sendKeepAliveLines(HttpExchange exchange, CountDownLatch finished)
            throws IOException, InterruptedException {
        while (!finished.await(keepAliveMillis, TimeUnit.MILLISECONDS)) {
            sendText(exchange, "\n");
        }
    }

    private synchronized void sendText(HttpExchange exchange, String text) throws IOException {
        exchange.getResponseBody().write(text.getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }

    private synchronized void closeExchange(HttpExchange exchange) {
        exchange.close();
    }

    private String serveBatch(HttpExchange exchange, String body) throws IOException, InterruptedException {
        List<String> lines = body.lines().filter(line -> !line.isBlank()).toList();
        StringBuilder results = new StringBuilder();
        for (int index = 0; index < lines.size(); index++) {
            Response response = serveRequest(exchange, lines.get(index));
            results.append(
                    "{\"index\":%s,\"status\":%s,\"body\":%s}\n".formatted(index, response.status(), response.body()));
        }
        return results.toString();
    }

    private Response serveRequest(HttpExchange exchange, String json) throws IOException, InterruptedException {
        var request = new Request(exchange.getRequestMethod(), exchange.getRequestURI(), ApiJson.MAPPER.readTree(json));
        requests.add(request);
        return handler.handleRequest(request);
    }
}
