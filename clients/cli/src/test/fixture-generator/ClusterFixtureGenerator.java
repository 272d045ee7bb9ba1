package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.*;

import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.node.*;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.cli.compatibility.ApiClient.ApiResponse;
import io.sagaledger.cli.compatibility.Expectations.*;
import io.sagaledger.devcluster.*;
import java.io.IOException;
import java.net.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.BooleanSupplier;
import java.util.stream.*;
import java.util.zip.*;

/**
 * Writes level5-cluster.zip: a backup and a crashed cluster, each with its expectations. It runs only against release 0.5.0; see
 * docs/internals/compatibility.md for the command.
 */
final class ClusterFixtureGenerator {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    /** In the past, because a restore refuses a backup from the future, and early in a UTC day, for the daily limits. */
    private static final Instant START_TIME = Instant.parse("2025-06-02T08:00:00Z");

    private static final List<String> SITES = List.of("s1", "s2", "s3", "s4", "s5");
    private static final long MAX_AMOUNT = (1L << 53) - 1;
    private static final long LONG_TIMEOUT_MILLIS = Duration.ofDays(90).toMillis();
    /** The nodes never connect to it, because the configuration has {@code approval_hosts: loopback}. */
    private static final String UNREACHABLE_URL = "https://gamma.invalid/approve";

    private static final long FIRST_CONCURRENT_ACCOUNT = 101;
    private static final int CONCURRENT_ACCOUNT_COUNT = 20;
    /** The payers of holds that an upgrade or a deadline releases, so that their balances and entries change. */
    private static final Set<Long> CHANGING_ACCOUNTS = Set.of(7L, 17L, 27L);

    private static final String OPTIONAL_CONFIG = """
            witness_directory: witness
            approval_hosts: loopback
            retention_hours: 48
            limits: {max_body_bytes: 65536, max_line_bytes: 16384, max_connections: 20000, idle_timeout_ms: 300000, \
            max_outstanding_operations: 1000000, participant_operations_per_s: 500000}
            tuning: {api_threads: 1, batch_interval_us: 1000, entry_interval_us: 1000, checkpoint_log_bytes: %d, \
            max_in_flight_sagas_per_shard: 1000000, audit_interval_s: 60}
            """;

    private final Path directory = Files.createTempDirectory("sagaledger-fixture-");
    private Duration clockOffset = Duration.between(Instant.now(), START_TIME);
    private final LocalCluster cluster =
            LocalCluster.create(directory.resolve("cluster"), new ClusterOptions(1, 5, NetworkProfile.NONE));
    private final String initialConfig = Files.readString(cluster.getConfigFile());
    private final Map<String, String> tokens = new TreeMap<>();
    private final ApiClient api = createClient(0);
    private final Map<Long, String> owners = new TreeMap<>();
    private final List<ApiRequest> retries = new ArrayList<>();
    private final SchemeWorkload schemeWorkload = new SchemeWorkload(api, new IsoDocuments(START_TIME), retries);
    private final Map<String, String> transferIds = new TreeMap<>();
    private final Set<String> changingIds = new HashSet<>();
    private final List<String> keyPrefixes = new ArrayList<>();
    private final List<EventCursor> eventCursors = new ArrayList<>();
    private final List<ApiRequest> concurrentRequests = new ArrayList<>();
    private final Map<String, String> acknowledgedIds = new ConcurrentHashMap<>();
    private final Map<Long, Long> concurrentBalances = new TreeMap<>();
    private final Set<String> deliveredCancelIds = ConcurrentHashMap.newKeySet();
    private final Random random = new Random(1);
    private String signingSecret;
    private HttpServer endpoint;

    private ClusterFixtureGenerator() throws Exception {}

    public static void main(String[] arguments) throws Exception {
        ClusterFixtureGenerator generator = new ClusterFixtureGenerator();
        try (LocalCluster _ = generator.cluster) {
            generator.startEndpoint();
            generator.writeBackup();
            generator.writeCrashedCluster();
            generator.writeArchive(Path.of(arguments[0]));
        } finally {
            generator.endpoint.stop(0);
        }
        System.out.println("Delete " + generator.directory);
    }

    private void writeBackup() throws Exception {
        tokens.put(OPERATOR, cluster.readClusterFile().getOperatorToken());
        for (String site : SITES) {
            Files.createDirectory(cluster.getDirectory().resolve(site + "n1/witness"));
        }
        cluster.enableClockOffsets();
        cluster.setClockOffset(SITES, clockOffset);
        restartNodes(Set.of("s1", "s2", "s3"));
        createSettings();
        createAccounts();
        schemeWorkload.createSettings();
        runWorkload("");
        List<Exchange> exchanges = recordExchanges();

        // A start indexes the checkpointed history, which writes index runs.
        restartNodes(Set.of("s1", "s3"));
        setNetwork(NetworkProfile.WAN);
        createExpiringSagas("");
        sendConcurrentTransfers(20, () -> concurrentRequests.size() < 20);
        Map<String, String> acknowledgedBeforeBackup = Map.copyOf(acknowledgedIds);
        Process backup = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-javaagent:%s/clock-agent.jar=%<s/s1n1.clock-offset".formatted(cluster.getDirectory()),
                        "-cp", System.getProperty("java.class.path"), "io.sagaledger.cli.Main",
                        "backup", "--cluster=" + cluster.getDirectory(), "--output=" + directory.resolve("backup"))
                .inheritIO()
                .start();
        // At a lower rate, the cut often finds no credit request in a channel.
        sendConcurrentTransfers(4, backup::isAlive);
        checkCondition(backup.exitValue() == 0, "the backup failed");
        writeExpectations("backup.json", exchanges, acknowledgedBeforeBackup);
    }

    private void writeCrashedCluster() throws Exception {
        setNetwork(NetworkProfile.NONE);
        for (ApiRequest request : concurrentRequests) {
            acknowledgedIds.put(request.key(), api.fetchJson(request).get("id").asText());
        }
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/cluster/drains/s5", null, ""));
        waitUntil(() -> !listOwnerSites().contains("s5"));
        cluster.getFaults().killNodes(List.of("s5"));
        runWorkload("late-");
        List<Exchange> exchanges = recordExchanges();

        setNetwork(NetworkProfile.WAN);
        createExpiringSagas("late-");
        String isolatedSite = listOwnerSites().getFirst();
        int endCount = concurrentRequests.size() + 100;
        sendConcurrentTransfers(5, () -> concurrentRequests.size() < endCount);
        // The isolated owner logs these while its lease lasts, and cannot commit them.
        cluster.getFaults().partitionNodes(List.of(isolatedSite));
        ApiClient isolatedApi = createClient(SITES.indexOf(isolatedSite));
        for (int index = 0; index < CONCURRENT_ACCOUNT_COUNT; index++) {
            sendConcurrentTransfer(isolatedApi, "uncommitted-%02d".formatted(index), index);
        }
        Thread.sleep(60);
        cluster.stopProcesses();
        writeExpectations("cluster.json", exchanges, acknowledgedIds);
        checkCrashedFiles();
    }

    /** Only {@code checkpointingSites} write checkpoints, because the command disables those of idle shards. */
    private void restartNodes(Set<String> checkpointingSites) throws Exception {
        cluster.stopProcesses();
        for (String site : SITES) {
            int logBytes = !checkpointingSites.contains(site) ? 41_943_040 : site.equals("s3") ? 9_000 : 1;
            Files.writeString(cluster.getConfigFile(), initialConfig + OPTIONAL_CONFIG.formatted(logBytes));
            cluster.getFaults().restartNodes(List.of(site));
            ApiClient siteApi = createClient(SITES.indexOf(site));
            waitUntil(() -> isListening(siteApi));
        }
        cluster.startNodes();
    }

    private static boolean isListening(ApiClient siteApi) throws InterruptedException {
        try {
            siteApi.sendOnce(createGet(OPERATOR, "/healthz"));
            return true;
        } catch (ConnectException _) {
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** Replaces the link proxy. A stopped node stays stopped. */
    private void setNetwork(NetworkProfile network) throws Exception {
        cluster.changeOptions(new ClusterOptions(1, 5, network));
        if (cluster.findProcesses(List.of("s5")).isEmpty()) {
            Path clusterFile = cluster.getDirectory().resolve("cluster.json");
            JsonNode stoppedNode = ((ArrayNode) MAPPER.readTree(clusterFile.toFile()).get("nodes")).get(4);
            editJson(clusterFile, root -> root.withArray("nodes").remove(4));
            cluster.startNodes();
            editJson(clusterFile, root -> root.withArray("nodes").add(stoppedNode));
        } else {
            cluster.startNodes();
        }
        Thread.sleep(3_000);
        api.fetchJson("/v1/audit");
    }

    private static void editJson(Path file, java.util.function.Consumer<ObjectNode> edit) throws IOException {
        ObjectNode root = (ObjectNode) MAPPER.readTree(file.toFile());
        edit.accept(root);
        Files.writeString(file, root.toPrettyString() + "\n");
    }

    private List<String> listOwnerSites() throws Exception {
        return api.fetchJson("/v1/status").get("shards").findValuesAsText("owner");
    }

    /** Approves all amounts except 666. */
    private void startEndpoint() throws IOException {
        endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        endpoint.createContext("/", exchange -> {
            StringBuilder verdicts = new StringBuilder("\n");
            for (JsonNode line : MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(exchange.getRequestBody()).readAll()) {
                if (line.get("type").asText().equals("cancel")) {
                    deliveredCancelIds.add(line.get("transfer_id").asText());
                } else {
                    verdicts.append("{\"transfer_id\":%s,\"verdict\":\"%s\"}\n"
                            .formatted(line.get("transfer_id"), line.get("amount").asInt() == 666 ? "declined" : "approved"));
                }
            }
            exchange.sendResponseHeaders(200, verdicts.length());
            exchange.getResponseBody().write(verdicts.toString().getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        endpoint.start();
    }

    private void createSettings() throws Exception {
        for (String name : List.of("alpha", "beta", "gamma")) {
            signingSecret = api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/participants/" + name, null, "{}")).get("signing_secret").asText();
            tokens.put(name, createToken(name).get("token").asText());
        }
        for (String name : List.of("north", "south")) {
            api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/participants/" + name, null, "{'bic':'%sDEFF'}", name.substring(0, 4).toUpperCase(Locale.ROOT)));
            tokens.put(name, createToken(name).get("token").asText());
        }
        JsonNode revoked = createToken("alpha");
        tokens.put("revoked", revoked.get("token").asText());
        ApiRequest revocation = createWrite(OPERATOR, "DELETE", "/v1/participants/alpha/tokens/" + revoked.get("id").asText(), null, "");
        sendAndRecordRetry(revocation);
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/fees/EUR", null, "{'fixed':2,'basis_points':100}"));
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/fees/USD", null, "{'fixed':0,'basis_points':25}"));
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/retention", null, "{'key_hours':96,'local_history_hours':120,'history_days':100}"));
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/participants/delta", null, "{'quotas':{'accounts':2,'open_sagas':2}}"));
        tokens.put("delta", createToken("delta").get("token").asText());
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/currencies/PTS", null, ""));
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/participants/suspended", null, "{'account_id_ranges':[{'from':50,'to':59}]}"));
        tokens.put("suspended", createToken("suspended").get("token").asText());
        tokens.put("viewer", api.fetchJson(createWrite(OPERATOR, "POST", "/v1/operators/auditor/tokens", null, "{'role':'viewer'}")).get("token").asText());
        JsonNode revokedAdmin = api.fetchJson(createWrite(OPERATOR, "POST", "/v1/operators/former/tokens", null, "{'role':'admin'}"));
        tokens.put("revoked-admin", revokedAdmin.get("token").asText());
        api.fetchJson(createWrite(OPERATOR, "DELETE", "/v1/operators/former/tokens/" + revokedAdmin.get("id").asText(), null, ""));
    }

    private JsonNode createToken(String participant) throws Exception {
        return api.fetchJson(createWrite(OPERATOR, "POST", "/v1/participants/" + participant + "/tokens", null, ""));
    }

    private void createAccounts() throws Exception {
        for (long id : List.of(1L, 3L, 4L, 5L, 6L, 7L)) {
            createAccount(id, "alpha", "EUR", 100_000, "{}");
        }
        for (long id : List.of(11L, 12L, 14L, 15L, 17L)) {
            createAccount(id, "beta", "EUR", 100_000, "{}");
        }
        createAccount(2, "alpha", "EUR", 100_000, "{'per_transfer':800,'daily':1500}");
        createAccount(8, "alpha", "PTS", 5_000, "{}");
        createAccount(9, "alpha", "XAU", 0, "{}");
        createAccount(13, "beta", "USD", 100_000, "{}");
        createAccount(18, "beta", "PTS", 0, "{}");
        createAccount(19, "beta", "XAU", 0, "{}");
        createAccount(21, "gamma", "EUR", 100_000, "{}");
        createAccount(27, "gamma", "EUR", 100_000, "{}");
        createAccount(MAX_AMOUNT, OPERATOR, "EUR", 100_000, "{}");
        for (int index = 0; index < CONCURRENT_ACCOUNT_COUNT; index++) {
            createAccount(FIRST_CONCURRENT_ACCOUNT + index, index % 2 == 0 ? "alpha" : "beta", "EUR", 1_000_000, "{}");
            concurrentBalances.put(FIRST_CONCURRENT_ACCOUNT + index, 1_000_000L);
        }
        createAccount(30, OPERATOR, "EUR", 0, "{}");
        createAccount(31, "delta", "EUR", 100_000, "{}");
        String released = holdFunds("released-by-operator", 31, 11, 100, LONG_TIMEOUT_MILLIS);
        api.fetchJson(createWrite(OPERATOR, "POST", "/v1/participants/delta/holds/release", null, ""));
        waitForOutcome(released, "rejected");
        holdFunds("hold-within-quota", 31, 11, 100, LONG_TIMEOUT_MILLIS);
        createAccount(40, "alpha", "EUR", 100_000, "{}");
        createAccount(41, "alpha", "EUR", 100_000, "{}");
        createAccount(42, "beta", "EUR", 0, "{}");
        createAccount(60, "north", "EUR", 1_000_000, "{}");
        createAccount(61, "south", "EUR", 0, "{}");
        createAccount(62, "south", "EUR", 0, "{}");
        createAccount(63, "north", "EUR", 1_000, "{}");
        createAccount(50, "suspended", "EUR", 100, "{}");
        api.fetchJson(createWrite(OPERATOR, "PATCH", "/v1/participants/suspended", "suspension", "{'status':'suspended'}"));
        // A retry that was applied again would leave the account frozen.
        sendAndRecordRetry(createWrite("alpha", "PATCH", "/v1/accounts/41", "keyed-freeze", "{'status':'frozen'}"));
        updateAccount("alpha", 41, "{'status':'open'}");
        updateAccount(OPERATOR, 3, "{'status':'frozen'}");
        updateAccount("alpha", 4, "{'status':'frozen'}");
        updateAccount("alpha", 5, "{'status':'closed'}");
        updateAccount("beta", 12, "{'status':'closed'}");
        updateAccount("beta", 14, "{'limits':{'per_transfer':50000}}");
        transferFunds("daily-usage", 2, 11, 750, "completed");
        // Exceeds the shard's allowance and the pool, so the control shard recalls all allowances. 1,000 remain.
        changeIssuance("deposits", "borrowed-allowance", 9, MAX_AMOUNT - 1_000, "completed");
    }

    private void createAccount(long id, String owner, String currency, long balance, String limits) throws Exception {
        owners.put(id, owner);
        ApiRequest request = createWrite(OPERATOR, "POST", "/v1/accounts", null,
                "{'id':%d,'currency':'%s','participant':%s,'opening_balance':%d,'limits':" + limits + "}",
                id, currency, owner.equals(OPERATOR) ? null : '"' + owner + '"', balance);
        api.fetchJson(request);
        if (isStable(id)) {
            retries.add(request);
        }
    }

    private static boolean isStable(long account) {
        return !CHANGING_ACCOUNTS.contains(account) && (account < FIRST_CONCURRENT_ACCOUNT || account == MAX_AMOUNT);
    }

    private void updateAccount(String caller, long id, String body) throws Exception {
        api.fetchJson(createWrite(caller, "PATCH", "/v1/accounts/" + id, null, body));
    }

    private void runWorkload(String prefix) throws Exception {
        keyPrefixes.add(prefix);
        createFinishedTransfers(prefix);
        createKeySpellings(prefix);
        createHolds(prefix);
        createApprovals(prefix);
        createLevel3Transfers(prefix);
        schemeWorkload.runWorkload(prefix);
        submitKeyed(createWrite(OPERATOR, "POST", "/v1/fees/EUR/sweeps", prefix + "sweep", "{'account':30}"), "completed");
        if (prefix.isEmpty()) {
            // The refund totals of the first run move to the history, and those of the second stay in memory.
            clockOffset = clockOffset.plusMinutes(3);
            cluster.setClockOffset(SITES, clockOffset);
            Thread.sleep(5_000);
        }
        for (String caller : List.of(OPERATOR, "alpha")) {
            List<JsonNode> lines = api.sendSuccessfully(createGet(caller, "/v1/events?follow=false")).lines();
            Set<String> ids = lines.stream().filter(line -> line.has("transfer")).map(line -> line.at("/transfer/id").asText())
                    .collect(Collectors.toCollection(TreeSet::new));
            eventCursors.add(new EventCursor(caller, lines.getLast().get("cursor").asText(), ids));
        }
        transferFunds(prefix + "after-cursor", 1, 11, 10, "completed");
    }

    private void createFinishedTransfers(String prefix) throws Exception {
        String original = submitKeyed(createWrite("alpha", "POST", "/v1/transfers", prefix + "refunded",
                "{'payer':1,'payee':11,'amount':1000,'timeout_ms':20000,'reference':'Rechnung \u2116 7'}"), "completed");
        submitKeyed(createWrite("beta", "POST", "/v1/transfers/" + original + "/refunds", prefix + "refund", "{'amount':600}"), "completed");
        submitKeyed(createWrite(OPERATOR, "POST", "/v1/transfers/" + original + "/refunds", prefix + "excess-refund", "{'amount':401}"),
                "refund_exceeds_captured");
        transferFunds(prefix + "operator-account", MAX_AMOUNT, 1, 77, "completed");
        transferFunds(prefix + "to-frozen", 1, 3, 5, "completed");
        transferFunds(prefix + "points", 8, 18, 100, "completed");
        transferFunds(prefix + "largest-amounts", 9, 19, MAX_AMOUNT / 4, "completed");
        transferFunds(prefix + "insufficient", 1, 11, 9_000_000, "insufficient_funds");
        transferFunds(prefix + "over-limit", 2, 11, 801, "limit_exceeded");
        transferFunds(prefix + "frozen-by-operator", 3, 11, 10, "payer_frozen");
        transferFunds(prefix + "frozen-by-participant", 4, 11, 10, "payer_frozen");
        transferFunds(prefix + "closed-payer", 5, 11, 10, "payer_closed");
        transferFunds(prefix + "missing-payee", 1, 99, 10, "payee_not_found");
        transferFunds(prefix + "closed-payee", 1, 12, 10, "payee_closed");
        transferFunds(prefix + "other-currency", 1, 13, 10, "currency_mismatch");
        changeIssuance("deposits", prefix + "deposit", 1, 2_500, "completed");
        changeIssuance("withdrawals", prefix + "withdrawal", 11, 1_200, "completed");
        changeIssuance("deposits", prefix + "closed-deposit", 12, 10, "payee_closed");
        changeIssuance("withdrawals", prefix + "excess-withdrawal", 13, 9_000_000, "insufficient_funds");
        changeIssuance("deposits", prefix + "over-issuance", 19, 1_001, "issuance_limit_exceeded");
    }

    private void createLevel3Transfers(String prefix) throws Exception {
        String template = "{'legs':[{'payer':40,'payee':42,'amount':100},{'payer':41,'payee':%d,'amount':200}],'metadata':{'cart':'42'}}";
        for (long payee : List.of(11L, 12L)) {
            JsonNode group = sendAndRecordRetry(createWrite("alpha", "POST", "/v1/transfer-groups", prefix + "group-" + payee, template, payee));
            checkCondition(getOutcome(group).equals(payee == 11 ? "completed" : "payee_closed"), "unexpected group=" + group);
            retries.add(createGet("alpha", "/v1/transfer-groups/" + group.get("id").asText()));
        }
        submitKeyed(createWrite("alpha", "POST", "/v1/holds", prefix + "voidable-hold",
                "{'payer':40,'payee':42,'amount':100,'timeout_ms':%d,'voidable':true,'metadata':{'room':'7'}}", LONG_TIMEOUT_MILLIS), "held");
        transferFunds(prefix + "suspended-payee", 40, 50, 10, "payee_suspended");
    }

    private void createKeySpellings(String prefix) throws Exception {
        for (String key : List.of(prefix + "order-1", '"' + prefix + "order-2\"", prefix + "\u00fcberweisung-\ud83d\udcb6",
                prefix + "inner space, comma;a=b", prefix + "k".repeat(255 - prefix.length()),
                new UUID(random.nextLong(), random.nextLong()).toString(),
                new UUID(random.nextLong(), random.nextLong()).toString().toUpperCase(Locale.ROOT))) {
            transferFunds(key, 1, 11, 20, "completed");
        }
        submitKeyed(createWrite("alpha", "POST", "/v1/batch?steps=true", null,
                "{'op':'create_transfer','key':'%sbatch-line','payer':1,'payee':11,'amount':20}\n", prefix), "completed");
        retries.add(createWrite("alpha", "POST", "/v1/transfers", prefix + "order-1", "{'payer':1,'payee':11,'amount':21}"));
    }

    private void createHolds(String prefix) throws Exception {
        decideHold(holdFunds(prefix + "captured", 6, 11, 300, LONG_TIMEOUT_MILLIS), "accept", "{}");
        decideHold(holdFunds(prefix + "partly-captured", 6, 11, 1_000, LONG_TIMEOUT_MILLIS), "accept", "{'amount':400}");
        decideHold(holdFunds(prefix + "rejected", 6, 11, 300, LONG_TIMEOUT_MILLIS), "reject", "");
        waitForOutcome(holdFunds(prefix + "expired", 6, 11, 300, 3_000), "expired");
        holdFunds(prefix + "hold-to-accept", 6, 11, 1_000, LONG_TIMEOUT_MILLIS);
        holdFunds(prefix + "hold-to-reject", 14, 1, 500, LONG_TIMEOUT_MILLIS);
        holdFunds(prefix + "hold-within-participant", 6, 1, 200, LONG_TIMEOUT_MILLIS);
        updateAccount("beta", 15, "{'status':'open'}");
        changingIds.add(holdFunds(prefix + "hold-for-payee-closed-later", 7, 15, 100, LONG_TIMEOUT_MILLIS));
        updateAccount("beta", 15, "{'status':'closed'}");
        submitHold(prefix + "hold-for-missing-payee", 7, 98, 100, LONG_TIMEOUT_MILLIS, "payee_not_found");
        submitHold(prefix + "second-hold-for-missing-payee", 17, 99, 100, LONG_TIMEOUT_MILLIS, "payee_not_found");
        submitHold(prefix + "hold-for-closed-payee", 17, 5, 100, LONG_TIMEOUT_MILLIS, "payee_closed");
        submitHold(prefix + "hold-for-other-currency", 7, 13, 100, LONG_TIMEOUT_MILLIS, "currency_mismatch");
    }

    private void createApprovals(String prefix) throws Exception {
        // The second run leaves the URL unreachable, so that the first run's notices stay undelivered.
        if (prefix.isEmpty()) {
            setApprovalUrl("http://127.0.0.1:" + endpoint.getAddress().getPort() + "/");
            transferFunds("approved-by-endpoint", 21, 11, 100, "completed");
            holdFunds("approved-hold", 21, 11, 100, LONG_TIMEOUT_MILLIS);
            String declined = transferFunds("declined-by-endpoint", 21, 11, 666, "declined");
            waitUntil(() -> deliveredCancelIds.contains(declined));
            Thread.sleep(500);
            setApprovalUrl(UNREACHABLE_URL);
        }
        submitVerdict(startApproval("transfers", prefix + "approved-by-route", 21, 25_000), true, "completed");
        submitVerdict(startApproval("transfers", prefix + "declined-with-notice", 21, 25_000), false, "declined");
        waitForOutcome(startApproval("transfers", prefix + "expired-with-notice", 21, 1_000), "expired");
        startApproval("holds", prefix + "approving-hold", 21, LONG_TIMEOUT_MILLIS);
    }

    private void createExpiringSagas(String prefix) throws Exception {
        changingIds.add(startApproval("transfers", prefix + "expiring-approval", 27, 25_000));
        changingIds.add(holdFunds(prefix + "expiring-hold", 7, 11, 100, 25_000));
    }

    private void setApprovalUrl(String url) throws Exception {
        api.fetchJson(createWrite(OPERATOR, "PUT", "/v1/participants/gamma", null, "{'approval_url':'%s'}", url));
    }

    private String startApproval(String route, String key, long payer, long timeoutMillis) throws Exception {
        return submitKeyed(createWrite("gamma", "POST", "/v1/" + route + "?wait=accepted", key,
                "{'payer':%d,'payee':11,'amount':100,'timeout_ms':%d}", payer, timeoutMillis), "approving");
    }

    private void submitVerdict(String id, boolean approved, String outcome) throws Exception {
        long epoch = api.fetchJson("/v1/transfers/" + id).at("/steps/0/epoch").asLong();
        api.fetchJson(createWrite("gamma", "POST", "/v1/transfers/" + id + "/verdict", null, "{'approved':%b,'epoch':%d}", approved, epoch));
        waitForOutcome(id, outcome);
    }

    private void decideHold(String id, String decision, String body) throws Exception {
        sendAndRecordRetry(createWrite("beta", "POST", "/v1/transfers/" + id + "/" + decision, null, body));
    }

    private String transferFunds(String key, long payer, long payee, long amount, String outcome) throws Exception {
        return submitKeyed(createWrite(owners.get(payer), "POST", "/v1/transfers", key,
                "{'payer':%d,'payee':%d,'amount':%d}", payer, payee, amount), outcome);
    }

    private String holdFunds(String key, long payer, long payee, long amount, long timeoutMillis) throws Exception {
        return submitHold(key, payer, payee, amount, timeoutMillis, "held");
    }

    private String submitHold(String key, long payer, long payee, long amount, long timeoutMillis, String outcome) throws Exception {
        return submitKeyed(createWrite(owners.get(payer), "POST", "/v1/holds", key,
                "{'payer':%d,'payee':%d,'amount':%d,'timeout_ms':%d}", payer, payee, amount, timeoutMillis), outcome);
    }

    private void changeIssuance(String route, String key, long account, long amount, String outcome) throws Exception {
        submitKeyed(createWrite(OPERATOR, "POST", "/v1/accounts/" + account + "/" + route, key, "{'amount':%d}", amount), outcome);
    }

    private JsonNode sendAndRecordRetry(ApiRequest request) throws Exception {
        retries.add(request);
        return api.fetchJson(request);
    }

    /** Returns the id of a new transfer, whose reason, or else state, must be {@code outcome}. */
    private String submitKeyed(ApiRequest request, String outcome) throws Exception {
        JsonNode response = sendAndRecordRetry(request);
        JsonNode transfer = request.key() == null ? response.get("body") : response;
        String key = transfer.path("key").asText();
        String id = transfer.path("id").asText();
        checkCondition(getOutcome(transfer).equals(outcome) && (request.key() == null || request.key().replace("\"", "").equals(key))
                && !transferIds.containsValue(id), request + " got " + response + ", expected a new transfer with outcome=" + outcome);
        transferIds.put(key, id);
        return id;
    }

    private static String getOutcome(JsonNode transfer) {
        return transfer.path(transfer.hasNonNull("reason") ? "reason" : "state").asText();
    }

    private void waitForOutcome(String id, String outcome) throws Exception {
        waitUntil(() -> getOutcome(api.fetchJson("/v1/transfers/" + id)).equals(outcome));
    }

    private void sendConcurrentTransfers(long intervalMillis, BooleanSupplier condition) throws Exception {
        while (condition.getAsBoolean()) {
            sendConcurrentTransfer(createClient(random.nextInt(4)), "concurrent-" + concurrentRequests.size(), random.nextInt(CONCURRENT_ACCOUNT_COUNT));
            Thread.sleep(intervalMillis);
        }
    }

    private void sendConcurrentTransfer(ApiClient siteApi, String key, int payerIndex) {
        long payer = FIRST_CONCURRENT_ACCOUNT + payerIndex;
        long payee = FIRST_CONCURRENT_ACCOUNT + (payerIndex + 1 + random.nextInt(CONCURRENT_ACCOUNT_COUNT - 1)) % CONCURRENT_ACCOUNT_COUNT;
        long amount = 100L * (1 + random.nextInt(20));
        concurrentBalances.merge(payer, -(amount + 2 + amount / 100), Long::sum);
        concurrentBalances.merge(payee, amount, Long::sum);
        String template = "{'payer':%d,'payee':%d,'amount':%d}";
        concurrentRequests.add(createWrite(owners.get(payer), "POST", "/v1/transfers", key, template, payer, payee, amount));
        Thread.startVirtualThread(() -> {
            try {
                ApiResponse response = siteApi.sendOnce(createWrite(owners.get(payer), "POST", "/v1/transfers?wait=accepted", key, template, payer, payee, amount));
                if (response.status() == 200) {
                    acknowledgedIds.put(key, response.getBody().get("id").asText());
                }
            } catch (IOException | InterruptedException _) {
                // The crash leaves the outcome unknown.
            }
        });
    }

    private List<Exchange> recordExchanges() throws Exception {
        List<ApiRequest> requests = new ArrayList<>(retries);
        for (String id : transferIds.values()) {
            JsonNode transfer = api.fetchJson("/v1/transfers/" + id);
            long account = transfer.get(transfer.hasNonNull("payer") ? "payer" : "payee").asLong();
            requests.add(createGet(OPERATOR, "/v1/transfers/" + id));
            requests.add(createGet(owners.get(account), "/v1/transfers?payer=" + account + "&key="
                    + URLEncoder.encode(transfer.get("key").asText(), StandardCharsets.UTF_8).replace("+", "%20")));
            if (getOutcome(transfer).equals("completed") && transfer.hasNonNull("payee")) {
                requests.add(createGet(owners.get(transfer.get("payee").asLong()), "/v1/transfers/" + id));
            }
        }
        for (long account : owners.keySet().stream().filter(ClusterFixtureGenerator::isStable).toList()) {
            requests.add(createGet(owners.get(account), "/v1/accounts/" + account));
            for (String cursor = ""; cursor != null; ) {
                requests.add(createGet(owners.get(account), "/v1/accounts/" + account + "/entries?limit=7&cursor=" + cursor));
                cursor = api.fetchJson(requests.getLast()).path("next_cursor").textValue();
            }
        }
        Stream.of("/v1/currencies", "/v1/participants", "/v1/fees", "/v1/retention", "/v1/holds?account=31", "/v1/audit?deep=true").forEach(path -> requests.add(createGet(OPERATOR, path)));
        Stream.of("revoked", "revoked-admin", "beta", "viewer").forEach(caller -> requests.add(createGet(caller, "/v1/accounts/1")));
        List<Exchange> exchanges = new ArrayList<>();
        for (ApiRequest request : requests) {
            ApiResponse response = api.sendUntilDefinite(request);
            ObjectNode body = (ObjectNode) response.getBody();
            body.remove(List.of("detail", "in_flight"));
            body.path("currencies").forEach(totals -> ((ObjectNode) totals).retain("issued"));
            if (changingIds.contains(body.path("id").asText())) {
                body.remove(List.of("state", "reason", "fee", "captured_amount", "steps"));
            }
            exchanges.add(new Exchange(request, response.status(), body));
        }
        return exchanges;
    }

    private void writeExpectations(String fileName, List<Exchange> exchanges, Map<String, String> storedIds) throws IOException {
        MAPPER.writerWithDefaultPrettyPrinter().writeValue(
                Files.createDirectories(directory.resolve("expectations")).resolve(fileName).toFile(),
                new Expectations(Instant.now().plus(clockOffset).toEpochMilli(), tokens, signingSecret, keyPrefixes, transferIds, exchanges, eventCursors,
                        concurrentRequests.stream().map(request -> new ConcurrentTransfer(request, storedIds.get(request.key()))).toList(),
                        concurrentBalances));
    }

    private void checkCrashedFiles() throws IOException {
        List<String> logs = new ArrayList<>();
        for (ClusterFile.Node node : cluster.getNodes()) {
            StringBuilder log = new StringBuilder();
            List<String> checkpoints = new ArrayList<>();
            for (Path file : listFiles(node.dataDirectory())) {
                if (file.toString().endsWith(".wal")) {
                    log.append(Files.readString(file, StandardCharsets.ISO_8859_1));
                } else if (file.endsWith("checkpoint")) {
                    checkpoints.add(file.getParent().getFileName() + ":" + Files.size(file));
                }
            }
            logs.add(log.toString());
            checkCondition(Files.exists(node.dataDirectory().resolve("operator-tokens")), node.id() + " has not stored the operator tokens");
            System.out.printf("%s has checkpoints=%s and %d of the concurrent keys in its WAL%n", node.id(), checkpoints,
                    concurrentRequests.stream().filter(request -> log.indexOf(request.key()) >= 0).count());
            checkCondition(checkpoints.isEmpty() == node.site().compareTo("s4") >= 0, "only s1 to s3 must have checkpoints");
        }
        long uncommittedCount = concurrentRequests.stream()
                .filter(request -> request.key().startsWith("uncommitted-"))
                .filter(request -> logs.stream().filter(log -> log.contains(request.key())).count() == 1)
                .count();
        System.out.println(uncommittedCount + " transfers are in exactly one WAL");
        checkCondition(uncommittedCount > 0, "no WAL has an uncommitted tail");
    }

    private void writeArchive(Path archive) throws IOException {
        // Process ids and absolute paths mean nothing on another host.
        editJson(cluster.getDirectory().resolve("cluster.json"), root -> {
            root.retain("operator_token", "nodes");
            root.get("nodes").forEach(node -> ((ObjectNode) node).put("data_directory", node.get("id").asText() + "/data").remove("pid"));
        });
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
            output.setLevel(Deflater.BEST_COMPRESSION);
            for (Path file : listFiles(directory)) {
                String name = directory.relativize(file).toString();
                if (name.matches("(backup|expectations)/.*|cluster/(s.n1/(data|witness)/.*|s.n1/.*disk-witness|sagaledger.yaml|cluster.json)")) {
                    output.putNextEntry(new ZipEntry(name));
                    Files.copy(file, output);
                }
            }
        }
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private ApiClient createClient(int site) throws IOException {
        return new ApiClient(cluster.getNodes().get(site).url(), tokens);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plusSeconds(60);
        while (!condition.call()) {
            checkCondition(Instant.now().isBefore(deadline), "the condition did not hold within 60 s");
            Thread.sleep(50);
        }
    }

    private static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }
}
