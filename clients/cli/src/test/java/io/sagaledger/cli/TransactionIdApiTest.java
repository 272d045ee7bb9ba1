package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.Message;
import io.sagaledger.client.MessageHandler;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses transaction ids and deadlines on real nodes, through HTTP, the Java client and the commands. */
@Timeout(180)
class TransactionIdApiTest {
    private static final String CURRENCY = "SLE";
    private static final int ACCOUNTS_PER_BANK = 4;
    private static final long OPENING_BALANCE = 1_000;

    private LocalCluster cluster;
    private SagaledgerClient client;
    private ApiCaller operator;

    @BeforeEach
    void connectToCluster() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        client = SharedCluster.createClient();
        ClientConfig config = cluster.readClusterFile().createClientConfig();
        operator = new ApiCaller(config.nodes(), config.token());
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void paysOncePerBankAndServesBothBanks() throws Exception {
        ApiCaller north = createBank("id-north", 46_000);
        ApiCaller south = createBank("id-south", 46_010);
        String id = " \"Zürich/17\" ";
        String payment = "{'transaction_id': ' \\'Zürich/17\\' ', 'payer': %d, 'payee': 46010, 'amount': %d}";
        String lookup =
                "/v1/transfers?participant=id-north&transaction_id=" + URLEncoder.encode(id, StandardCharsets.UTF_8);

        JsonNode original = north.getResult("POST /v1/transfers", null, payment.formatted(46_000, 5));

        assertThat(original.path("state").asText()).isEqualTo("completed");
        assertThat(north.getResult("POST /v1/transfers", null, payment.formatted(46_000, 5)))
                .isEqualTo(original);
        assertThat(north.getErrorCode("POST /v1/transfers", null, payment.formatted(46_000, 6)))
                .isEqualTo("idempotency_key_reused");
        for (long amount : List.of(5L, OPENING_BALANCE + 1)) {
            assertThat(north.getResult(
                                    "POST /v1/transfers",
                                    null,
                                    payment.formatted(amount == 5 ? 46_001 : 46_002, amount))
                            .path("reason")
                            .asText())
                    .isEqualTo("duplicate_transaction");
        }
        assertThat(north.readJson(lookup)).isEqualTo(original);
        assertThat(north.readJson(lookup.replace("participant=id-north", "consistency=local")))
                .isEqualTo(original);
        JsonNode received = south.readJson(lookup);
        assertThat(received.path("transaction_id").asText()).isEqualTo(id);
        assertThat(received.path("key").isNull()).isTrue();
        assertThat(createBank("id-third", 46_020).getErrorCode("GET " + lookup, null, ""))
                .isEqualTo("transfer_not_found");
        assertThat(south.getErrorCode("GET " + lookup.replace("north", "none"), null, ""))
                .isEqualTo("transfer_not_found");
        assertThat(operator.getErrorCode("GET " + lookup.replace("north", "none"), null, ""))
                .isEqualTo("participant_not_found");
        assertThat(south.readEvents(""))
                .filteredOn(line -> line.has("transfer"))
                .extracting(line -> line.path("transfer").path("transaction_id").asText())
                .containsExactly(id);

        south.getResult(
                "POST /v1/transfers/%s/refunds".formatted(original.path("id").asText()), "refund", "{'amount': 2}");
        assertThat(south.readJson(lookup).path("refunded_amount").asLong()).isEqualTo(2);
    }

    @Test
    void refusesInvalidInputWithoutUsingTheId() throws Exception {
        ApiCaller bank = createBank("id-input", 46_030);
        String payment = "{'payer': 46030, 'payee': 46031, 'amount': 5, %s}";

        for (String id : List.of("''", "7", "'a\\nb'", "'" + "x".repeat(65) + "'")) {
            assertInvalidField(
                    bank.getBody("POST /v1/transfers", null, payment.formatted("'transaction_id': " + id)),
                    "transaction_id");
        }
        for (String deadline : List.of(
                "tomorrow", "2027-01-01", Instant.now().plusSeconds(7_200).toString())) {
            assertInvalidField(
                    bank.getBody(
                            "POST /v1/transfers",
                            null,
                            payment.formatted("'transaction_id': 'a', 'deadline': '" + deadline + "'")),
                    "deadline");
        }
        assertInvalidField(
                bank.getBody("POST /v1/transfers", "b", payment.formatted("'transaction_id': 'a'")), "transaction_id");
        assertInvalidField(
                bank.getBody("POST /v1/holds", "a", payment.formatted("'transaction_id': 'a', 'timeout_ms': 9")),
                "transaction_id");
        assertInvalidField(bank.getBody("GET /v1/transfers?transaction_id=a&payer=46030", null, ""), "transaction_id");
        assertInvalidField(bank.getBody("GET /v1/transfers?participant=id-input", null, ""), "transaction_id");
        assertThat(bank.getErrorCode(
                        "POST /v1/transfers",
                        null,
                        payment.formatted("'transaction_id': 'a', 'deadline': '1960-01-01T00:00:00+01:00'")))
                .isEqualTo("deadline_passed");
        assertThat(bank.getErrorCode("GET /v1/transfers?transaction_id=a", null, ""))
                .isEqualTo("transfer_not_found");

        JsonNode paid = bank.getResult(
                "POST /v1/transfers", "\"a\"", "{'payer': 46032, 'payee': 46031, 'amount': 5, 'transaction_id': 'a'}");
        assertThat(paid.path("state").asText()).isEqualTo("completed");
    }

    @Test
    void paysEachOfManyRacingIdsOnce() {
        int idCount = 200;
        ApiCaller bank = createBank("id-races", 46_040);
        try (var bankClient = createClient(bank)) {
            List<CompletableFuture<Transfer>> payments = IntStream.range(0, 3 * idCount)
                    .mapToObj(index -> bankClient.createTransfer(new NewTransfer("", 46_040 + index % 3, 46_043, 1)
                            .withTransactionId("TX-" + index / 3)
                            .withDeadline(Instant.now().plusSeconds(600))))
                    .toList();

            List<Transfer> completed = payments.stream()
                    .map(CompletableFuture::join)
                    .filter(transfer -> !"duplicate_transaction".equals(transfer.reason()))
                    .toList();

            assertThat(completed).hasSize(idCount).allMatch(transfer -> transfer.state() == Transfer.State.COMPLETED);
            assertThat(bankClient
                            .getTransferByTransactionId(null, "TX-0")
                            .join()
                            .id())
                    .isEqualTo(completed.getFirst().id());
            assertThat(bankClient.getAccount(46_043).join().balance()).isEqualTo(OPENING_BALANCE + idCount);
        }
    }

    @Test
    void showsTheIdInMessagesCommandsExportsAndMetrics(@TempDir Path directory) throws Exception {
        createBank("id-commands", 46_050);
        ApiCaller payee = createBank("id-pulling", 46_060);
        operator.getResult("PATCH /v1/participants/id-pulling", null, "{'delivery': 'pull', 'approves_credits': true}");
        var messageIds = new LinkedBlockingQueue<String>();
        var handler = new MessageHandler() {
            @Override
            public Verdict decideRequest(Message request) {
                messageIds.add(request.transactionId());
                return Verdict.APPROVED;
            }

            @Override
            public void recordOutcome(Message notice) {
                messageIds.add(notice.type() + " " + notice.transactionId());
            }
        };
        String create = "transfer create --payee 46060 --amount 7 --transaction-id =TX/1 --deadline "
                + Instant.now().plusSeconds(600) + " --payer ";

        try (var payeeClient = createClient(payee);
                var consumer = payeeClient.openMessageConsumer(handler)) {
            consumer.awaitConnection();
            assertThat(runCommand(0, create + 46_050)).contains("=TX/1");
            assertThat(runCommand(3, create + 46_051)).contains("duplicate_transaction");
            assertThat(List.of(messageIds.take(), messageIds.take())).containsExactly("=TX/1", "CREDITED =TX/1");
        }

        assertThat(messageIds).isEmpty();
        assertThat(runCommand(0, "transfer find =TX/1 --participant id-commands"))
                .contains("46050");
        runCommand(1, "transfer find TX/2 --participant id-commands");
        assertThat(ExportFiles.queryRows("select payer, transaction_id from %s where kind = 'transfer'"
                        .formatted(new ExportFiles(cluster.getDirectory(), directory)
                                .exportTable("transfers.parquet", "--participant=id-pulling"))))
                .containsExactly("46050|=TX/1");
        assertThat(operator.readText("/metrics"))
                .containsPattern("sagaledger_duplicate_transactions_total\\{.*} [1-9]")
                .contains("sagaledger_overdue_claims_total{");
    }

    private static void assertInvalidField(JsonNode problem, String field) {
        assertThat(problem.path("code").asText()).as("%s", problem).isEqualTo("invalid_request");
        assertThat(problem.path("detail").asText()).startsWith(field);
    }

    private ApiCaller createBank(String name, long firstAccount) {
        client.putParticipant(name, null).join();
        for (long id = firstAccount; id < firstAccount + ACCOUNTS_PER_BANK; id++) {
            client.createAccount(new NewAccount(id, CURRENCY, name, OPENING_BALANCE, null))
                    .join();
        }
        return new ApiCaller(operator.urls(), client.createToken(name).join().token());
    }

    private static SagaledgerClient createClient(ApiCaller bank) {
        return new SagaledgerClient(new ClientConfig(bank.urls(), bank.token()));
    }

    private String runCommand(int expectedExitCode, String command) {
        return CommandOutput.captureOutput(
                expectedExitCode, (command + " --cluster=" + cluster.getDirectory()).split(" "));
    }
}
