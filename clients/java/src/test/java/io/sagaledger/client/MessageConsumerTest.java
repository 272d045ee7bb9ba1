package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MessageConsumerTest implements MessageHandler {
    private static final String HEAD = "{'stream':'77'}\n";
    private static final String REQUEST = "{'sequence':1,'type':'approve_credit','transfer_id':'a','epoch':9}\n";
    private static final String NOTICE = "{'sequence':2,'type':'credited','transfer_id':'b','epoch':9}\n";

    private final BlockingQueue<Message> notices = new LinkedBlockingQueue<>();
    private final BlockingQueue<JsonNode> acknowledgements = new LinkedBlockingQueue<>();
    private final BlockingQueue<JsonNode> verdicts = new LinkedBlockingQueue<>();
    private final CountDownLatch noticeStored = new CountDownLatch(1);
    private final AtomicInteger streamCount = new AtomicInteger();

    @Override
    public Verdict decideRequest(Message request) {
        return Verdict.createDecline("AC04");
    }

    @Override
    public void recordOutcome(Message notice) throws InterruptedException {
        notices.add(notice);
        noticeStored.await();
    }

    @Test
    void submitsVerdictsAndAcknowledgesOnlyTheProcessedPrefix() throws Exception {
        try (var node = createNode("s1", HEAD + REQUEST + NOTICE + "{'sequence':3,'type':'future'}\n");
                var client = node.createClient();
                var consumer = client.openMessageConsumer(this)) {
            consumer.awaitConnection();
            assertThat(verdicts.take())
                    .isEqualTo(parseJson("{'op':'submit_verdict','id':'a','approved':false,'epoch':9,"
                            + "'type':'approve_credit','reason_code':'AC04'}"));
            assertThat(acknowledgements.take()).isEqualTo(parseJson("{'stream':'77','sequence':1}"));

            noticeStored.countDown();
            while (acknowledgements.take().get("sequence").asInt() != 3) {
                // An acknowledgement is repeated after a timeout.
            }
        }
    }

    @Test
    void decidesARequestWhileAPaymentHoldsTheLastPermit() throws Exception {
        var decided = new CountDownLatch(1);
        var paymentReceived = new CountDownLatch(1);
        try (var node = new MockNode(request -> {
                    String body = switch (request.body()
                            .path("op")
                            .asText(request.url().getPath())) {
                        case "/v1/messages" -> HEAD + REQUEST;
                        case "create_transfer" -> {
                            paymentReceived.countDown();
                            decided.await();
                            yield "{'state':'completed'}";
                        }
                        case "submit_verdict" -> {
                            decided.countDown();
                            yield "{}";
                        }
                        default -> "{'fees':[]}";
                    };
                    return new MockNode.Response(200, body.replace('\'', '"'));
                });
                var client =
                        new SagaledgerClient(new ClientConfig(List.of(node.getUrl()), "token").withMaxOutstanding(1))) {
            var payment = client.createTransfer(new NewTransfer("key", 1, 2, 5));
            paymentReceived.await();

            try (var consumer = client.openMessageConsumer(new MessageHandler() {
                @Override
                public Verdict decideRequest(Message request) {
                    client.listFees().join();
                    return Verdict.createDecline("AC04");
                }

                @Override
                public void recordOutcome(Message notice) {}
            })) {
                consumer.awaitConnection();
                assertThat(payment).succeedsWithin(Duration.ofSeconds(30));
            }
        }
    }

    @Test
    void sendsAVerdictToTheNodeWhoseStreamCarriedTheRequest() throws Exception {
        try (var preferred = new MockNode(request -> new MockNode.Response(
                        200,
                        request.url().getPath().equals("/v1/status") ? "{\"site\":\"s1\"}" : "{\"stream\":\"1\"}\n"));
                var other = createNode("s2", HEAD + REQUEST);
                var client =
                        new SagaledgerClient(new ClientConfig(List.of(preferred.getUrl(), other.getUrl()), "token"));
                var consumer = client.openMessageConsumer(this)) {
            consumer.awaitConnection();

            assertThat(verdicts.take().get("id").asText()).isEqualTo("a");
        }
    }

    @Test
    void opensOneStreamPerSite() throws Exception {
        try (var first = createNode("s1", HEAD + REQUEST);
                var second = createNode("s1", HEAD + REQUEST);
                var third = createNode("s2", HEAD + REQUEST);
                var client = new SagaledgerClient(
                        new ClientConfig(List.of(first.getUrl(), second.getUrl(), third.getUrl()), "token"));
                var consumer = client.openMessageConsumer(this)) {
            acknowledgements.take();
            acknowledgements.take();
            assertThat(consumer.getOpenStreamCount()).isEqualTo(2);
            assertThat(streamCount).hasValue(2);

            boolean firstHasStream = first.getRequests().stream()
                    .anyMatch(request -> request.url().getPath().equals("/v1/messages"));
            (firstHasStream ? first : second).close();
            acknowledgements.take();
            assertThat(streamCount).hasValue(3);
        }
    }

    /** The timeout is below the idle timeout of an unmonitored stream. */
    @Test
    @Timeout(20)
    void replacesASilentStreamIfAllNodesAreInOneSite() throws Exception {
        try (var first = createNode("s1", HEAD, HEAD + NOTICE);
                var second = createNode("s1", HEAD, HEAD + NOTICE)) {
            first.setKeepAliveMillis(Long.MAX_VALUE);
            second.setKeepAliveMillis(Long.MAX_VALUE);
            try (var client =
                            new SagaledgerClient(new ClientConfig(List.of(first.getUrl(), second.getUrl()), "token"));
                    var consumer = client.openMessageConsumer(this)) {
                consumer.awaitConnection();
                assertThat(notices.take().transferId()).isEqualTo("b");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'status':503,'code':'no_quorum'", "'status':408,'code':'acknowledgement_timeout'"})
    void reopensAStreamAfterATemporaryError(String problem) throws Exception {
        try (var node = createNode("s1", HEAD + "{'error':{" + problem + "}}\n", HEAD + NOTICE);
                var client = node.createClient();
                var consumer = client.openMessageConsumer(this)) {
            consumer.awaitConnection();
            assertThat(notices.take().transferId()).isEqualTo("b");
        }
    }

    @ParameterizedTest
    @CsvSource({"409, invalid_state, 3600", "401, unauthorized, 3600", "429, quota_exceeded, 1"})
    void reportsAFinalRefusalOrTheEndOfTheRetryTimeout(int status, String code, int retrySeconds) throws Exception {
        try (var node = new MockNode(request -> new MockNode.Response(status, "{\"code\":\"" + code + "\"}"));
                var client = new SagaledgerClient(new ClientConfig(List.of(node.getUrl()), "token")
                        .withRetryTimeout(Duration.ofSeconds(retrySeconds)));
                var consumer = client.openMessageConsumer(this)) {
            assertThatThrownBy(consumer::awaitConnection).hasMessageStartingWith(code);
            assertThatThrownBy(consumer::awaitTermination).hasMessageStartingWith(code);
        }
    }

    @Test
    void keepsEveryFieldOfTheOpenApiFileAndEndsWithItsClient() throws Exception {
        var line = (ObjectNode) OpenApiDocument.createExample(OpenApiDocument.getSchema("MessageLine"));
        line.put("type", "cancel").remove(List.of("stream", "error"));
        try (var node = createNode("s1", HEAD + line + "\n")) {
            var client = node.createClient();
            MessageConsumer consumer = client.openMessageConsumer(this);

            assertThat(parseJson(ApiJson.format(notices.take())))
                    .isEqualTo(parseJson(line.without("sequence").toString()));
            client.close();
            consumer.awaitTermination();
        }
    }

    /** Serves {@code streams} in turn, and then the last one again. */
    private MockNode createNode(String site, String... streams) throws IOException {
        return new MockNode(request -> {
            String body = switch (request.url().getPath()) {
                case "/v1/status" -> "{'site':'" + site + "'}";
                case "/v1/messages" -> streams[Math.min(streamCount.getAndIncrement(), streams.length - 1)];
                default -> {
                    (request.body().has("op") ? verdicts : acknowledgements).add(request.body());
                    yield "{}";
                }
            };
            return new MockNode.Response(200, body.replace('\'', '"'));
        });
    }

    private static JsonNode parseJson(String json) throws IOException {
        return ApiJson.MAPPER.readTree(json.replace('\'', '"'));
    }
}
