package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.AuditLogPage;
import io.sagaledger.client.Cap;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses net debit caps and settlements on real nodes, through HTTP, the Java client and the commands. */
@Timeout(180)
class CapApiTest {
    private static final String CURRENCY = "MUR";
    private static final int ACCOUNTS_PER_BANK = 10;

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
    void completesExactlyTheConcurrentPaymentsThatFitTheCap() throws Exception {
        createBank("cap-payer", 47_000);
        createBank("cap-payee", 47_100);
        client.putCap("cap-payer", CURRENCY, 1_000).join();

        List<Transfer> transfers = IntStream.range(0, 300)
                .mapToObj(index -> client.createTransfer(
                        new NewTransfer("cap-" + index, 47_000 + index % ACCOUNTS_PER_BANK, 47_100 + index % 7, 10)))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();

        assertThat(transfers).filteredOn(transfer -> transfer.reason() == null).hasSize(100);
        assertThat(transfers)
                .filteredOn(transfer -> "net_debit_cap_exceeded".equals(transfer.reason()))
                .hasSize(200);
        assertThat(client.getCap("cap-payer", CURRENCY).join())
                .isEqualTo(
                        new Cap.Usage("cap-payer", CURRENCY, 1_000L, BigInteger.valueOf(1_000), BigInteger.ZERO, 0, 0));
        assertThat(client.listCaps("cap-payee").join())
                .containsExactly(new Cap.Usage("cap-payee", CURRENCY, null, BigInteger.valueOf(-1_000), null, 0, 0));

        client.bookSettlement("cap-payer", "pay-in", CURRENCY, null, 70).join();
        assertThat(client.createTransfer(new NewTransfer("after-pay-in", 47_000, 47_100, 70))
                        .join()
                        .reason())
                .isNull();
        client.deleteCap("cap-payer", CURRENCY).join();
        assertThat(client.createTransfer(new NewTransfer("uncapped", 47_000, 47_100, 5_000))
                        .join()
                        .reason())
                .isNull();
    }

    @Test
    void refusesInvalidAndUnauthorizedRequests() throws Exception {
        client.putParticipant("cap-strict", null).join();
        var bank = new ApiCaller(
                operator.urls(), client.createToken("cap-strict").join().token());
        String cap = " /v1/participants/cap-strict/caps/MUR";
        String booking = "POST /v1/participants/cap-strict/settlements";

        assertThat(bank.getErrorCode("GET" + cap, null, "")).isEqualTo("cap_not_found");
        assertThat(bank.getErrorCode("PUT" + cap, null, "{'amount': 5}")).isEqualTo("forbidden");
        assertThat(bank.getErrorCode(booking, "key", "{'currency': 'MUR', 'amount': 5}"))
                .isEqualTo("forbidden");
        assertThat(bank.getErrorCode("GET /v1/participants/cap-other/settlements", null, ""))
                .isEqualTo("forbidden");
        for (String body : List.of("{}", "{'amount': -1}", "{'amount': '5'}")) {
            assertThat(operator.getBody("PUT" + cap, null, body).path("field").asText())
                    .as(body)
                    .isEqualTo("amount");
        }
        for (String amount : List.of("0", "null", "'-5'", "-1.5", "-9007199254740992")) {
            assertThat(operator.getBody(booking, "key", "{'currency': 'MUR', 'amount': %s}".formatted(amount))
                            .path("field")
                            .asText())
                    .as(amount)
                    .isEqualTo("amount");
        }
        assertThat(operator.getBody(booking, "key", "{'currency': 'MUR', 'amount': 5, 'window': 1000000}")
                        .path("field")
                        .asText())
                .isEqualTo("window");
        assertThat(operator.getErrorCode(booking, null, "{'currency': 'MUR', 'amount': 5}"))
                .isEqualTo("invalid_request");

        operator.getResult("PUT" + cap, null, "{'amount': 5}");
        assertThat(operator.getErrorCode(booking, "key", "{'currency': 'MUR', 'amount': -6}"))
                .isEqualTo("net_debit_cap_exceeded");
        assertThat(operator.getResult(booking, "key", "{'currency': 'MUR', 'amount': -5}"))
                .isEqualTo(operator.getResult(booking, "\"key\"", "{'currency': 'MUR', 'amount': -5}"));
        assertThat(bank.getResult("GET" + cap, null, "").path("headroom").asText())
                .isEqualTo("0");
    }

    @Test
    void managesCapsAndSettlementsWithCommands(@TempDir Path directory) throws Exception {
        client.putParticipant("cap-commands", null).join();
        assertThat(runCommand(0, "cap put cap-commands MUR --amount 900")).containsPattern("cap-commands +MUR +900");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(runCommand(0, "settlement book cap-commands MUR --amount -300 --window 1 --key first"))
                    .containsPattern("first +MUR +1 +-300");
        }
        runCommand(0, "settlement book cap-commands MUR --amount 50 --key second");
        runCommand(1, "settlement book cap-commands MUR --amount -651 --key third");

        assertThat(runCommand(0, "cap get cap-commands MUR")).containsPattern("900 +250 +650 +0 +-250");
        assertThat(runCommand(0, "cap list")).contains("cap-commands");
        assertThat(runCommand(0, "settlement list cap-commands --limit 1"))
                .contains("first", "--cursor=1")
                .doesNotContain("second");
        String table = new ExportFiles(cluster.getDirectory(), directory)
                .exportTable("settlements.parquet", "--type=settlements");
        assertThat(ExportFiles.queryRows(
                        "select key, \"window\", amount from %s where participant = 'cap-commands'".formatted(table)))
                .containsExactly("first|1|-300", "second|null|50");
        runCommand(0, "cap delete cap-commands MUR");
        runCommand(1, "cap get cap-commands MUR");

        assertThat(client.listAuditLog(100, null).join().records())
                .filteredOn(record -> record.target().equals("participants/cap-commands"))
                .extracting(AuditLogPage.Entry::action)
                .containsExactlyInAnyOrder(
                        "put_participant", "put_cap", "book_settlement", "book_settlement", "delete_cap");
    }

    @Test
    void exportsOnlyTheSettlementsOfTheTokensParticipant(@TempDir Path directory) throws Exception {
        for (String name : List.of("cap-exporter", "cap-unrelated")) {
            client.putParticipant(name, null).join();
            client.bookSettlement(name, "pay-in", CURRENCY, null, 40).join();
            client.bookSettlement(name, "payout", CURRENCY, null, -40).join();
        }
        Files.writeString(
                directory.resolve("cluster.json"),
                Files.readString(cluster.getDirectory().resolve("cluster.json"))
                        .replace(
                                operator.token(),
                                client.createToken("cap-exporter").join().token()));

        String table = new ExportFiles(directory, directory).exportTable("settlements.parquet", "--type=settlements");

        assertThat(ExportFiles.queryRows("select participant, amount from " + table))
                .containsExactly("cap-exporter|40", "cap-exporter|-40");
    }

    @Test
    void exportsTheHeadroomAsAMetricOfOneNode() throws Exception {
        client.putParticipant("cap-metrics", null).join();
        client.bookSettlement("cap-metrics", "payout", CURRENCY, null, -125).join();
        client.putCap("cap-metrics", CURRENCY, 800).join();

        Awaitility.await()
                .atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(500))
                .untilAsserted(() -> {
                    List<String> lines = new ArrayList<>();
                    for (URI url : operator.urls()) {
                        lines.addAll(new ApiCaller(List.of(url), operator.token())
                                .readText("/metrics")
                                .lines()
                                .toList());
                    }
                    assertThat(lines)
                            .filteredOn(
                                    line -> line.startsWith("sagaledger_net_debit_") && line.contains("cap-metrics"))
                            .map(line -> line.replaceAll("\\{.*}|\\.0$", ""))
                            .containsExactlyInAnyOrder(
                                    "sagaledger_net_debit_cap 800", "sagaledger_net_debit_headroom 675");
                });
    }

    private void createBank(String name, long firstAccount) {
        client.putParticipant(name, null).join();
        LongStream.range(firstAccount, firstAccount + ACCOUNTS_PER_BANK)
                .mapToObj(id -> client.createAccount(new NewAccount(id, CURRENCY, name, 100_000, null)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private String runCommand(int expectedExitCode, String command) {
        return CommandOutput.captureOutput(
                expectedExitCode, (command + " --cluster=" + cluster.getDirectory()).split(" "));
    }
}
