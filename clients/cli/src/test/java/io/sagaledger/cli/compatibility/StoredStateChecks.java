package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.OPERATOR;
import static io.sagaledger.cli.compatibility.ApiRequest.createGet;
import static io.sagaledger.cli.compatibility.ApiRequest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.cli.ExportFiles;
import io.sagaledger.cli.compatibility.ApiClient.ApiResponse;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Window;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks, through HTTP alone, five node processes that start from a state that an earlier release stored. The keys and account ids are those of
 * {@code ClusterFixtureGenerator}. The comparisons with recorded responses run first, because the other tests change the state.
 */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class StoredStateChecks {
    static final ClusterOptions OPTIONS = new ClusterOptions(1, 5, NetworkProfile.NONE);

    /** Exceeds the timeouts of the sagas that must expire, and stays within the UTC day of the daily limits. */
    private static final Duration DOWNTIME = Duration.ofMinutes(2);

    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);
    private static final int CONCURRENT_REQUEST_COUNT = 16;

    final Map<String, String> tokens = new HashMap<>();
    final List<String> absentSites;
    Path fixtureDirectory;
    ApiClient api;

    private final int level;
    private final String expectationsFileName;
    private final List<ApiClient> sites = new ArrayList<>();
    private Expectations expectations;
    private LocalCluster cluster;

    /** The nodes of {@code absentSites} start only after the tests have changed the state. */
    StoredStateChecks(int level, String expectationsFileName, List<String> absentSites) {
        this.level = level;
        this.expectationsFileName = expectationsFileName;
        this.absentSites = absentSites;
    }

    /** Creates, in {@code directory}, the stopped cluster whose state comes from {@link #fixtureDirectory}. */
    abstract LocalCluster createCluster(Path directory) throws Exception;

    /** Returns when every node of {@code stoppedCluster} outside {@link #absentSites} is ready. */
    abstract void startNodes(LocalCluster stoppedCluster) throws Exception;

    /** Returns whether the stored tokens of named operators are still valid. */
    abstract boolean keepsOperatorTokens();

    @BeforeAll
    @Timeout(400)
    void startCluster(@TempDir Path directory) throws Exception {
        fixtureDirectory = directory.resolve("fixture");
        extractFixture();
        expectations = readExpectations(expectationsFileName);
        cluster = createCluster(directory.resolve("cluster"));
        // The same log time in every run keeps deadlines, keys, daily limits and refund windows independent of today's
        // date.
        cluster.enableClockOffsets();
        cluster.setClockOffset(
                cluster.getNodes().stream().map(ClusterFile.Node::id).toList(),
                Duration.between(Instant.now(), getStoredTime().plus(DOWNTIME)));
        tokens.putAll(expectations.tokens());
        tokens.put(OPERATOR, cluster.readClusterFile().getOperatorToken());
        cluster.getNodes().stream()
                .filter(node -> !absentSites.contains(node.site()))
                .forEach(node -> sites.add(new ApiClient(node.url(), tokens)));
        api = sites.getFirst();
        startNodes(cluster);
    }

    @AfterAll
    void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    @Order(1)
    void expiresSagasWhoseDeadlinePassedDuringDowntime() throws Exception {
        for (String key : List.of("expiring-approval", "expiring-hold")) {
            JsonNode transfer = waitForState(getId(expectations.keyPrefixes().getLast() + key), "compensated");

            assertThat(getOutcome(transfer)).isEqualTo("expired");
            assertThat(getStepTime(transfer, "release")).isAfter(getStoredTime());
        }
    }

    @Test
    @Order(2)
    void finishesCreditingSagasAndAppliesEachRetryOnce() throws Exception {
        List<JsonNode> transfers = mapConcurrently(expectations.concurrentTransfers(), expected -> {
            if (expected.acknowledgedId() != null) {
                waitForState(expected.acknowledgedId(), "completed");
            }
            JsonNode transfer = sites.get(Math.floorMod(expected.request().key().hashCode(), sites.size()))
                    .fetchJson(expected.request());
            assertThat(getOutcome(transfer)).isEqualTo("completed");
            assertThat(expected.acknowledgedId()).isIn(null, transfer.get("id").asText());
            return transfer;
        });

        if (level < 5) {
            assertThat(transfers)
                    .as("a saga whose credit request was in a channel")
                    .anyMatch(transfer -> isStepStored(transfer, "hold") && !isStepStored(transfer, "credit"))
                    .as("a saga whose credit reply was in a channel")
                    .anyMatch(transfer -> isStepStored(transfer, "credit") && !isStepStored(transfer, "settle"));
        } else {
            List<JsonNode> settled = transfers.stream()
                    .filter(transfer -> isStepStored(transfer, "settle"))
                    .toList();
            assertThat(mapConcurrently(settled, this::readCreditEntryTime))
                    .as("a transfer whose irrevocable credit was in a channel")
                    .anyMatch(getStoredTime()::isBefore);
        }
        for (Map.Entry<Long, Long> expected : expectations.concurrentBalances().entrySet()) {
            JsonNode account = api.fetchJson("/v1/accounts/" + expected.getKey());
            assertThat(account.get("balance").asLong()).as("%s", account).isEqualTo(expected.getValue());
            assertThat(account.get("held").asLong()).as("%s", account).isZero();
        }
    }

    @Test
    @Order(3)
    void exportsHistoryThatReconcilesEveryBalance(@TempDir Path outputDirectory) throws Exception {
        try (var client = new SagaledgerClient(cluster.readClusterFile().createClientConfig())) {
            new ExportFiles(cluster.getDirectory(), outputDirectory).assertReconciled(client, null);
        }
    }

    @Test
    @Order(3)
    void putsEachPaymentSinceLevel5InOneWindow(@TempDir Path outputDirectory) throws Exception {
        var files = new ExportFiles(cluster.getDirectory(), outputDirectory);
        String query =
                "SELECT count(*), sum(captured_amount) FROM %s WHERE state = 'completed' AND payer IS NOT NULL AND payee IS NOT NULL AND epoch_ms(ended_at) > %d";
        boolean hasStoredWindows = level >= 5;
        List<Window.Position> positions = new ArrayList<>();
        try (var client = new SagaledgerClient(cluster.readClusterFile().createClientConfig())) {
            for (int id = 1; id <= (hasStoredWindows ? 2 : 1); id++) {
                Window window = client.closeWindow(id).join();
                positions.addAll(window.positions());

                assertThat(Instant.parse(window.openedAt()).isBefore(getStoredTime()))
                        .isEqualTo(hasStoredWindows);
                assertThat(ExportFiles.queryRows(
                                query.formatted(files.exportTable(id + ".parquet", "--window=" + id), 0)))
                        .containsExactly(formatTotals(window.positions()));
            }
        }
        long startMillis = hasStoredWindows
                ? 0
                : getStoredTime().plus(DOWNTIME.dividedBy(2)).toEpochMilli();
        assertThat(ExportFiles.queryRows(query.formatted(files.exportTable("all.parquet"), startMillis)))
                .containsExactly(formatTotals(positions));
    }

    private static String formatTotals(List<Window.Position> positions) {
        return "%d|%d"
                .formatted(
                        positions.stream().mapToLong(Window.Position::sentCount).sum(),
                        positions.stream()
                                .mapToLong(position -> position.received().longValueExact())
                                .sum());
    }

    @Test
    @Order(3)
    void answersEveryRecordedReadAndRetryAtEverySite() throws Exception {
        checkRecordedExchanges();
    }

    void checkRecordedExchanges() throws Exception {
        for (ApiClient site : sites) {
            mapConcurrently(expectations.exchanges(), expected -> {
                ApiResponse response = site.sendUntilDefinite(expected.request());
                if (expected.request().caller().equals("viewer") && !keepsOperatorTokens()) {
                    assertThat(response.status()).as("%s", expected.request()).isEqualTo(401);
                    return response;
                }
                if (level == 1
                        && expected.request().path().endsWith("/reject")
                        && !expected.request().caller().equals(OPERATOR)
                        && expected.response().path("reason").asText().equals("rejected")) {
                    // Level 1 did not record who held the payee of a released hold, so only the payer's side can see
                    // it.
                    assertThat(response.status()).as("%s", expected.request()).isEqualTo(404);
                    return response;
                }
                assertThat(response.status())
                        .as("%s got %s", expected.request(), response)
                        .isEqualTo(expected.status());
                assertThat(JsonSubset.listDifferences(hideForeignKey(expected), response.getBody()))
                        .as("%s at site index=%d", expected.request(), sites.indexOf(site))
                        .isEmpty();
                return response;
            });
        }
    }

    @Test
    @Order(4)
    void continuesFromStoredEventCursorsAtEverySite() throws Exception {
        for (Expectations.EventCursor stored : expectations.eventCursors()) {
            List<String> uncoveredIds =
                    new ArrayList<>(readEvents(api, stored.caller(), "").keySet());
            if (stored.caller().equals(OPERATOR)) {
                assertThat(uncoveredIds).containsAll(stored.coveredIds());
            }
            uncoveredIds.removeAll(stored.coveredIds());
            for (ApiClient site : sites) {
                assertThat(readEvents(site, stored.caller(), stored.cursor()).keySet())
                        .isNotEmpty()
                        .containsExactlyInAnyOrderElementsOf(uncoveredIds);
            }
        }
    }

    @Test
    void settlesOpenHolds() throws Exception {
        long balance = readAccountField(6, "balance");
        long held = readAccountField(6, "held");
        for (String prefix : expectations.keyPrefixes()) {
            assertThat(decideHold("beta", prefix + "hold-to-accept", "accept", "{'amount':400}"))
                    .isEqualTo("completed");
            assertThat(decideHold("alpha", prefix + "hold-within-participant", "accept", ""))
                    .isEqualTo("completed");
            assertThat(decideHold("alpha", prefix + "hold-to-reject", "reject", ""))
                    .isEqualTo("rejected");
        }

        // Each hold keeps the fee schedule of its creation, 2 plus 1%: 1,012 and 204 were held, and 406 and 204 settle.
        int runCount = expectations.keyPrefixes().size();
        assertThat(readAccountField(6, "balance")).isEqualTo(balance + runCount * 606L);
        assertThat(readAccountField(6, "held")).isEqualTo(held - runCount * 1_216L);
        assertThat(readAccountField(14, "balance")).isEqualTo(100_000);
    }

    @Test
    void releasesHoldsWithoutPayeeAndConservesTheirFunds() throws Exception {
        for (String prefix : expectations.keyPrefixes()) {
            for (String key : List.of("hold-for-missing-payee", "second-hold-for-missing-payee")) {
                assertThat(waitForState(getId(prefix + key), "compensated")
                                .get("reason")
                                .asText())
                        .isEqualTo("payee_not_found");
            }
        }
        for (long payer : List.of(7L, 17L, 27L)) {
            JsonNode account = api.fetchJson("/v1/accounts/" + payer);

            assertThat(account.get("balance").asLong() + account.get("held").asLong())
                    .isEqualTo(100_000);
        }
    }

    @Test
    void limitsRefundsByStoredCounters() throws Exception {
        for (String prefix : expectations.keyPrefixes()) {
            assertThat(refundTransfer(prefix + "refunded", 401)).isEqualTo("refund_exceeds_captured");
            assertThat(refundTransfer(prefix + "refunded", 400)).isEqualTo("completed");
            assertThat(refundTransfer(prefix + "partly-captured", 401)).isEqualTo("refund_exceeds_captured");
            assertThat(refundTransfer(prefix + "partly-captured", 400)).isEqualTo("completed");
        }
    }

    @Test
    void enforcesStoredLimitsAndDailyUsage() throws Exception {
        // Account 2 has used 750 of its daily 1,500.
        assertThat(transferFunds("alpha", 2, 11, 751)).isEqualTo("limit_exceeded");
        assertThat(transferFunds("alpha", 2, 11, 750)).isEqualTo("completed");
        assertThat(transferFunds("beta", 14, 11, 50_001)).isEqualTo("limit_exceeded");
    }

    @Test
    void letsParticipantLiftOnlyItsOwnFreeze() throws Exception {
        assertThat(reopenAccount(3).status()).isEqualTo(403);
        assertThat(reopenAccount(4).status()).isEqualTo(200);

        assertThat(transferFunds("alpha", 3, 11, 10)).isEqualTo("payer_frozen");
        assertThat(transferFunds("alpha", 4, 11, 10)).isEqualTo("completed");
    }

    @Test
    void transfersStoredCurrencyOutsideIso4217() throws Exception {
        assertThat(transferFunds("alpha", 8, 18, 10)).isEqualTo("completed");
    }

    @Test
    void issuesExactlyTheRemainingAllowance() throws Exception {
        assertThat(submitKeyed(OPERATOR, "/v1/accounts/19/deposits", "{'amount':1001}"))
                .isEqualTo("issuance_limit_exceeded");
        assertThat(submitKeyed(OPERATOR, "/v1/accounts/19/deposits", "{'amount':1000}"))
                .isEqualTo("completed");
    }

    @Test
    void deliversStoredApprovalsAndCancelNoticesWithStoredSecret() throws Exception {
        try (ApprovingEndpoint endpoint = new ApprovingEndpoint(expectations.signingSecret())) {
            api.fetchJson(createWrite(
                    OPERATOR, "PUT", "/v1/participants/gamma", null, "{'approval_url':'%s'}", endpoint.getUrl()));

            List<String> undeliveredIds = new ArrayList<>();
            for (String prefix : expectations.keyPrefixes()) {
                waitForState(getId(prefix + "approving-hold"), "held");
                assertThat(decideHold("beta", prefix + "approving-hold", "accept", ""))
                        .isEqualTo("completed");
                for (String key : List.of("declined-with-notice", "expired-with-notice", "expiring-approval")) {
                    undeliveredIds.add(getId(prefix + key));
                }
            }
            await().atMost(CONVERGENCE_TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(endpoint.getCancelledIds()).containsExactlyInAnyOrderElementsOf(undeliveredIds));
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void endsWithBalancedAuditAndEqualHistoryAtEverySite() throws Exception {
        for (String site : absentSites) {
            cluster.startNodes(List.of(site));
            cluster.resolveTargets(List.of(site)).forEach(node -> sites.add(new ApiClient(node.url(), tokens)));
        }
        JsonNode currencies = api.fetchJson("/v1/audit?deep=true").get("currencies");
        assertThat(currencies)
                .hasSize(4)
                .allSatisfy(totals -> assertThat(totals.get("balances").asLong()
                                + totals.get("open_holds").asLong())
                        .isEqualTo(totals.get("issued").asLong()));

        Map<String, JsonNode> events = readEvents(api, OPERATOR, "");
        List<String> entryPaths = events.values().stream()
                .filter(transfer -> transfer.hasNonNull("payer"))
                .map(transfer -> "/v1/accounts/" + transfer.get("payer") + "/entries?limit=1000")
                .distinct()
                .toList();
        List<JsonNode> entries = mapConcurrently(entryPaths, api::fetchJson);
        for (ApiClient site : sites) {
            assertThat(readEvents(site, OPERATOR, "")).isEqualTo(events);
            assertThat(mapConcurrently(entryPaths, site::fetchJson)).isEqualTo(entries);
        }
        // A node whose state hash differs from the majority's halts.
        assertThat(cluster.getNodes()).allMatch(cluster::isRunning);
    }

    /** Moves all clocks to {@code time}, and checks that the stored keys still return their transfers. No test may follow. */
    public void assertRemembersKeysAt(Instant time) throws Exception {
        cluster.setClockOffset(
                cluster.getNodes().stream().map(ClusterFile.Node::id).toList(), Duration.between(Instant.now(), time));
        api.fetchJson(
                ApiRequest.createWrite(OPERATOR, "POST", "/v1/accounts", null, "{'id':987654321,'currency':'EUR'}"));
        await().atMost(CONVERGENCE_TIMEOUT).until(() -> {
            JsonNode deposit = api.fetchJson(ApiRequest.createWrite(
                    OPERATOR,
                    "POST",
                    "/v1/accounts/987654321/deposits",
                    UUID.randomUUID().toString(),
                    "{'amount':1}"));
            return Instant.parse(deposit.at("/steps/0/time").asText()).isAfter(time);
        });
        assertThat(expectations.concurrentTransfers())
                .filteredOn(transfer -> transfer.acknowledgedId() != null)
                .isNotEmpty()
                .allSatisfy(transfer -> assertThat(
                                api.fetchJson(transfer.request()).get("id").asText())
                        .isEqualTo(transfer.acknowledgedId()));
    }

    Expectations readExpectations(String fileName) throws IOException {
        return new ObjectMapper()
                .readValue(
                        fixtureDirectory
                                .resolve("expectations")
                                .resolve(fileName)
                                .toFile(),
                        Expectations.class);
    }

    private void extractFixture() throws IOException {
        try (ZipInputStream input =
                new ZipInputStream(StoredStateChecks.class.getResourceAsStream("/level" + level + "-cluster.zip"))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Path file = fixtureDirectory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(input, file);
            }
        }
    }

    public ApiClient getApi() {
        return api;
    }

    public List<String> getKeyPrefixes() {
        return expectations.keyPrefixes();
    }

    public Instant getStoredTime() {
        return Instant.ofEpochMilli(expectations.timeMillis());
    }

    /** The releases also showed a key to participants other than the one that could have chosen it. */
    private JsonNode hideForeignKey(Expectations.Exchange recorded) throws Exception {
        JsonNode transfer = recorded.response();
        String caller = recorded.request().caller();
        if (caller.equals(OPERATOR) || !transfer.has("key")) {
            return transfer;
        }
        boolean hasBothParties = transfer.hasNonNull("payer") && transfer.hasNonNull("payee");
        if (hasBothParties && ownsAccount(caller, transfer.get("payer"))) {
            return transfer;
        }
        // The nodes under test tell the ownership, so a payer that they wrongly disown must not excuse a missing key.
        assertThat(!hasBothParties || ownsAccount(caller, transfer.get("payee")))
                .as("caller=%s is a party of %s", caller, transfer)
                .isTrue();
        return transfer.<ObjectNode>deepCopy().putNull("key");
    }

    private boolean ownsAccount(String caller, JsonNode account) throws Exception {
        int status = api.sendUntilDefinite(createGet(caller, "/v1/accounts/" + account))
                .status();
        assertThat(status).as("caller=%s reads account=%s", caller, account).isIn(200, 403);
        return status == 200;
    }

    private String getId(String key) {
        assertThat(expectations.transferIds()).containsKey(key);
        return expectations.transferIds().get(key);
    }

    private JsonNode waitForState(String id, String state) {
        return await().atMost(CONVERGENCE_TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> api.fetchJson("/v1/transfers/" + id),
                        transfer -> transfer.get("state").asText().equals(state));
    }

    private long readAccountField(long account, String fieldName) throws Exception {
        return api.fetchJson("/v1/accounts/" + account).get(fieldName).asLong();
    }

    private ApiResponse reopenAccount(long account) throws Exception {
        return api.sendUntilDefinite(
                createWrite("alpha", "PATCH", "/v1/accounts/" + account, null, "{'status':'open'}"));
    }

    private String decideHold(String caller, String key, String decision, String body) throws Exception {
        return getOutcome(
                api.fetchJson(createWrite(caller, "POST", "/v1/transfers/" + getId(key) + "/" + decision, null, body)));
    }

    private String refundTransfer(String key, long amount) throws Exception {
        return submitKeyed("beta", "/v1/transfers/" + getId(key) + "/refunds", "{'amount':" + amount + "}");
    }

    private String transferFunds(String caller, long payer, long payee, long amount) throws Exception {
        return submitKeyed(
                caller, "/v1/transfers", "{'payer':%d,'payee':%d,'amount':%d}".formatted(payer, payee, amount));
    }

    /** Sends a write with a new key, and returns its outcome. */
    private String submitKeyed(String caller, String path, String body) throws Exception {
        return getOutcome(api.fetchJson(
                createWrite(caller, "POST", path, UUID.randomUUID().toString(), body)));
    }

    /** Returns the reason of a compensated transfer, and the state of any other. */
    private static String getOutcome(JsonNode transfer) {
        return transfer.get(transfer.hasNonNull("reason") ? "reason" : "state").asText();
    }

    private boolean isStepStored(JsonNode transfer, String stepName) {
        return getStepTime(transfer, stepName).isBefore(getStoredTime());
    }

    private Instant readCreditEntryTime(JsonNode transfer) throws Exception {
        return api.fetchJson("/v1/accounts/" + transfer.get("payee") + "/entries?limit=1000")
                .get("entries")
                .valueStream()
                .filter(entry -> transfer.get("id").equals(entry.get("transfer_id")))
                .map(entry -> Instant.parse(entry.get("time").asText()))
                .findFirst()
                .orElseThrow();
    }

    private static Instant getStepTime(JsonNode transfer, String stepName) {
        return transfer.get("steps")
                .valueStream()
                .filter(step -> step.get("name").asText().equals(stepName))
                .map(step -> Instant.parse(step.get("time").asText()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the transfers after {@code cursor} by id, and fails on a duplicate. */
    private static Map<String, JsonNode> readEvents(ApiClient site, String caller, String cursor) throws Exception {
        List<JsonNode> lines = site.sendSuccessfully(createGet(caller, "/v1/events?follow=false&cursor=" + cursor))
                .lines();
        assertThat(lines).noneMatch(line -> line.has("error"));
        return lines.stream()
                .filter(line -> line.has("transfer"))
                .collect(Collectors.toMap(line -> line.at("/transfer/id").asText(), line -> line.get("transfer")));
    }

    private static <T, R> List<R> mapConcurrently(Collection<T> inputs, ThrowingFunction<T, R> function)
            throws Exception {
        List<R> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_REQUEST_COUNT)) {
            List<Callable<R>> tasks = inputs.stream()
                    .<Callable<R>>map(input -> () -> function.apply(input))
                    .toList();
            for (Future<R> result : executor.invokeAll(tasks)) {
                results.add(result.get());
            }
        }
        return results;
    }

    @FunctionalInterface
    private interface ThrowingFunction<T, R> {
        R apply(T input) throws Exception;
    }
}
