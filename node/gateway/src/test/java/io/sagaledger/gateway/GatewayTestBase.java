package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.Tokens;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Runs a gateway on a loopback socket. Every JSON response that {@link #sendRequest} receives is checked against the OpenAPI file. */
@Timeout(120)
abstract class GatewayTestBase {
    static final ObjectMapper MAPPER = new ObjectMapper();
    static final String TRANSFER_PATH = "/v1/transfers/" + FakeBackend.TRANSFER_ID.toApiString();
    static final String TRANSFER_BODY = "{'payer':1,'payee':2,'amount':500}";

    final FakeBackend backend = new FakeBackend();
    final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, GatewayTestBase::createWrappedHandler);

    /** On the gateway's own event loops, a client could not write while a test pauses those. */
    final EventLoopGroup clientLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    final HttpClient client =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    HistoryOrigin historyOrigin = FakeBackend.HISTORY_ORIGIN;
    MemoryBudget memoryBudget = MemoryPlan.createFromJvmLimits(1).getRequestBudget();
    Gateway gateway;

    record Reply(int status, JsonNode body, HttpHeaders headers) {
        String getText(String field) {
            return body.path(field).asText();
        }
    }

    @BeforeEach
    final void startDefaultGateway() throws IOException {
        restartGateway(GatewayLimits.DEFAULT, null);
    }

    @AfterEach
    final void stopGateway() throws InterruptedException {
        client.shutdownNow();
        gateway.close();
        // Every test also checks that no reservation outlives its connection and its operations.
        assertThat(backend.waitUntilReleased(memoryBudget)).isZero();
        eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        clientLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    final void restartGateway(GatewayLimits limits, SslContext sslContext) throws IOException {
        restartGateway(limits, sslContext, eventLoops);
    }

    final void restartGateway(GatewayLimits limits, SslContext sslContext, EventLoopGroup gatewayLoops)
            throws IOException {
        if (gateway != null) {
            gateway.close();
        }
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        String tokenHash = Tokens.hashToken(FakeBackend.OPERATOR_TOKEN);
        gateway = Gateway.start(
                new GatewayConfig(
                        address,
                        0,
                        FakeBackend.SHARD_COUNT,
                        historyOrigin,
                        new AliasHasher(0),
                        tokenHash,
                        sslContext == null ? null : () -> sslContext,
                        limits,
                        memoryBudget),
                backend,
                gatewayLoops);
    }

    /** A node wraps its handlers too, so the gateway must not recognize NIO by the handler's class. */
    private static IoHandler createWrappedHandler(ThreadAwareExecutor executor) {
        IoHandler handler = NioIoHandler.newFactory().newHandler(executor);
        return (IoHandler) Proxy.newProxyInstance(
                IoHandler.class.getClassLoader(),
                new Class<?>[] {IoHandler.class},
                (_, method, arguments) -> method.invoke(handler, arguments));
    }

    /** Replaces single quotes, with which the tests write JSON, by double quotes. */
    static String toJson(String text) {
        return text.replace('\'', '"');
    }

    /** Builds a request for a route such as "GET /v1/status". */
    final HttpRequest.Builder buildRequest(String token, String route, String body) {
        int separator = route.indexOf(' ');
        URI uri = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort() + route.substring(separator + 1));
        HttpRequest.Builder builder = HttpRequest.newBuilder(uri)
                .method(route.substring(0, separator), HttpRequest.BodyPublishers.ofString(toJson(body)));
        return token == null ? builder : builder.header("Authorization", "Bearer " + token);
    }

    final Reply sendAsOperator(String route, String body) throws Exception {
        return sendRequest(FakeBackend.OPERATOR_TOKEN, route, body);
    }

    final Reply sendRequest(String token, String route, String body) throws Exception {
        return sendRequest(buildRequest(token, route, body).header("Idempotency-Key", "key"));
    }

    final Reply sendRequest(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = sendUnchecked(request);
        JsonNode body = MAPPER.readTree(response.body());
        String contentType = response.headers().firstValue("Content-Type").orElseThrow();
        OpenApiValidator.checkResponse(
                response.request().method(), response.uri().getPath(), response.statusCode(), contentType, body);
        return new Reply(response.statusCode(), body, response.headers());
    }

    final HttpResponse<String> sendUnchecked(HttpRequest.Builder request) throws Exception {
        return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    final DuplexClient openStream(boolean http2, String token, HttpMethod method, String uri) {
        return new DuplexClient(
                clientLoops, gateway.getAddress(), http2, DuplexClient.createRequest(method, uri, token));
    }

    final Socket sendRaw(String request) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), gateway.getAddress().getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    /** Returns everything that the gateway sends until it closes the connection. */
    final String exchangeRaw(String request) throws IOException {
        try (Socket socket = sendRaw(request)) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
