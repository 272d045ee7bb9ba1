package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rotates a participant's signing secret while its endpoint approves transfers. */
@Timeout(300)
class SigningSecretTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final long PAYER = 7_700;

    private final AtomicInteger invalidPostCount = new AtomicInteger();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private volatile String bankSecret = "";
    private volatile int lastSignatureCount;

    @Test
    void rotatesUnderLoadWithoutAnInvalidPost() throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        var operator = new ApiCaller(
                List.of(cluster.getNodes().getFirst().url()),
                cluster.readClusterFile().getOperatorToken());
        HttpServer endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        endpoint.createContext("/", this::approveLines);
        endpoint.start();
        try (SagaledgerClient client = SharedCluster.createClient()) {
            bankSecret = client.putParticipant(
                            "rotating",
                            "http://127.0.0.1:" + endpoint.getAddress().getPort())
                    .get()
                    .signingSecret();
            client.createAccount(new NewAccount(PAYER, "NOK", "rotating", 1_000_000, null))
                    .get();
            client.createAccount(new NewAccount(PAYER + 1, "NOK", 0)).get();
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> sendTransfers(client));
            awaitSignatureCount(1);

            String route = "POST /v1/participants/rotating/signing-secret";
            JsonNode rotated = operator.getResult(route, "rotation", "");
            assertThat(operator.getResult(route, "rotation", "")).isEqualTo(rotated);
            assertThat(rotated.get("signing_secret").asText()).isNotEqualTo(bankSecret);
            client.putQuotas("rotating", new Participant.Quotas(100L, null)).get();
            awaitSignatureCount(2);
            bankSecret = rotated.get("signing_secret").asText();
            CommandOutput.captureOutput(
                    0, "participant", "retire-secrets", "rotating", "--cluster=" + cluster.getDirectory());
            awaitSignatureCount(1);

            for (int count = 1; count <= 3; count++) {
                assertThat(CommandOutput.captureOutput(
                                0, "participant", "rotate-secret", "rotating", "--cluster=" + cluster.getDirectory()))
                        .contains("  " + count + "\n");
            }
            assertThat(operator.getErrorCode(route, null, "")).isEqualTo("invalid_state");
            awaitSignatureCount(4);
            stopped.set(true);
            load.get();
            assertThat(invalidPostCount).hasValue(0);
            assertThat(operator.getResult("DELETE /v1/participants/rotating/signing-secret/previous", "retirement", "")
                            .get("previous_secret_count")
                            .asInt())
                    .isZero();
            assertThat(operator.getErrorCode("POST /v1/participants/unknown/signing-secret", null, ""))
                    .isEqualTo("participant_not_found");
        } finally {
            stopped.set(true);
            endpoint.stop(0);
        }
    }

    private void sendTransfers(SagaledgerClient client) {
        for (int index = 0; !stopped.get(); index++) {
            assertThat(client.createTransfer(new NewTransfer("rotation-" + index, PAYER, PAYER + 1, 1))
                            .join()
                            .state())
                    .isEqualTo(Transfer.State.COMPLETED);
        }
    }

    private void awaitSignatureCount(int expected) {
        await().atMost(Duration.ofSeconds(30)).until(() -> lastSignatureCount == expected);
    }

    private void approveLines(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            List<String> fields = List.of(exchange.getRequestHeaders()
                    .getFirst("Sagaledger-Signature")
                    .split(","));
            if (!fields.contains("v1=" + computeSignature(fields.getFirst().substring("t=".length()) + "." + body))) {
                invalidPostCount.incrementAndGet();
            }
            lastSignatureCount = fields.size() - 1;
            exchange.sendResponseHeaders(200, 0);
            for (String line : body.lines().toList()) {
                String verdict = "{'transfer_id':%s,'verdict':'approved'}\n"
                        .formatted(MAPPER.readTree(line).get("transfer_id"));
                exchange.getResponseBody().write(ApiCaller.toJson(verdict).getBytes(UTF_8));
            }
        }
    }

    private String computeSignature(String text) throws IOException {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(bankSecret.getBytes(UTF_8), "HmacSHA256"));
            return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)));
        } catch (GeneralSecurityException exception) {
            throw new IOException(exception);
        }
    }
}
