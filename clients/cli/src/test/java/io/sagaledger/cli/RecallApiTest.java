package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.Account;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.EventSelection;
import io.sagaledger.client.HoldFilter;
import io.sagaledger.client.Message;
import io.sagaledger.client.MessageConsumer;
import io.sagaledger.client.MessageHandler;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewRecall;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recalls payments on real nodes, through HTTP, the Java client and the commands. */
@Timeout(180)
class RecallApiTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String CURRENCY = "BWP";
    private static final long AMOUNT = 500;

    private LocalCluster cluster;
    private SagaledgerClient operator;
    private final List<AutoCloseable> resources = new ArrayList<>();

    private record Bank(long account, SagaledgerClient client, ApiCaller http) {}

    @BeforeEach
    void connectToCluster() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        operator = SharedCluster.createClient();
        resources.add(operator);
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void returnsAFraudulentPaymentFromAFrozenAccount(@TempDir Path directory) throws Exception {
        Bank victim = createBank("recall-victim", 58_000);
        Bank mule = createBank("recall-mule", 58_001);
        Queue<Message> victimNotices = pullNotices("recall-victim", victim);
        Queue<Message> muleNotices = pullNotices("recall-mule", mule);
        String paymentId = sendPayment(victim, mule, "fraud");
        mule.client().setAccountStatus(mule.account(), Account.Status.FROZEN).join();

        var request = new NewRecall(paymentId, "fraud", "FRAD")
                .withReference("Case 7")
                .withMetadata(Map.of("a", "<\"b\">"));
        Transfer recall = victim.client().createRecall(request).join();

        assertThat(recall)
                .extracting(
                        Transfer::kind,
                        Transfer::state,
                        Transfer::refundOf,
                        Transfer::key,
                        Transfer::reference,
                        Transfer::metadata)
                .containsExactly("recall", Transfer.State.HELD, paymentId, "fraud", "Case 7", request.metadata());
        assertThat(mule.client()
                        .listRecalls(new HoldFilter(null, null), 10, null)
                        .join()
                        .recalls())
                .extracting(recalled -> recalled.id() + " " + recalled.key())
                .containsExactly(recall.id() + " null");
        assertThat(mule.client().listEvents(null, 10, true).join().transfers())
                .map(Transfer::kind)
                .doesNotContain("recall");
        assertThat(mule.client()
                        .listEvents(null, 10, EventSelection.ALL.withRecalls(true))
                        .join()
                        .transfers())
                .map(Transfer::id)
                .contains(recall.id());
        assertThat(operator.listCaps("recall-mule").join()).allMatch(usage -> usage.reserved() == 0);

        Transfer returned = mule.client().acceptRecall(recall.id(), 300).join();

        assertThat(returned.capturedAmount()).isEqualTo(300);
        assertThat(victim.client().getTransfer(paymentId).join().refundedAmount())
                .isEqualTo(300);
        for (Queue<Message> notices : List.of(victimNotices, muleNotices)) {
            await().untilAsserted(() -> assertThat(notices)
                    .allMatch(notice -> paymentId.equals(notice.refundOf()) && "Case 7".equals(notice.reference()))
                    .map(notice -> notice.type() + " " + notice.amount())
                    .containsExactlyInAnyOrder("RECALL_REQUESTED 500", "RECALL_COMPLETED 300"));
        }
        assertThat(victimNotices).map(Message::key).containsOnly("fraud");
        assertThat(muleNotices).map(Message::key).containsOnlyNulls();
        assertThat(mule.http().readJson("/v1/accounts/58001/entries?limit=2").findValuesAsText("fee"))
                .containsExactly("0", "0");
        String export = new ExportFiles(cluster.getDirectory(), directory)
                .exportTable("recalls.csv", "--participant=recall-mule");
        assertThat(ExportFiles.queryRows(
                        "SELECT refund_of || ' ' || captured_amount FROM %s WHERE kind = 'recall'".formatted(export)))
                .containsExactly(paymentId + " 300");
    }

    @Test
    void refusesInvalidAndUnauthorizedRequests() throws Exception {
        Bank payer = createBank("recall-strict", 58_010);
        Bank payee = createBank("recall-other", 58_011);
        String route = "POST /v1/transfers/%s/recalls".formatted(sendPayment(payer, payee, "payment"));
        Map<String, String> fieldsByBody = Map.of(
                "{}",
                "reason_code",
                "{'reason_code':'F R'}",
                "reason_code",
                "{'reason_code':'A','amount':1}",
                "amount",
                "{'reason_code':'A','timeout_ms':0}",
                "timeout_ms",
                "{'reason_code':'A','timeout_ms':7776000001}",
                "timeout_ms");
        for (Map.Entry<String, String> invalid : fieldsByBody.entrySet()) {
            assertThat(payer.http()
                            .getBody(route, "key", invalid.getKey())
                            .path("field")
                            .asText())
                    .as(invalid.getKey())
                    .isEqualTo(invalid.getValue());
        }
        assertThat(payee.http().getErrorCode(route, "key", "{'reason_code':'DUPL'}"))
                .isEqualTo("forbidden");

        String path = "POST /v1/transfers/"
                + payer.http()
                        .getResult(route, "key", "{'reason_code':'DUPL'}")
                        .get("id")
                        .asText();
        assertThat(payer.http().getErrorCode(route, "other", "{'reason_code':'DUPL'}"))
                .isEqualTo("recall_exists");
        assertThat(payer.http().getErrorCode(route, "key", "{'reason_code':'FRAD'}"))
                .isEqualTo("idempotency_key_reused");
        assertThat(payer.http().getErrorCode(path + "/accept", null, "")).isEqualTo("forbidden");
        assertThat(payee.http().getErrorCode(path + "/accept", null, "{'amount':501}"))
                .isEqualTo("invalid_request");
        operator.withdraw(payee.account(), "cash", 10_001).join();
        assertThat(payee.http().getErrorCode(path + "/accept", null, "")).isEqualTo("insufficient_funds");
        assertThat(payee.http()
                        .getResult(path + "/reject", null, "{'reason_code':'AM04'}")
                        .get("reason")
                        .asText())
                .isEqualTo("rejected");
    }

    @Test
    void recallsAndRefundsThroughTheCommands() throws Exception {
        Bank payer = createBank("recall-shell", 58_020);
        String paymentId = sendPayment(payer, createBank("recall-shop", 58_021), "payment");

        JsonNode refund = MAPPER.readTree(
                runCommand("refund", paymentId, "--amount=100", "--reference=Return 1", "--metadata=a=b", "--json"));
        assertThat(refund.get("reference").asText() + refund.get("metadata")).isEqualTo("Return 1{\"a\":\"b\"}");
        String id = MAPPER.readTree(runCommand("recall", paymentId, "--reason-code=TECH", "--json"))
                .get("id")
                .asText();
        assertThat(runCommand("recalls", "--account=58020"))
                .containsPattern(id + " +" + paymentId + " +recall-shell +TECH +58021 +400 ");
        assertThat(runCommand("accept", id)).contains("completed");

        assertThat(operator.getAccount(payer.account()).join().balance()).isEqualTo(10_000);
        assertThat(operator.listAuditLog(20, null).join().toString())
                .contains("create_recall", "transfers/" + paymentId, "transfers/" + id);
    }

    /** The payee's endpoint behaves like the example of version 0.4.0 until it is updated, and the payer's has only the URL of the other role. */
    @Test
    void postsNoticesWithoutDisturbingAnEndpointThatPredatesRecalls() throws Exception {
        Bank payer = createBank("recall-new", 58_030);
        Bank payee = createBank("recall-old", 58_031);
        Queue<String> newTypes = new ConcurrentLinkedQueue<>();
        Queue<String> oldTypes = new ConcurrentLinkedQueue<>();
        var refusesRecalls = new AtomicBoolean(true);
        operator.setApprovalUrl("recall-new", startEndpoint(newTypes, () -> false))
                .join();
        operator.setCreditApprovalUrl("recall-old", startEndpoint(oldTypes, refusesRecalls::get))
                .join();

        for (int round = 0; round < 5; round++) {
            var request = new NewRecall(sendPayment(payer, payee, "payment-" + round), "key", "DUPL");
            payer.client()
                    .createRecall(request.withTimeout(Duration.ofMillis(1)))
                    .join();
        }

        await().untilAsserted(() -> assertThat(newTypes)
                .filteredOn(type -> type.startsWith("recall_compensated"))
                .hasSizeGreaterThanOrEqualTo(5));
        await().untilAsserted(() ->
                assertThat(oldTypes).contains("recall_requested 400", "recall_compensated 400", "credited 200"));
        refusesRecalls.set(false);
        await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> {
            for (String type : List.of("recall_requested 200", "recall_compensated 200")) {
                assertThat(oldTypes).filteredOn(type::equals).hasSizeGreaterThanOrEqualTo(5);
            }
        });
        assertThat(oldTypes).doesNotContain("approve_credit 400", "credited 400");
    }

    /** Approves every request, and records each line's type with the status of its post. */
    private String startEndpoint(Queue<String> types, BooleanSupplier refusesRecalls) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            List<JsonNode> lines = MAPPER.readerFor(JsonNode.class)
                    .<JsonNode>readValues(exchange.getRequestBody())
                    .readAll();
            int status = refusesRecalls.getAsBoolean()
                            && lines.stream()
                                    .anyMatch(line -> line.get("type").asText().startsWith("recall"))
                    ? 400
                    : 200;
            exchange.sendResponseHeaders(status, 0);
            try (exchange) {
                for (JsonNode line : lines) {
                    types.add(line.get("type").asText() + " " + status);
                    exchange.getResponseBody()
                            .write("{\"transfer_id\":%s,\"verdict\":\"approved\"}\n"
                                    .formatted(line.get("transfer_id"))
                                    .getBytes(UTF_8));
                }
            }
        });
        server.start();
        resources.add(() -> server.stop(0));
        return "http://127.0.0.1:%d/".formatted(server.getAddress().getPort());
    }

    private Queue<Message> pullNotices(String name, Bank bank) throws InterruptedException {
        operator.updateEndpoints(name, EndpointChanges.NONE.withDelivery(Participant.Delivery.PULL))
                .join();
        Queue<Message> notices = new ConcurrentLinkedQueue<>();
        MessageConsumer consumer = bank.client().openMessageConsumer(new MessageHandler() {
            @Override
            public Verdict decideRequest(Message request) {
                throw new AssertionError(request);
            }

            @Override
            public void recordOutcome(Message notice) {
                throw new AssertionError(notice);
            }

            @Override
            public void recordRecall(Message notice) {
                notices.add(notice);
            }
        });
        resources.add(consumer);
        consumer.awaitConnection();
        return notices;
    }

    private Bank createBank(String name, long account) throws IOException {
        operator.putParticipant(name, null).join();
        operator.createAccount(new NewAccount(account, CURRENCY, name, 10_000, null))
                .join();
        String token = operator.createToken(name).join().token();
        ClientConfig config =
                new ClientConfig(cluster.readClusterFile().createClientConfig().nodes(), token);
        var client = new SagaledgerClient(config);
        resources.add(client);
        return new Bank(account, client, new ApiCaller(config.nodes(), token));
    }

    private static String sendPayment(Bank payer, Bank payee, String key) {
        Transfer payment = payer.client()
                .createTransfer(new NewTransfer(key, payer.account(), payee.account(), AMOUNT))
                .join();
        assertThat(payment.state()).isEqualTo(Transfer.State.COMPLETED);
        return payment.id();
    }

    private String runCommand(String... arguments) {
        return CommandOutput.captureOutput(
                0,
                Stream.of(List.of("transfer"), List.of(arguments), List.of("--cluster=" + cluster.getDirectory()))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }
}
