package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.operation.transfer.FindTransfer;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest extends GatewayTestBase {
    private static final String HEADERS =
            " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + FakeBackend.OPERATOR_TOKEN + "\r\n";

    @Test
    void upgradesARequestWithABodyToHttp2() throws Exception {
        HttpResponse<String> response =
                sendUnchecked(buildRequest(FakeBackend.OPERATOR_TOKEN, "POST /echo/plain", "body"));

        assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
        assertThat(response.body()).isEqualTo("body");
    }

    @Test
    void servesALargeBatchToAClientThatSendsBeforeItReads() throws Exception {
        String lines =
                toJson("{'op':'get_account','id':1}" + " ".repeat(100) + "\n").repeat(100_000);

        String response = exchangeRaw("POST /v1/batch" + HEADERS + "Connection: close\r\nContent-Length: "
                + lines.length() + "\r\n\r\n" + lines);

        assertThat(response.lines().filter(line -> line.contains("balance")).count())
                .isEqualTo(100_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"caf%E9", "%C3", "%C0%AF", "%ED%A0%80"})
    void refusesAQueryThatIsNotUtf8(String key) throws Exception {
        assertThat(exchangeRaw("GET /v1/transfers?payer=1&key=" + key + HEADERS + "Connection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(backend.requests).isEmpty();
    }

    @Test
    void decodesUnescapedBytesOfAQueryAsUtf8() throws Exception {
        exchangeRaw("GET /v1/transfers?payer=1&key=é€%EF%BF%BD" + HEADERS + "Connection: close\r\n\r\n");

        assertThat(backend.requests).containsExactly(new FindTransfer(1, PackedKey.of("é€\uFFFD"), true, true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP_1_1", "HTTP_2"})
    void negotiatesTheVersionOverTls(HttpClient.Version version) throws Exception {
        SSLContext clientContext = restartGatewayWithTls();
        URI uri = URI.create("https://127.0.0.1:" + gateway.getAddress().getPort() + "/echo/plain");

        try (HttpClient tlsClient = HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(clientContext)
                .version(version)
                .build()) {
            HttpResponse<String> response = tlsClient.send(
                    buildRequest(FakeBackend.OPERATOR_TOKEN, "POST /", "body")
                            .uri(uri)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            assertThat(response.version()).isEqualTo(version);
            assertThat(response.body()).isEqualTo("body");
        }
    }

    @Test
    void sendsNoCloseNotifyAfterAnUnfinishedStreamWithoutChunks() throws Exception {
        try (Socket socket = restartGatewayWithTls()
                .getSocketFactory()
                .createSocket("127.0.0.1", gateway.getAddress().getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write(("GET /v1/events" + HEADERS.replace("1.1", "1.0") + "\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo('H');

            gateway.close();

            assertThatExceptionOfType(SocketException.class).isThrownBy(socket.getInputStream()::readAllBytes);
        }
    }

    /** The request is that of a default nginx. */
    @Test
    void sendsChunksOverTlsToAnHttp10RequestWithConnectionClose() throws Exception {
        try (Socket socket = restartGatewayWithTls()
                .getSocketFactory()
                .createSocket("127.0.0.1", gateway.getAddress().getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write(("GET /v1/events?follow=false" + HEADERS.replace("1.1", "1.0") + "Connection: close\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));

            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("transfer-encoding: chunked")
                    .endsWith("\r\n0\r\n\r\n");
        }
    }

    /** Returns a client context that trusts the gateway. */
    private SSLContext restartGatewayWithTls() throws Exception {
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        restartGateway(
                GatewayLimits.DEFAULT,
                SslContextBuilder.forServer(certificate.toKeyManagerFactory())
                        .applicationProtocolConfig(Gateway.APPLICATION_PROTOCOLS)
                        .build());
        SSLContext clientContext = SSLContext.getInstance("TLS");
        clientContext.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        return clientContext;
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        String response = exchangeRaw("GET /v1/accounts/1" + HEADERS + "\r\nGET /unknown" + HEADERS
                + "\r\nGET /v1/accounts/3" + HEADERS + "Connection: close\r\n\r\n");

        assertThat(response).containsSubsequence("\"id\":1", "route_not_found", "\"id\":3");
    }

    @Test
    void decodesTheKeyHeaderAsUtf8AndSendsContinue() throws Exception {
        String response = exchangeRaw("POST /v1/transfers" + HEADERS
                + "Idempotency-Key: clé\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: "
                + TRANSFER_BODY.length() + "\r\n\r\n" + toJson(TRANSFER_BODY));

        assertThat(response).containsSubsequence("100 Continue", "200 OK", "\"key\":\"clé\"");
    }

    @Test
    void answersAMalformedRequestAndCloses() throws Exception {
        assertThat(exchangeRaw("GET /v1/status HTTP/x\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("invalid_request");
        assertThat(exchangeRaw("GET /v1/accounts/%zz" + HEADERS + "Connection: close\r\n\r\n"))
                .contains("percent-encoding");
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP_1_1", "HTTP_2"})
    void refusesAnOversizedBodyAndServesTheNextRequest(HttpClient.Version version) throws Exception {
        sendRequest(buildRequest(null, "GET /healthz", "").version(version));

        assertThat(sendRequest(buildRequest(
                                        FakeBackend.OPERATOR_TOKEN, "PATCH /v1/accounts/1", "{}" + " ".repeat(200_000))
                                .version(version))
                        .getText("code"))
                .isEqualTo("body_too_large");
        assertThat(backend.requests).isEmpty();
        assertThat(sendRequest(buildRequest(FakeBackend.OPERATOR_TOKEN, "PATCH /v1/accounts/1", "{}")
                                .version(version))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void closesAnIdleConnectionButNotOneThatAwaitsAResult() throws Exception {
        restartGateway(new GatewayLimits(1_000, 1_000, 10, 1_000, 10, 10), null);
        backend.deferredRequests = _ -> true;
        try (Socket waiting = sendRaw("GET /v1/accounts/1" + HEADERS + "Connection: close\r\n\r\n")) {
            Runnable response = backend.deferredResponses.take();

            assertThat(exchangeRaw("GET /healthz")).isEmpty();
            response.run();

            assertThat(waiting.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("balance");
        }
    }

    @Test
    void closesTheOldestAnonymousConnectionAboveTheLimit() throws Exception {
        restartGateway(new GatewayLimits(1_000, 1_000, 1, 600_000, 10, 10), null);
        try (Socket oldest = openIdleConnection("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
            assertThat(sendRequest(null, "GET /healthz", "").status()).isEqualTo(200);

            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void closesOnlyIdleConnectionsOfTheParticipantThatHasTheMost() throws Exception {
        restartGateway(new GatewayLimits(1_000, 1_000, 10, 600_000, 100, 100), null);
        List<Socket> sockets = new ArrayList<>();
        try (Socket other = openIdleConnection(createRead(FakeBackend.PAYEE_TOKEN))) {
            backend.deferredRequests = _ -> true;
            sockets.add(sendRaw(createRead(FakeBackend.PAYER_TOKEN)));
            Runnable response = backend.deferredResponses.take();
            backend.deferredRequests = _ -> false;
            while (sockets.size() < 9) {
                sockets.add(openIdleConnection(createRead(FakeBackend.PAYER_TOKEN)));
            }

            sockets.add(openIdleConnection(createRead(FakeBackend.OPERATOR_TOKEN)));

            assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
            response.run();
            readResponse(sockets.getFirst());
            other.getOutputStream().write(createRead(FakeBackend.PAYEE_TOKEN).getBytes(StandardCharsets.UTF_8));
            readResponse(other);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static String createRead(String token) {
        return "GET /v1/accounts/1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    }

    private Socket openIdleConnection(String request) throws IOException {
        Socket socket = sendRaw(request);
        readResponse(socket);
        return socket;
    }

    private static void readResponse(Socket socket) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int value = socket.getInputStream().read();
            assertThat(value).as("the next byte of a response").isNotNegative();
            head.append((char) value);
        }
        Matcher length = Pattern.compile("(?i)content-length: (\\d+)").matcher(head);
        assertThat(length.find()).isTrue();
        socket.getInputStream().skipNBytes(Integer.parseInt(length.group(1)));
    }
}
