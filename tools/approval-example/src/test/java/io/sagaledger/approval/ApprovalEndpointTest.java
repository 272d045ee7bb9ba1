package io.sagaledger.approval;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ApprovalEndpointTest {
    private static final String SECRET = "test-secret";

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final AtomicInteger policyCallCount = new AtomicInteger();
    private final ApprovalEndpoint endpoint = new ApprovalEndpoint(
            group.next(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            SECRET,
            this::decideTransfer,
            _ -> {});

    @AfterEach
    void stopEndpoint() {
        endpoint.close();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void answersEachApproveOfSignedBatch() throws Exception {
        String body =
                createLine("approve", "a", 100) + createLine("cancel", "b", 100) + createLine("approve", "c", 101);

        assertThat(postBatch(body, signBody(SECRET, body, 0)).body()).isEqualTo("""
                {"transfer_id":"a","verdict":"approved"}
                {"transfer_id":"c","verdict":"declined"}
                """);
    }

    @Test
    void answersRequestWhoseMetadataKeysCollideInJacksonsSymbolTable() throws Exception {
        String metadata = IntStream.range(0, 5000)
                .mapToObj(number -> "\"invoice-line%04d%04d\":\"1\"".formatted(number, 9999 - number))
                .collect(Collectors.joining(",", "{\"metadata\":{", "},"));
        String body = createLine("approve", "a", 100).replace("{", metadata);

        assertThat(postBatch(body, signBody(SECRET, body, 0)).body()).contains("approved");
    }

    @Test
    void acceptsAnyOneOfSeveralSignatures() throws Exception {
        var verifier = new SignatureVerifier("key");
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("key".getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
        String valid = ",v1=" + HexFormat.of().formatHex(mac.doFinal("5.".getBytes(StandardCharsets.UTF_8)));
        String other = ",v1=" + "0".repeat(64);

        assertThat(verifier.isValid("t=5" + valid + other, new byte[0], 5)).isTrue();
        assertThat(verifier.isValid("t=5" + other + valid, new byte[0], 5)).isTrue();
        assertThat(verifier.isValid("t=5" + other + other, new byte[0], 5)).isFalse();
    }

    @Test
    void refusesWrongOrExpiredSignature() throws Exception {
        String body = createLine("approve", "a", 100);

        for (String signature : List.of(
                "none", signBody("other", body, 0), signBody(SECRET, body + " ", 0), signBody(SECRET, body, 3600))) {
            assertThat(postBatch(body, signature).statusCode()).isEqualTo(401);
        }
        assertThat(policyCallCount).hasValue(0);
    }

    @Test
    void refusesWholeBatchWithMalformedLine() throws Exception {
        String body = createLine("approve", "a", 100) + "{\"type\":\"approve\"}\n";

        HttpResponse<String> response = postBatch(body, signBody(SECRET, body, 0));

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("transfer_id");
        assertThat(policyCallCount).hasValue(0);
    }

    @Test
    void parsesDeadlinesLikeTheJdk() {
        var parser = new DeadlineParser();
        for (String text : List.of(
                "2027-01-09T10:00:59.999Z",
                "2027-01-09T10:00:07.010Z",
                "2027-01-09T10:01:00.000Z",
                "2027-01-09T10:01:01Z")) {
            assertThat(parser.parseMillis(text)).isEqualTo(Instant.parse(text).toEpochMilli());
        }
    }

    private Decision decideTransfer(ApprovalRequest request) {
        policyCallCount.incrementAndGet();
        return new Decision(request.amount() <= 100 ? Verdict.APPROVED : Verdict.DECLINED, 0);
    }

    private HttpResponse<String> postBatch(String body, String signature) throws Exception {
        try (var client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + endpoint.getPort()))
                    .header("Sagaledger-Signature", signature)
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static String createLine(String type, String transferId, long amount) {
        return """
                {"type":"%s","transfer_id":"%s","epoch":1,"site":"s1","payer":1,"payee":2,"amount":%d,"deadline":"%s"}
                """.formatted(type, transferId, amount, Instant.now().plusSeconds(25));
    }

    private static String signBody(String secret, String body, long ageSeconds) throws Exception {
        long time = Instant.now().getEpochSecond() - ageSeconds;
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
        return "t=" + time + ",v1="
                + HexFormat.of().formatHex(mac.doFinal((time + "." + body).getBytes(StandardCharsets.UTF_8)));
    }
}
