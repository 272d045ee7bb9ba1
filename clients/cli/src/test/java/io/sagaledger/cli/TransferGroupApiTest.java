package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.client.Account;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransferGroup;
import io.sagaledger.client.NewTransferGroup.Leg;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.TransferGroup;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Transfer groups through HTTP, the Java client and the command line, on real nodes. */
@Timeout(300)
class TransferGroupApiTest {
    private static final String CREATE = "POST /v1/transfer-groups";
    private static final String FIRST_LEG = "{'payer':5500,'payee':5502,'amount':1}";

    @AutoClose
    private SagaledgerClient client;

    private LocalCluster cluster;
    private ApiCaller bank;

    @BeforeEach
    void createAccounts() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        client = SharedCluster.createClient();
        bank = createCaller("group-bank");
        client.putParticipant("group-shop").join();
        Stream.of(
                        new NewAccount(5500, "KES", "group-bank", 100_000, null),
                        new NewAccount(5501, "TZS", "group-bank", 100_000, null),
                        new NewAccount(5502, "KES", "group-shop", 0, null),
                        new NewAccount(5503, "TZS", "group-shop", 0, null))
                .map(client::createAccount)
                .toList()
                .forEach(CompletableFuture::join);
    }

    private ApiCaller createCaller(String participant) throws IOException {
        client.putParticipant(participant).join();
        return new ApiCaller(
                cluster.getNodes().stream().map(ClusterFile.Node::url).toList(),
                client.createToken(participant).join().token());
    }

    @Test
    void runsAnExchangeOnceAndShowsThePayeeOnlyItsLeg() throws Exception {
        String body = "{'legs':[" + FIRST_LEG
                + ",{'payer':5501,'payee':5503,'amount':20,'currency':'TZS'}],'metadata':{'rate':'20'}}";
        JsonNode group = bank.getResult(CREATE, "exchange", body);
        ApiCaller shop = createCaller("group-shop");
        JsonNode leg = shop.readJson("/v1/transfers/" + group.at("/legs/1/id").asText());
        String path = "/v1/transfer-groups/" + group.get("id").asText();

        assertThat(group.findValuesAsText("state")).containsExactly("completed", "completed", "completed");
        assertThat(group.get("failed_leg").isNull()).isTrue();
        assertThat(bank.getResult(CREATE, "exchange", body)).isEqualTo(group);
        assertThat(bank.readJson(path)).isEqualTo(group);
        assertThat(bank.readJson("/v1/transfers?payer=5500&key=exchange").get("group_id"))
                .isEqualTo(group.get("id"));
        assertThat(bank.getErrorCode(CREATE, "exchange", body.replace("20,", "21,")))
                .isEqualTo("idempotency_key_reused");
        assertThat(leg.at("/metadata/rate").asText()).isEqualTo("20");
        assertThat(leg.has("group_id") || leg.has("leg")).isFalse();
        assertThat(shop.getErrorCode("GET " + path, null, "")).isEqualTo("transfer_not_found");

        shop.getResult("POST /v1/transfers/%s/refunds".formatted(leg.get("id").asText()), "refund", "{'amount':7}");
        assertThat(bank.readJson(path).findValuesAsText("refunded_amount")).containsExactly("0", "7");
    }

    @Test
    void refusesAnInvalidGroupWithoutUsingItsKey() throws Exception {
        Map<String, String> expectedBySecondLeg = Map.of(
                "{'payer':5500,'payee':5500,'amount':1}",
                "400 legs[1].payee",
                "{'payer':5500,'payee':5502}",
                "400 legs[1].amount",
                "{'payer':5500,'payee':5502,'amount':1,'currency':'TZS'}",
                "400 legs[1].currency",
                "{'payer':5500,'payee':5502,'amount':1,'reference':'x'}",
                "400 legs[1].reference",
                "{'legs':[]}",
                "400 legs[1].legs",
                "7",
                "400 legs",
                String.join(",", Collections.nCopies(100, FIRST_LEG)),
                "400 legs",
                "{'payer':5502,'payee':5500,'amount':1}",
                "403 ",
                "{'payer':5599,'payee':5500,'amount':1}",
                "404 ");
        for (var expected : expectedBySecondLeg.entrySet()) {
            JsonNode problem =
                    bank.getBody(CREATE, "invalid", "{'legs':[%s,%s]}".formatted(FIRST_LEG, expected.getKey()));
            assertThat(problem.path("status") + " " + problem.path("field").asText())
                    .as("%s", problem)
                    .isEqualTo(expected.getValue());
        }
        for (String body : List.of("{}", "{'legs':3}", "{'legs':{}}", "{'legs':[" + FIRST_LEG + "]}")) {
            assertThat(bank.getBody(CREATE, "invalid", body).path("field").asText())
                    .isEqualTo("legs");
        }
        assertThat(bank.getErrorCode("GET /v1/transfers?payer=5500&key=invalid", null, ""))
                .isEqualTo("transfer_not_found");
    }

    @Test
    void reportsTheFailedLegOnTheCommandLine() {
        String output = runCommand(3, "transfer-group create --key failing --leg 5500:5502:5 --leg 5501:5599:7:TZS");

        assertThat(output)
                .containsPattern("compensated +payee_not_found +1")
                .containsPattern("group_failed +5500 +5502 +5");
        assertThat(runCommand(
                        0,
                        "transfer-group get "
                                + client.getTransferByKey(5500, "failing")
                                        .join()
                                        .groupId()))
                .isEqualTo(output);
    }

    private String runCommand(int expectedExitCode, String command) {
        return CommandOutput.captureOutput(
                expectedExitCode, (command + " --cluster " + cluster.getDirectory()).split(" "));
    }

    @Test
    void showsEqualPayeesAtEveryCutWhileASiteDies() throws Exception {
        List<Long> payees = LongStream.range(5510, 5520).boxed().toList();
        payees.stream()
                .map(id -> client.createAccount(new NewAccount(id, "KES", 0)))
                .toList()
                .forEach(CompletableFuture::join);
        List<Leg> legs = IntStream.range(0, 100)
                .mapToObj(index -> new Leg(5500, payees.get(index % 10), 1))
                .toList();

        List<CompletableFuture<TransferGroup>> groups = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            groups.add(client.createTransferGroup(
                    new NewTransferGroup("split-" + index, legs).withTimeout(Duration.ofSeconds(25))));
            if (index == 15) {
                cluster.getFaults().injectFault("kill", List.of("s1"));
            }
            assertThat(client.getAccounts(payees.subList(index % 8, 10)).join().stream()
                            .map(Account::balance)
                            .distinct())
                    .hasSize(1);
        }

        assertThat(groups).extracting(group -> group.join().state()).containsOnly(Transfer.State.COMPLETED);
        assertThat(client.getAccounts(payees).join())
                .extracting(Account::balance)
                .containsOnly(300L);
    }
}
