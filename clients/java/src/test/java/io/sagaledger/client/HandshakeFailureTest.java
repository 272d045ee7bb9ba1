package io.sagaledger.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.core.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An {@link SSLHandshakeException} can precede or follow the request. */
@Timeout(120)
class HandshakeFailureTest {
    private static final String PASSWORD = "password";

    private static SSLContext context;

    @FunctionalInterface
    private interface ConnectionHandler {
        void serveConnection(Socket socket) throws IOException;
    }

    @BeforeAll
    static void createContext(@TempDir Path directory) throws Exception {
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=node",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        "node.p12",
                        "-storepass",
                        PASSWORD)
                .directory(directory.toFile())
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(directory.resolve("node.p12").toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        warmUpHandshake();
    }

    /** The client's connect timeout includes the handshake, and a JVM's first one loads hundreds of classes. */
    private static void warmUpHandshake() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var client = (SSLSocket)
                        context.getSocketFactory().createSocket(server.getInetAddress(), server.getLocalPort());
                Socket socket = server.accept()) {
            var serving = new FutureTask<>(() -> acceptTls(socket).getSession());
            Thread.startVirtualThread(serving);
            client.startHandshake();
            serving.get();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", ""})
    void reportsAnUnknownOutcomeIfARenegotiationFailsAfterTheRequest(String body) throws Exception {
        SagaledgerException failure = sendRequest("POST", body, context, socket -> {
            SSLSocket tls = acceptTls(socket);
            var reader = new BufferedReader(new InputStreamReader(tls.getInputStream(), US_ASCII));
            assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList())
                    .startsWith("POST /v1/path HTTP/1.1");
            assertThat(reader.skip(body.length())).isEqualTo(body.length());
            tls.startHandshake();
            // The first byte of the ClientHello shows that the client has begun the renegotiation.
            assertThat(socket.getInputStream().read()).isNotNegative();
        });

        assertThat(failure).hasCauseInstanceOf(SSLHandshakeException.class);
        assertThat(failure.isOutcomeUnknown()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", ""})
    void reportsNoEffectIfTheCertificateIsUntrusted(String body) throws Exception {
        SagaledgerException failure = sendRequest(
                "POST",
                body,
                SSLContext.getDefault(),
                socket -> assertThat(acceptTls(socket).getSession().isValid()).isFalse());

        assertThat(failure.getCode()).as(failure.getDetail()).isEqualTo("unreachable");
    }

    @Test
    void reportsAReadAsUnreachableIfTheFirstHandshakeIsInterrupted() throws Exception {
        SagaledgerException failure = sendRequest(
                "GET",
                "",
                context,
                socket -> assertThat(socket.getInputStream().read()).isNotNegative());

        assertThat(failure.getCode()).as(failure.getDetail()).isEqualTo("unreachable");
    }

    private static SSLSocket acceptTls(Socket socket) throws IOException {
        var tls = (SSLSocket) context.getSocketFactory().createSocket(socket, null, false);
        tls.setEnabledProtocols(new String[] {"TLSv1.2"});
        return tls;
    }

    @Test
    void reportsNoUnknownOutcomeForAReadAfterAClosedHandshake() throws Exception {
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(new FutureTask<>(() -> {
                while (true) {
                    try (Socket socket = server.accept()) {
                        socket.shutdownOutput();
                        socket.getInputStream().readAllBytes();
                    }
                }
            }));
            var config = new ClientConfig(List.of(URI.create("https://127.0.0.1:" + server.getLocalPort())), "token");
            try (var client = new SagaledgerClient(config.withRetryTimeout(Duration.ofMillis(200)))) {
                Throwable failure = client.getAccount(1)
                        .handle((account, error) -> error.getCause())
                        .join();

                assertThat(failure)
                        .isInstanceOfSatisfying(
                                SagaledgerException.class,
                                problem -> assertThat(problem.getStatus()).isEqualTo(503));
            }
        }
    }

    /** Serves one connection with {@code handler}, and then closes it without a TLS alert. */
    private static SagaledgerException sendRequest(
            String method, String body, SSLContext clientContext, ConnectionHandler handler) throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("https://127.0.0.1:" + server.getLocalPort());
            var serving = new FutureTask<>(() -> {
                try (server;
                        Socket socket = server.accept()) {
                    handler.serveConnection(socket);
                }
                return true;
            });
            Thread.startVirtualThread(serving);
            var request =
                    new NodeConnection.Request(method, "/v1/path", "application/json", BodyPublishers.ofString(body));
            try (var node =
                    new NodeConnection(new ClientConfig(List.of(url), "token").withSslContext(clientContext), url)) {
                SagaledgerException failure = catchThrowableOfType(
                        SagaledgerException.class, () -> node.sendRequest(request, null, JsonParser::readValueAsTree));
                serving.get();
                return failure;
            }
        }
    }
}
