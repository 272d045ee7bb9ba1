package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.LocalCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses the HTTP API of five node processes. Consecutive requests go to different sites, and each test has its own currency. */
@Timeout(180)
class HttpApiTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private static ApiCaller operator;

    @BeforeAll
    static void startCluster() throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        operator = new ApiCaller(
                cluster.getNodes().stream().map(ClusterFile.Node::url).toList(),
                cluster.readClusterFile().getOperatorToken());
    }

    @Test
    void transferAppliesOnceAcrossSitesAndConservesMoney() throws Exception {
        operator.getResult("PUT /v1/fees/EUR", null, "{'fixed':1,'basis_points':50}");
        createAccounts(10, "EUR", null, null);
        String body = "{'payer':10,'payee':11,'amount':500}";

        JsonNode transfer = operator.getResult("POST /v1/transfers", "order", body);

        assertThat(transfer.get("state").asText()).isEqualTo("completed");
        assertThat(transfer.get("steps").findValuesAsText("name")).containsExactly("hold", "check", "credit", "settle");
        assertThat(operator.getResult("POST /v1/transfers", "order", body)).isEqualTo(transfer);
        assertThat(operator.readJson(getPath(transfer))).isEqualTo(transfer);
        assertThat(operator.readJson("/v1/transfers?payer=10&key=order")).isEqualTo(transfer);
        assertThat(operator.getErrorCode("POST /v1/transfers", "order", body.replace("500", "501")))
                .isEqualTo("idempotency_key_reused");
        assertThat(operator.readJson("/v1/accounts?ids=10,11").findValuesAsText("balance"))
                .containsExactly("496", "1500");
        for (String path : List.of("/v1/audit", "/v1/audit?deep=true")) {
            assertThat(operator.readJson(path).at("/currencies/EUR"))
                    .hasToString(ApiCaller.toJson("{'issued':2000,'balances':2000,'open_holds':0}"));
        }
    }

    @Test
    void depositsWithdrawalsAndDeclinesGiveGapFreePagesOfEntries() throws Exception {
        createAccounts(20, "USD", null, null);
        operator.getResult("POST /v1/accounts/20/deposits", "deposit", "{'amount':50}");
        operator.getResult("POST /v1/accounts/20/withdrawals", "withdrawal", "{'amount':20}");
        operator.getResult("PATCH /v1/accounts/20", null, "{'limits':{'per_transfer':5}}");

        JsonNode declined = operator.getResult("POST /v1/transfers", "large", "{'payer':20,'payee':21,'amount':6}");

        assertThat(declined.get("reason").asText()).isEqualTo("limit_exceeded");
        JsonNode firstPage = operator.readJson("/v1/accounts/20/entries?limit=2");
        JsonNode lastPage = operator.readJson(
                "/v1/accounts/20/entries?cursor=" + firstPage.get("next_cursor").asText());
        assertThat(firstPage.findValuesAsText("balance")).containsExactly("1030", "1050");
        assertThat(lastPage.findValuesAsText("type")).containsExactly("opening");
        assertThat(lastPage.get("next_cursor").isNull()).isTrue();
    }

    @Test
    void onlyThePayeeCapturesAndRefundsAHold() throws Exception {
        ApiCaller payer = createParticipant("issuer");
        ApiCaller payee = createParticipant("acquirer");
        ApiCaller unrelated = createParticipant("unrelated");
        createAccounts(30, "GBP", "issuer", "acquirer");
        String path = getPath(
                payer.getResult("POST /v1/holds", "hold", "{'payer':30,'payee':31,'amount':500,'timeout_ms':600000}"));

        assertThat(payee.readJson(path).get("state").asText()).isEqualTo("held");
        assertThat(unrelated.getErrorCode("GET " + path, null, "")).isEqualTo("transfer_not_found");
        assertThat(payer.getErrorCode("POST " + path + "/reject", null, "")).isEqualTo("forbidden");
        assertThat(payee.getErrorCode("POST " + path + "/verdict", null, "{'approved':true,'epoch':1}"))
                .isEqualTo("forbidden");
        JsonNode captured = payee.getResult("POST " + path + "/accept", null, "{'amount':300}");
        assertThat(payee.getResult("POST " + path + "/reject", null, "")).isEqualTo(captured);
        payee.getResult("POST " + path + "/refunds", "first", "{'amount':200}");
        assertThat(payee.getResult("POST " + path + "/refunds", "second", "{'amount':101}")
                        .get("reason")
                        .asText())
                .isEqualTo("refund_exceeds_captured");
        assertThat(payer.readJson("/v1/accounts/30").get("balance").asLong()).isEqualTo(900);
        assertThat(getKeys(payer.readEvents(""))).containsExactlyInAnyOrder("hold", null);
        assertThat(getKeys(payee.readEvents(""))).containsExactlyInAnyOrder(null, "first", "second");
        assertThat(getKeys(unrelated.readEvents(""))).isEmpty();
    }

    @Test
    void participantReachesOnlyItsOwnAccountsUntilItsTokenIsRevoked() throws Exception {
        JsonNode token = createToken("bank");
        ApiCaller bank = createCaller(token);
        createAccounts(40, "CHF", "bank", null);
        String body = "{'payer':41,'payee':40,'amount':1}";
        operator.getResult("POST /v1/transfers", "key", body);

        assertThat(bank.getErrorCode("POST /v1/transfers", "key", body)).isEqualTo("forbidden");
        assertThat(bank.getErrorCode("PATCH /v1/accounts/41", null, "{'status':'frozen'}"))
                .isEqualTo("forbidden");
        for (String path :
                List.of("accounts/41", "accounts/41/entries", "accounts?ids=40,41", "transfers?payer=41&key=key")) {
            assertThat(bank.getErrorCode("GET /v1/" + path, null, "")).as(path).isEqualTo("forbidden");
        }

        operator.getResult("DELETE /v1/participants/bank/tokens/" + token.get("id"), null, "");
        for (int site = 0; site < operator.urls().size(); site++) {
            assertThat(bank.getErrorCode("GET /v1/accounts/40", null, "")).isEqualTo("unauthorized");
        }
    }

    @Test
    void eventCursorResumesAtAnotherSiteWithEveryTransferOfABatch() throws Exception {
        ApiCaller bank = createParticipant("batch-bank");
        createAccounts(50, "SEK", "batch-bank", null);
        bank.getResult("POST /v1/transfers", "before-cursor", "{'payer':50,'payee':51,'amount':1}");
        String cursor = bank.readEvents("").getLast().get("cursor").asText();
        List<String> keys =
                IntStream.range(0, 600).mapToObj(index -> "key-" + index).toList();
        String lines = keys.stream()
                .map("{'op':'create_transfer','key':'%s','payer':50,'payee':51,'amount':2}\r\n"::formatted)
                .collect(Collectors.joining());

        List<JsonNode> results;
        do {
            results = bank.getLines("POST /v1/batch", null, lines);
        } while (results.stream()
                .anyMatch(result -> ApiCaller.RETRYABLE_STATUSES.contains(
                        result.get("status").asInt())));

        assertThat(results)
                .hasSameSizeAs(keys)
                .filteredOn(result -> result.at("/body/state").asText().equals("completed"))
                .hasSize(499);
        assertThat(getKeys(bank.readEvents(cursor))).containsExactlyInAnyOrderElementsOf(keys);
    }

    /** Creates the accounts {@code firstId} and {@code firstId + 1}, each with a balance of 1,000. */
    private static void createAccounts(long firstId, String currency, String firstParticipant, String secondParticipant)
            throws Exception {
        var account = MAPPER.createObjectNode().put("currency", currency).put("opening_balance", 1_000);
        operator.getResult(
                "POST /v1/accounts",
                null,
                account.put("id", firstId).put("participant", firstParticipant).toString());
        operator.getResult(
                "POST /v1/accounts",
                null,
                account.put("id", firstId + 1)
                        .put("participant", secondParticipant)
                        .toString());
    }

    private static ApiCaller createParticipant(String name) throws Exception {
        return createCaller(createToken(name));
    }

    private static JsonNode createToken(String participant) throws Exception {
        operator.getResult("PUT /v1/participants/" + participant, null, "");
        return operator.getResult("POST /v1/participants/" + participant + "/tokens", null, "");
    }

    private static ApiCaller createCaller(JsonNode token) {
        return new ApiCaller(operator.urls(), token.get("token").asText());
    }

    private static String getPath(JsonNode transfer) {
        return "/v1/transfers/" + transfer.get("id").asText();
    }

    private static List<String> getKeys(List<JsonNode> events) {
        return events.stream()
                .filter(line -> line.has("transfer"))
                .map(line -> line.at("/transfer/key").textValue())
                .toList();
    }
}
