package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs every client command against real nodes, and checks its exit code, its JSON and its table. */
@Timeout(300)
class ClientCommandsTest {
    private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(1);
    private static final int SUCCESS = 0;
    private static final int REFUSED = 1;
    private static final int USAGE_ERROR = 2;
    private static final int NEGATIVE_RESULT = 3;
    private static final int OUTCOME_UNKNOWN = 4;

    private LocalCluster cluster;

    @BeforeEach
    void prepareCluster() throws Exception {
        cluster = SharedCluster.getReadyCluster();
    }

    @Test
    void managesAccounts() throws IOException {
        createAccountPair(2000, "CZK");
        assertThat(runJson(SUCCESS, "account deposit 2000 --amount 50 --key deposit")
                        .get("state")
                        .asText())
                .isEqualTo("completed");
        assertThat(runJson(SUCCESS, "account withdraw 2000 --amount 20")
                        .get("amount")
                        .asInt())
                .isEqualTo(20);
        runJson(NEGATIVE_RESULT, "account withdraw 2000 --amount 9999 --key overdraft");
        assertThat(runJson(SUCCESS, "account set-limits 2000 --daily 7")
                        .at("/limits/daily")
                        .asInt())
                .isEqualTo(7);
        assertThat(runJson(SUCCESS, "account set-status 2000 frozen")
                        .get("status")
                        .asText())
                .isEqualTo("frozen");

        assertThat(runCommand(SUCCESS, "account get 2000")).containsPattern("2000 +CZK +frozen +1030 +0");
        assertThat(runJson(SUCCESS, "account get 2000 2001").findValuesAsText("balance"))
                .containsExactly("1030", "0");
        JsonNode page = runJson(SUCCESS, "account entries 2000 --limit 2");
        assertThat(page.findValuesAsText("type")).containsExactly("withdrawal", "deposit");
        assertThat(runCommand(
                        SUCCESS,
                        "account entries 2000 --cursor="
                                + page.get("next_cursor").asText()))
                .contains("opening");
        assertThat(runJson(SUCCESS, "audit --deep").at("/currencies/CZK/issued").asInt())
                .isEqualTo(1030);
        assertThat(runCommand(SUCCESS, "audit")).containsPattern("CZK +1030 +1030 +0 +0");
    }

    @Test
    void createsReadsAndRefundsTransferWithFee() throws IOException {
        createAccountPair(2010, "HUF");
        assertThat(runJson(SUCCESS, "fee put HUF --fixed 2 --basis-points 100")
                        .get("basis_points")
                        .asInt())
                .isEqualTo(100);
        assertThat(runJson(SUCCESS, "fee list").findValuesAsText("currency")).contains("HUF");
        assertThat(runCommand(SUCCESS, "fee list")).containsPattern("HUF +2 +100");
        String create = "transfer create --payer 2010 --payee 2011 ";

        JsonNode transfer = runJson(SUCCESS, create + "--amount 500 --key order");

        String id = transfer.get("id").asText();
        assertThat(transfer.get("fee").asInt()).isEqualTo(7);
        assertThat(runJson(SUCCESS, "transfer get " + id)).isEqualTo(transfer);
        assertThat(runCommand(SUCCESS, "transfer get order --payer 2010")).contains(id, "settle");
        assertThat(runCommand(SUCCESS, "fee accrued HUF")).containsPattern("HUF +7");
        assertThat(runCommand(SUCCESS, "fee sweep HUF --account 2011")).contains("collect_fees");
        JsonNode refund = runJson(SUCCESS, "transfer refund --amount 5 --key refund " + id);
        assertThat(refund.get("payee").asInt()).isEqualTo(2010);
        assertThat(refund.path("kind").asText()).isEqualTo("refund");
        assertThat(refund.path("refund_of").asText()).isEqualTo(id);
        assertThat(runJson(REFUSED, create + "--amount 501 --key order")
                        .get("code")
                        .asText())
                .isEqualTo("idempotency_key_reused");
        assertThat(runJson(NEGATIVE_RESULT, create + "--amount 9999 --key large")
                        .get("reason")
                        .asText())
                .isEqualTo("insufficient_funds");
    }

    @Test
    void reportsWhetherTheRequestedHoldDecisionWon() throws IOException {
        createAccountPair(2020, "RON");
        String hold = "transfer hold --payer 2020 --payee 2021 --amount 100 --timeout-ms 600000 --key ";
        String acceptedId = runJson(SUCCESS, hold + "first").get("id").asText();
        String rejectedId = runJson(SUCCESS, hold + "second").get("id").asText();

        assertThat(runCommand(SUCCESS, "transfer holds --account 2021")).containsPattern(acceptedId + " +first +held");
        assertThat(runCommand(SUCCESS, "transfer holds --account 2021 --limit 1"))
                .contains("More: --cursor=");
        assertThat(runJson(SUCCESS, "transfer accept --amount 60 " + acceptedId)
                        .get("captured_amount")
                        .asInt())
                .isEqualTo(60);
        assertThat(runJson(SUCCESS, "transfer reject " + rejectedId)
                        .get("reason")
                        .asText())
                .isEqualTo("rejected");
        runCommand(NEGATIVE_RESULT, "transfer reject " + acceptedId);
        runCommand(NEGATIVE_RESULT, "transfer accept " + rejectedId);
    }

    @Test
    void restrictsAParticipantAndReportsOnIt() throws IOException {
        String create = " --currency QCL --participant cli-ranged --opening-balance 100";
        runCommand(SUCCESS, "participant put cli-ranged");
        runCommand(REFUSED, "account create 770001" + create);
        assertThat(runCommand(SUCCESS, "currency register QCL")).contains("QCL");
        assertThat(runCommand(SUCCESS, "participant set-id-ranges cli-ranged 770005-770005,770001-770002"))
                .contains("770001-770002,770005-770005");
        runCommand(SUCCESS, "account create 770001" + create);
        runCommand(REFUSED, "account create 770003" + create);
        runCommand(SUCCESS, "account create 770003 --currency QCL");
        runCommand(SUCCESS, "transfer create --payer 770001 --payee 770003 --amount 30");
        runCommand(SUCCESS, "account set-limits 770001 --daily 50 --if-version 1");
        assertThat(runJson(REFUSED, "account set-status 770001 frozen --if-version 1")
                        .get("status")
                        .asInt())
                .isEqualTo(412);
        runCommand(SUCCESS, "participant set-status cli-ranged suspended");

        assertThat(runCommand(NEGATIVE_RESULT, "transfer create --payer 770003 --payee 770001 --amount 1"))
                .contains("payee_suspended");
        assertThat(runCommand(SUCCESS, "account list --participant cli-ranged"))
                .containsPattern("770001 +QCL +open +70 +0 +30 +cli-ranged +2");
        assertThat(runCommand(SUCCESS, "positions --participant cli-ranged"))
                .containsPattern("cli-ranged +QCL +30 +0 +-30 +0");
        assertThat(runCommand(SUCCESS, "participant usage")).containsPattern("cli-ranged +0.0 +0 +0 +1 +0");
    }

    @Test
    void managesParticipantsAndTokens() throws IOException {
        assertThat(runJson(SUCCESS, "participant put cli-bank")
                        .get("signing_secret")
                        .asText())
                .isNotEmpty();
        JsonNode token = runJson(SUCCESS, "participant token create cli-bank");
        assertThat(token.get("token").asText()).isNotEmpty();
        assertThat(runCommand(SUCCESS, "participant list")).containsPattern("cli-bank +- +\\[" + token.get("id") + "]");
        assertThat(runJson(SUCCESS, "participant list").findValuesAsText("name"))
                .contains("cli-bank");

        assertThat(runJson(SUCCESS, "participant token revoke cli-bank " + token.get("id"))
                        .get("remaining_token_ids"))
                .isEmpty();
        assertThat(runJson(REFUSED, "participant token create unknown-bank")
                        .get("status")
                        .asInt())
                .isEqualTo(404);
        assertThat(runJson(REFUSED, "participant put bank?#").get("status").asInt())
                .isEqualTo(400);
    }

    @Test
    void removesApprovalUrlOnlyOnRequest() throws Exception {
        // The participant has no account, so the URL is never called.
        String url = SharedCluster.getReadyCluster().getNodes().getFirst().url() + "/approve";
        runCommand(SUCCESS, "participant put approving-bank --approval-url " + url);

        assertThat(runCommand(SUCCESS, "participant put approving-bank")).contains(url);
        runCommand(USAGE_ERROR, "participant put approving-bank --no-approval --approval-url " + url);
        assertThat(runCommand(SUCCESS, "participant put approving-bank --no-approval"))
                .doesNotContain(url);
    }

    @Test
    void changesOnlyAParticipantThatExists() throws IOException {
        runCommand(SUCCESS, "participant put spelled");
        for (String command : List.of(
                "participant quotas %s --accounts 5",
                "participant update %s --no-approval",
                "participant release-holds %s",
                "participant token create %s",
                "account create 2045 --currency ISK --participant %s")) {
            assertThat(runJson(REFUSED, command.formatted("misspelled"))
                            .get("detail")
                            .asText())
                    .contains("misspelled");
            runCommand(SUCCESS, command.formatted("spelled"));
        }
        assertThat(runCommand(SUCCESS, "participant list"))
                .containsPattern("spelled .* accounts=5")
                .doesNotContain("misspelled");
    }

    @Test
    void rejectsInvalidArguments() {
        runCommand(USAGE_ERROR, "account get first");
        runCommand(USAGE_ERROR, "transfer create --payer 1");
        runCommand(USAGE_ERROR, "status --url s1n1");
    }

    @Test
    void distinguishesUnknownOutcomeFromRefusalAndReportsDegradedStatus() throws Exception {
        await().atMost(STATUS_TIMEOUT)
                .untilAsserted(() ->
                        assertThat(runJson(SUCCESS, "status").get("sites")).hasSize(5));
        String create = "account create 2030 --currency ISK --retry-timeout-s 0 --url "
                + cluster.getNodes().getLast().url();

        cluster.getFaults().pauseNodes(List.of("s5"));
        assertThat(runJson(OUTCOME_UNKNOWN, create).get("code").asText()).isEqualTo("outcome_unknown");
        cluster.getFaults().killNodes(List.of("s5"));
        assertThat(runJson(REFUSED, create).get("code").asText()).isEqualTo("unreachable");

        await().atMost(STATUS_TIMEOUT)
                .untilAsserted(
                        () -> assertThat(runCommand(NEGATIVE_RESULT, "status")).containsPattern("s5 +false"));
        assertThat(runCommand(NEGATIVE_RESULT, "status --shards")).contains("EPOCH");
    }

    @Test
    void showsTheRetentionAndRefusesContradictoryOptions() {
        assertThat(runCommand(SUCCESS, "retention get")).containsPattern("24 +2160 +for ever");
        runCommand(USAGE_ERROR, "retention put --history-days 30 --keep-history");
    }

    private void createAccountPair(long firstId, String currency) throws IOException {
        runJson(SUCCESS, "account create %d --currency %s --opening-balance 1000".formatted(firstId, currency));
        runCommand(SUCCESS, "account create %d --currency %s".formatted(firstId + 1, currency));
    }

    private JsonNode runJson(int expectedExitCode, String command) throws IOException {
        return new ObjectMapper().readTree(runCommand(expectedExitCode, command + " --json"));
    }

    /** Returns the standard output of {@code command}. */
    private String runCommand(int expectedExitCode, String command) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.add("--cluster=" + cluster.getDirectory());
        return CommandOutput.captureOutput(expectedExitCode, arguments.toArray(String[]::new));
    }
}
