package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.GetAccount;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends what HTTP clients and proxies commonly send. Each request either works or gets one 4xx that names the cause. */
class HttpConventionsTest extends GatewayTestBase {
    private static final String HEADERS =
            "Host: localhost\r\nAuthorization: Bearer " + FakeBackend.OPERATOR_TOKEN + "\r\nConnection: close\r\n";
    private static final String LINE = toJson("{'op':'get_account','id':1}\n");
    private static final String CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Type: application/json; charset=\"UTF-8\"",
                "Content-Type: text/plain; charset=ISO-8859-1",
                "Content-Type: application/x-www-form-urlencoded",
                "Content-Encoding: Identity",
                "Accept-Encoding: gzip, br",
                "Accept: text/html",
                "Expect: 100-Continue",
                "Expect:",
                "Upgrade: websocket",
                "TE: trailers",
                "authorization: Bearer " + FakeBackend.OPERATOR_TOKEN
            })
    void acceptsTheHeader(String header) throws Exception {
        assertThat(sendPost("/v1/batch HTTP/1.1", header, LINE)).contains("200 OK", "balance");
        assertThat(sendPost("/v1/accounts HTTP/1.1", header, toJson("\uFEFF{'id':1,'currency':'EUR'}\r\n")))
                .contains("200 OK", "balance");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Content-Encoding: gzip | 415 | Content-Encoding",
                "Content-Type: application/json; charset=UTF-16LE | 415 | UTF-8",
                "Expect: something | 417 | Expect",
                "Authorization: Bearer other | 400 | Authorization",
                "Content-Length: 1 | 400 | Content-Length",
                "Transfer-Encoding: gzip | 400 | chunked"
            })
    void refusesTheHeader(String header, int status, String cause) throws Exception {
        for (String path : new String[] {"/v1/batch", "/v1/accounts"}) {
            assertProblem(sendPost(path + " HTTP/1.1", header, LINE), status, cause);
        }
        assertThat(backend.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/batch HTTP/1.0",
                "http://localhost:7100/v1/batch HTTP/1.1",
                "HTTPS://localhost/v1/batch?steps=true HTTP/1.1",
                "/v1/batch? HTTP/1.1"
            })
    void acceptsTheRequestLine(String requestLine) throws Exception {
        assertThat(sendPost(requestLine, "Accept: */*", LINE))
                .startsWith("HTTP/1.1 200")
                .contains("balance");
    }

    @Test
    void resetsTheConnectionOfAnUnfinishedStreamWithoutChunks() throws Exception {
        try (Socket socket = sendRaw(
                "GET /v1/events HTTP/1.0\r\nAuthorization: Bearer " + FakeBackend.OPERATOR_TOKEN + "\r\n\r\n")) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');

            gateway.close();

            assertThatExceptionOfType(SocketException.class).isThrownBy(socket.getInputStream()::readAllBytes);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "GET /v1/status/, 404, trailing slash",
        "GET //v1/status, 404, route_not_found",
        "GET http://localhost, 404, route_not_found",
        "OPTIONS *, 404, route_not_found",
        "OPTIONS /v1/transfers, 405, 'allow: '",
        "OPTIONS /healthz, 405, 'allow: GET, HEAD'",
        "CONNECT localhost:443, 404, route_not_found"
    })
    void refusesTheRequestLine(String route, int status, String cause) throws Exception {
        assertProblem(exchangeRaw(route + " HTTP/1.1\r\n" + HEADERS + "\r\n"), status, cause);
    }

    @Test
    void answersHeadWithoutABody() throws Exception {
        assertThat(exchangeRaw("HEAD /healthz HTTP/1.0\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n");
        assertThat(exchangeRaw("HEAD /v1/events HTTP/1.1\r\n" + HEADERS + "\r\n"))
                .startsWith("HTTP/1.1 405")
                .endsWith("\r\n\r\n");
    }

    @Test
    void acceptsALowercaseSchemeAndAChunkedBodyWithExtensionsAndTrailers() throws Exception {
        assertThat(
                        exchangeRaw(
                                "PATCH /v1/accounts/1 HTTP/1.1\r\nHost: a\r\nConnection: close\r\nauthorization: bearer  "
                                        + FakeBackend.OPERATOR_TOKEN
                                        + "\r\nTransfer-Encoding: Chunked\r\n\r\n1;a=b\r\n{\r\n1\r\n}\r\n0\r\nDigest: a\r\n\r\n"))
                .contains("200 OK", "balance");
    }

    @Test
    void refusesAMalformedChunk() throws Exception {
        assertProblem(
                exchangeRaw("PATCH /v1/accounts/1 HTTP/1.1\r\n" + HEADERS
                        + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\nxyz\r\n"),
                400,
                "malformed HTTP request");
        assertThat(backend.requests).isEmpty();
    }

    @Test
    void refusesTooManyHeaders() throws Exception {
        assertProblem(exchangeRaw("GET /healthz HTTP/1.0\r\n" + "a: b\r\n".repeat(200) + "\r\n"), 400, "header fields");
    }

    @Test
    void answersEveryRequestOfALongPipeline() throws Exception {
        String request = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";

        assertThat(exchangeRaw(request.repeat(500) + "GET /healthz HTTP/1.0\r\n\r\n")
                        .lines()
                        .filter("HTTP/1.1 200 OK"::equals))
                .hasSize(501);
    }

    @Test
    void doesNotRequestTheBodyOfAnUnauthenticatedRequest() throws Exception {
        assertProblem(
                exchangeRaw("POST /v1/batch HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n"),
                401,
                "connection: close");
    }

    @Test
    void answersAPublicRouteWithoutWaitingForItsBody() throws Exception {
        assertThat(exchangeRaw("GET /public HTTP/1.0\r\nContent-Length: 100\r\n\r\nbody"))
                .startsWith("HTTP/1.1 200")
                .doesNotContain("body");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 28", "Transfer-Encoding: chunked"})
    void sendsOnlyContinueBeforeTheBodyOfABatch(String framing) throws Exception {
        try (Socket socket =
                sendRaw("POST /v1/batch HTTP/1.1\r\n" + HEADERS + "Expect: 100-continue\r\n" + framing + "\r\n\r\n")) {
            byte[] input = new byte[1_000];
            int length = socket.getInputStream().read(input);
            assertThat(new String(input, 0, length, StandardCharsets.UTF_8)).isEqualTo(CONTINUE);

            String body = framing.endsWith("chunked") ? formatChunk(LINE) + formatChunk("") : LINE;
            socket.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).contains("200 OK", "balance");
        }
    }

    @Test
    void sendsContinueOverHttp2() throws Exception {
        sendRequest(null, "GET /healthz", "");

        HttpResponse<String> response = sendUnchecked(
                buildRequest(FakeBackend.OPERATOR_TOKEN, "POST /v1/batch", LINE).expectContinue(true));

        assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
        assertThat(response.body()).contains("balance");
    }

    @Test
    void servesAnUpgradeWithABodyAndAnUnverifiedTokenOverHttp1() throws Exception {
        backend.localSettings = FakeBackend.createSettings(0, Map.of());

        HttpResponse<String> response = sendUnchecked(buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", LINE));

        assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_1_1);
        assertThat(response.body()).contains("balance");
    }

    @Test
    void runsAForwardedBatchIncrementallyOnRequest() throws Exception {
        backend.deferredRequests = GetAccount.class::isInstance;
        try (Socket _ = sendRaw("POST /v1/batch HTTP/1.1\r\n" + HEADERS
                + "X-Forwarded-For: 127.0.0.1\r\nIncremental: ?1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + formatChunk(LINE))) {
            backend.deferredResponses.take().run();
            assertThat(backend.requests).hasSize(1);
        }
    }

    @Test
    void sendsTheHeadOfAForwardedBatchWithItsFirstResult() throws Exception {
        backend.deferredRequests = GetAccount.class::isInstance;
        try (Socket socket = sendForwardedBatch("")) {
            Runnable result = backend.deferredResponses.take();
            socket.setSoTimeout(200);
            assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(socket.getInputStream()::read);

            socket.setSoTimeout(30_000);
            result.run();
            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .startsWith("HTTP/1.1 200")
                    .contains("balance");
        }
    }

    @Test
    void sendsKeepAliveLinesBeforeTheFirstResultOfAForwardedBatch() throws Exception {
        backend.deferredRequests = GetAccount.class::isInstance;
        try (Socket socket = sendForwardedBatch("Sagaledger-Keep-Alive: ?1\r\n")) {
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("HTTP/1.1 200");
            backend.deferredResponses.take().run();
        }
    }

    private Socket sendForwardedBatch(String headerLines) throws Exception {
        return sendRaw("POST /v1/batch HTTP/1.1\r\n" + HEADERS + headerLines
                + "X-Forwarded-For: 127.0.0.1\r\nContent-Length: " + LINE.length() + "\r\n\r\n" + LINE);
    }

    @Test
    void refusesAForwardedBatchThatIsTooLargeToBuffer() throws Exception {
        assertProblem(
                exchangeRaw("POST /v1/batch HTTP/1.1\r\n" + HEADERS
                        + "Via: 1.1 proxy\r\nContent-Length: 900000000\r\n\r\n"),
                413,
                "Incremental");
    }

    @Test
    void writesTheProblemOfAnExtraRouteLikeAnyOther() throws Exception {
        backend.override = _ -> new Response.Problem(ErrorCode.NO_QUORUM, "detail");

        assertThat(exchangeRaw("GET /unavailable HTTP/1.1\r\n" + HEADERS + "\r\n"))
                .contains("retry-after: 1")
                .isEqualTo(exchangeRaw("GET /v1/accounts/1 HTTP/1.1\r\n" + HEADERS + "\r\n"));
    }

    private String sendPost(String requestLine, String header, String body) throws Exception {
        return exchangeRaw("POST " + requestLine + "\r\n" + HEADERS + header + "\r\nContent-Length: "
                + body.getBytes(StandardCharsets.UTF_8).length + "\r\n\r\n" + body);
    }

    private static String formatChunk(String content) {
        return Integer.toHexString(content.length()) + "\r\n" + content + "\r\n";
    }

    private static void assertProblem(String response, int status, String cause) {
        assertThat(response)
                .startsWith("HTTP/1.1 " + status)
                .containsOnlyOnce("HTTP/1.1 ")
                .contains("application/problem+json", cause);
    }
}
