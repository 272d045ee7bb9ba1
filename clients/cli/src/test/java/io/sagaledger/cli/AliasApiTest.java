package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.client.Alias;
import io.sagaledger.client.AuditLogPage;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses aliases on real nodes, through HTTP, the Java client and the commands. */
@Timeout(180)
class AliasApiTest {
    private static final String CURRENCY = "SCR";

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
    void paysAnAliasInAnySpellingUntilItMoves() throws Exception {
        ApiCaller north = createBank("alias-north", 43_000);
        ApiCaller south = createBank("alias-south", 43_010);
        String iban = "'type': 'iban', 'value': 'de89 3704 0044 0532 0130 00'";
        String payment =
                "{'payer': 43000, 'payee_alias': {'type': 'iban', 'value': 'DE89370400440532013000'}, 'amount': 5}";

        JsonNode alias = south.getResult("POST /v1/aliases", "create", "{%s, 'account': 43010}".formatted(iban));
        assertThat(alias.path("value").asText()).isEqualTo("DE89370400440532013000");
        assertThat(south.getResult("POST /v1/aliases", "create", "{%s, 'account': 43010}".formatted(iban)))
                .isEqualTo(alias);
        assertThat(north.getResult("POST /v1/aliases/lookup", null, "{%s}".formatted(iban)))
                .isEqualTo(alias);
        JsonNode original = north.getResult("POST /v1/transfers", "first", payment);
        assertThat(original.path("payee").asLong()).isEqualTo(43_010);
        assertThat(original.path("payee_alias_hash")).isEqualTo(alias.path("hash"));

        south.getResult("POST /v1/aliases/update", "move", "{%s, 'account': 43011}".formatted(iban));
        assertThat(north.getResult("POST /v1/transfers", "second", payment)
                        .path("payee")
                        .asLong())
                .isEqualTo(43_011);
        south.getResult("POST /v1/aliases/delete", "delete", "{%s}".formatted(iban));
        assertThat(north.getResult("POST /v1/transfers", "third", payment)
                        .path("reason")
                        .asText())
                .isEqualTo("payee_not_found");
        assertThat(north.getResult("POST /v1/transfers", "first", payment)).isEqualTo(original);
        assertThat(north.getErrorCode("POST /v1/aliases/lookup", null, "{%s}".formatted(iban)))
                .isEqualTo("alias_not_found");
        assertThat(client.getAccount(43_000).join().balance()).isEqualTo(990);
    }

    @Test
    void givesAllSpellingsOfAnInternationalAddressOneHolder() throws Exception {
        ApiCaller north = createBank("alias-idn-north", 43_200);
        ApiCaller south = createBank("alias-idn-south", 43_210);
        String payee = "'type': 'email', 'value': 'idn@xn--strae-oqa.example'";
        String payer = "'type': 'email', 'value': 'ΝΙΚΟΣ.ΠΑΠΑΣ@MAIL.EXAMPLE'";
        south.getResult("POST /v1/aliases", null, "{'type': 'email', 'value': 'idn@straße.example', 'account': 43210}");
        north.getResult(
                "POST /v1/aliases", null, "{'type': 'email', 'value': 'νικος.παπας@mail.example', 'account': 43200}");

        assertThat(north.getErrorCode("POST /v1/aliases", null, "{%s, 'account': 43200}".formatted(payee)))
                .isEqualTo("alias_exists");
        assertThat(south.getErrorCode("POST /v1/aliases", null, "{%s, 'account': 43210}".formatted(payer)))
                .isEqualTo("alias_exists");
        String payment = "{'transaction_id': 'idn', 'payer_alias': {%s}, 'payee_alias': {%s}, 'amount': 5}"
                .formatted(payer, payee);
        JsonNode original = north.getResult("POST /v1/transfers", null, payment);
        assertThat(original.path("state").asText()).isEqualTo("completed");
        assertThat(original.path("payee").asLong()).isEqualTo(43_210);

        south.getResult("POST /v1/aliases/delete", "delete", "{%s}".formatted(payee));
        north.getResult("POST /v1/aliases/delete", "delete", "{%s}".formatted(payer));
        assertThat(north.getResult("POST /v1/transfers", null, payment)).isEqualTo(original);
        assertThat(north.getErrorCode("POST /v1/transfers", null, payment.replace("5}", "6}")))
                .isEqualTo("idempotency_key_reused");
    }

    @Test
    void leadsARetryToItsOriginalWhereverThePayersAliasIs() throws Exception {
        ApiCaller bank = createBank("alias-paying", 43_070);
        ApiCaller other = createBank("alias-paid", 43_080);
        client.createAccount(new NewAccount(43_072, CURRENCY, "alias-paying", 1_000, null))
                .join();
        String iban = "'type': 'iban', 'value': 'FR14 2004 1010 0505 0001 3M02 606'";
        String payment =
                "{'transaction_id': '%%s', 'payer_alias': {%s}, 'payee': 43080, 'amount': %%d}".formatted(iban);
        bank.getResult("POST /v1/aliases", null, "{%s, 'account': 43070}".formatted(iban));
        JsonNode original = bank.getResult("POST /v1/transfers", null, payment.formatted("tx-1", 5));
        assertThat(original.path("payer").asLong()).isEqualTo(43_070);
        assertThat(other.getErrorCode("POST /v1/transfers", null, payment.formatted("tx-1", 5)))
                .isEqualTo("alias_not_found");

        bank.getResult("POST /v1/aliases/update", "move", "{%s, 'account': 43071}".formatted(iban));
        assertThat(bank.getResult("POST /v1/transfers", null, payment.formatted("tx-1", 5)))
                .isEqualTo(original);
        assertThat(bank.getErrorCode("POST /v1/transfers", null, payment.formatted("tx-1", 6)))
                .isEqualTo("idempotency_key_reused");
        assertThat(bank.getErrorCode("GET /v1/transfers?payer=43071&key=tx-1", null, ""))
                .isEqualTo("transfer_not_found");
        assertThat(bank.getResult("POST /v1/transfers", null, payment.formatted("tx-2", 7))
                        .path("payer")
                        .asLong())
                .isEqualTo(43_071);

        bank.getResult("POST /v1/aliases/delete", "delete", "{%s}".formatted(iban));
        assertThat(bank.getResult("POST /v1/transfers", null, payment.formatted("tx-1", 5)))
                .isEqualTo(original);
        assertThat(bank.getErrorCode("POST /v1/transfers", null, payment.formatted("tx-3", 5)))
                .isEqualTo("alias_not_found");

        bank.getResult("POST /v1/aliases", null, "{%s, 'account': 43072}".formatted(iban));
        assertThat(bank.getResult("POST /v1/transfers", null, payment.formatted("tx-1", 5)))
                .isEqualTo(original);
        assertThat(bank.getBody(
                                "POST /v1/transfers",
                                "key",
                                "{'payer_alias': {%s}, 'payee': 43080, 'amount': 1}".formatted(iban))
                        .path("field")
                        .asText())
                .isEqualTo("transaction_id");
        assertThat(bank.getResult("POST /v1/transfers", null, payment.formatted("tx-4", 1))
                        .path("payer")
                        .asLong())
                .isEqualTo(43_072);
        assertThat(client.getAccount(43_080).join().balance()).isEqualTo(1_013);
    }

    @Test
    void answersARetryThatTheNewAccountOfThePayersAliasRefuses() throws Exception {
        ApiCaller bank = createBank("alias-recreating", 43_090);
        client.createAccount(new NewAccount(43_092, "CHF", "alias-recreating", 0, null))
                .join();
        String alias = "'type': 'email', 'value': 'recreated@example.com'";
        String payment = "{'transaction_id': '%%s', 'payer_alias': {%s}, 'payee': 43091, 'amount': 5, 'currency': '%s'}"
                .formatted(alias, CURRENCY);
        bank.getResult("POST /v1/aliases", null, "{%s, 'account': 43090}".formatted(alias));
        JsonNode original = bank.getResult("POST /v1/transfers", null, payment.formatted("tx-1"));

        // The first account is the payee, and the second has another currency.
        for (long account : List.of(43_091L, 43_092L)) {
            bank.getResult("POST /v1/aliases/delete", "delete-" + account, "{%s}".formatted(alias));
            bank.getResult("POST /v1/aliases", "create-" + account, "{%s, 'account': %d}".formatted(alias, account));

            assertThat(bank.getBody("POST /v1/transfers", null, payment.formatted("tx-1")))
                    .isEqualTo(original);
            assertThat(bank.getErrorCode("POST /v1/transfers", null, payment.formatted("tx-2")))
                    .isEqualTo("invalid_request");
        }
    }

    @Test
    void paysTheOperatorsRetryOnceAfterThePayersAliasHasMovedToAParticipant() throws Exception {
        createBank("alias-adopting", 43_100);
        client.createAccount(new NewAccount(43_102, CURRENCY, 1_000)).join();
        Alias.Name name = Alias.Name.ofEmail("adopted@example.com");
        String payment =
                "{'transaction_id': '%s', 'payer_alias': {'type': 'email', 'value': 'adopted@example.com'}, 'payee': 43101, 'amount': 5}";
        client.createAlias(name, 43_102).join();
        JsonNode original = operator.getResult("POST /v1/transfers", null, payment.formatted("adopted-1"));
        assertThat(
                        runCommand(
                                0,
                                "transfer create --transaction-id adopted-3 --payer-alias email:Adopted@example.com --payee 43101 --amount 1"))
                .contains("43102");

        client.updateAlias(name, 43_100).join();

        assertThat(operator.getResult("POST /v1/transfers", null, payment.formatted("adopted-1")))
                .isEqualTo(original);
        assertThat(operator.getErrorCode("POST /v1/transfers", null, payment.formatted("adopted-2")))
                .isEqualTo("alias_not_found");
        assertThat(client.getAccount(43_101).join().balance()).isEqualTo(1_006);
    }

    @Test
    void refusesInvalidAndUnauthorizedRequests() throws Exception {
        ApiCaller holder = createBank("alias-holder", 43_020);
        ApiCaller other = createBank("alias-other", 43_030);
        String phone = "'type': 'phone', 'value': '+44 20 7946 0001'";
        holder.getResult("POST /v1/aliases", null, "{%s, 'account': 43020}".formatted(phone));

        assertThat(other.getErrorCode("POST /v1/aliases", "key", "{%s, 'account': 43030}".formatted(phone)))
                .isEqualTo("alias_exists");
        assertThat(other.getErrorCode("POST /v1/aliases/update", null, "{%s, 'account': 43030}".formatted(phone)))
                .isEqualTo("forbidden");
        assertThat(holder.getErrorCode("POST /v1/aliases/update", null, "{%s, 'account': 43030}".formatted(phone)))
                .isEqualTo("forbidden");
        assertThat(holder.getErrorCode("POST /v1/aliases/update", null, "{%s, 'account': 43029}".formatted(phone)))
                .isEqualTo("account_not_found");
        assertThat(other.getErrorCode("GET /v1/aliases?participant=alias-holder", null, ""))
                .isEqualTo("forbidden");
        Map<String, String> fieldsByParty = Map.of(
                "'payee_alias': {'type': 'iban', 'value': 'DE89370400440532013001'}",
                "payee_alias.value",
                "'payee_alias': {'type': 'bic', 'value': 'DEUTDEFF'}",
                "payee_alias.type",
                "'payee_alias': {'type': 'email'}",
                "payee_alias.value",
                "'payee_alias': 'DE89370400440532013000'",
                "payee_alias",
                "'payee': 43030, 'payee_alias': {%s}".formatted(phone),
                "payee_alias",
                "'payee_alias': {%s}".formatted(phone),
                "payee_alias");
        for (var party : fieldsByParty.entrySet()) {
            assertThat(holder.getBody(
                                    "POST /v1/transfers",
                                    "key",
                                    "{'payer': 43020, 'amount': 1, %s}".formatted(party.getKey()))
                            .path("field")
                            .asText())
                    .as(party.getKey())
                    .isEqualTo(party.getValue());
        }
    }

    @Test
    void limitsTheLookupsOfAParticipant() throws Exception {
        var bank = new ApiCaller(
                operator.urls().subList(0, 1),
                createBank("alias-curious", 43_040).token());
        String lines =
                "{'op': 'lookup_alias', 'type': 'email', 'value': 'nobody@example.com', 'consistency': 'local'}\n"
                        .repeat(20_000);

        List<Integer> statuses = bank.getLines("POST /v1/batch", null, lines).stream()
                .map(result -> result.path("status").asInt())
                .toList();

        assertThat(statuses).containsOnly(404, 429);
        assertThat(statuses).filteredOn(status -> status == 404).hasSizeGreaterThanOrEqualTo(1_000);
    }

    @Test
    void paysEachConcurrentPaymentOnceWhileTheAliasMoves() throws Exception {
        createBank("alias-busy", 43_050);
        client.createAccount(new NewAccount(43_059, CURRENCY, 1_000_000)).join();
        Alias.Name alias = Alias.Name.ofEmail("busy@example.com");
        client.createAlias(alias, 43_050).join();

        List<CompletableFuture<Transfer>> payments = new ArrayList<>();
        CompletableFuture<Alias> move = client.updateAlias(alias, 43_051);
        do {
            payments.add(client.createTransfer(new NewTransfer("busy-" + payments.size(), 43_059, alias, 1)));
            Thread.sleep(2);
        } while (!move.isDone());
        Transfer hold = client.createHold(new NewTransfer("hold", 43_059, alias, 1).withTimeout(Duration.ofMinutes(1)))
                .join();

        assertThat(move.join().version()).isEqualTo(2);
        assertThat(client.acceptHold(hold.id()).join().payee()).isEqualTo(43_051);
        assertThat(payments)
                .map(CompletableFuture::join)
                .extracting(Transfer::state)
                .containsOnly(Transfer.State.COMPLETED);
        assertThat(client.getAccount(43_050).join().balance()
                        + client.getAccount(43_051).join().balance())
                .isEqualTo(2_001 + payments.size());
    }

    @Test
    void managesAliasesWithCommands(@TempDir Path directory) throws Exception {
        createBank("alias-commands", 43_060);
        client.putQuotas("alias-commands", new Participant.Quotas(null, null, 2L))
                .join();

        assertThat(runCommand(0, "alias create iban gb82 west 1234 5698 7654 32 --account 43060"))
                .containsPattern("GB82WEST12345698765432 +43060 +alias-commands +1");
        runCommand(0, "alias create email Private.Person@Example.com --account 43060");
        runCommand(1, "alias create phone +4915123456789 --account 43060");
        runCommand(0, "alias update email private.person@example.com --account 43061");
        String hash = client.lookupAlias(Alias.Name.ofEmail("PRIVATE.PERSON@example.com"))
                .join()
                .hash();
        assertThat(runCommand(
                        0, "transfer create --payer 43060 --payee-alias email:private.person@example.com --amount 7"))
                .contains("43061", hash);
        runCommand(0, "alias delete iban GB82WEST12345698765432");
        runCommand(1, "alias lookup iban GB82WEST12345698765432");

        var exports = new ExportFiles(cluster.getDirectory(), directory);
        assertThat(ExportFiles.queryRows("select hash, type, account, version from "
                        + exports.exportTable("aliases.parquet", "--type=aliases", "--participant=alias-commands")))
                .containsExactly(hash + "|email|43061|2");
        assertThat(ExportFiles.queryRows("select payee_alias_hash from %s where payer = 43060"
                        .formatted(exports.exportTable("transfers.parquet", "--participant=alias-commands"))))
                .containsExactly(hash);
        assertThat(client.listAuditLog(100, null).join().records())
                .filteredOn(record -> record.target().equals("aliases/" + hash))
                .extracting(AuditLogPage.Entry::action)
                .containsExactlyInAnyOrder("create_alias", "update_alias");
        assertThat(client.getUsage().join())
                .filteredOn(usage -> "alias-commands".equals(usage.name()))
                .extracting(Participant.Usage::aliases)
                .containsExactly(1L);
        assertThat(operator.readText("/metrics"))
                .contains("sagaledger_aliases{", "sagaledger_stale_alias_attestations_total{");
    }

    /** Creates a participant with two accounts. */
    private ApiCaller createBank(String name, long firstAccount) {
        client.putParticipant(name, null).join();
        for (long id = firstAccount; id < firstAccount + 2; id++) {
            client.createAccount(new NewAccount(id, CURRENCY, name, 1_000, null))
                    .join();
        }
        return new ApiCaller(operator.urls(), client.createToken(name).join().token());
    }

    private String runCommand(int expectedExitCode, String command) {
        return CommandOutput.captureOutput(
                expectedExitCode, (command + " --cluster=" + cluster.getDirectory()).split(" "));
    }
}
