package io.sagaledger.client;

import static io.sagaledger.client.OpenApiDocument.createExample;
import static io.sagaledger.client.OpenApiDocument.getContentSchema;
import static io.sagaledger.client.OpenApiDocument.getSchema;
import static io.sagaledger.client.OpenApiDocument.resolveReference;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.client.OpenApiDocument.ApiOperation;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails when openapi.yaml has an operation, parameter or field that the client lacks. Results are compared after {@link
 * ApiJson#format}, which is also the output of the commands with {@code --json}.
 */
@Timeout(60)
class OpenApiCoverageTest {
    private interface Call extends Function<SagaledgerClient, CompletableFuture<?>> {}

    private static final Map<String, ApiOperation> OPERATIONS = OpenApiDocument.getOperationsById();

    /** The transport, the message streams, the XML routes, which IsoProcessTest covers, and the routes of the operator's tools and of monitoring. */
    private static final Pattern PATHS_WITHOUT_METHOD = Pattern.compile(
            "/v1/(batch|iso20022)|.*/statement|/v1/(messages|backup|cluster).*|/(metrics|healthz|readyz|openapi.yaml)");

    private static final TimeRange RANGE = new TimeRange(Instant.EPOCH, Instant.EPOCH);
    private static final Alias.Name ALIAS = Alias.Name.ofEmail("name@example.com");
    private static final Account.Limits LIMITS = new Account.Limits(1L, 2L);
    private static final NewTransfer TRANSFER =
            new NewTransfer("key", 1, 2, 3, 4L, "reference", "EUR", Map.of("name", "value"), false);

    private static final EndpointChanges PULL = EndpointChanges.NONE
            .withDelivery(Participant.Delivery.PULL)
            .withApprovesDebits(true)
            .withApprovesCredits(true)
            .withBic("NORTDEFF")
            .withMessageFormat(Participant.MessageFormat.ISO20022)
            .withMaxStreams(2);

    /** By operationId, calls that together send every parameter and field. */
    private static final Map<String, List<Call>> CALLS = new TreeMap<>();

    static {
        addCalls("createAccount", client -> client.createAccount(new NewAccount(1, "EUR", "bank", 2, LIMITS)));
        addCalls("getAccount", client -> client.withLocalReads().getAccount(1));
        addCalls(
                "getAccounts",
                client -> client.withLocalReads().getAccounts(List.of(1L)),
                client -> client.listAccounts("bank", 1, "cursor"));
        addCalls(
                "updateAccount",
                client -> client.setAccountStatus(1, Account.Status.OPEN),
                client -> client.setAccountStatus(1, Account.Status.OPEN, 2),
                client -> client.setAccountLimits(1, LIMITS));
        addCalls("getPositions", client -> client.getPositions("bank"));
        addCalls("listWindows", client -> client.listWindows(1, "cursor"));
        addCalls("getWindow", client -> client.getWindow(1, "bank"));
        addCalls("closeWindow", client -> client.closeWindow(1));
        addCalls("getSettingsVersion", SagaledgerClient::getSettingsVersion);
        addCalls("getUsage", SagaledgerClient::getUsage);
        addCalls("listCurrencies", client -> client.withLocalReads().listCurrencies());
        addCalls("registerCurrency", client -> client.registerCurrency("PTS"));
        addCalls("unregisterCurrency", client -> client.unregisterCurrency("PTS"));
        addCalls(
                "exportBalances",
                client -> client.exportBalances(
                        new ExportQuery(0, new TimeRange(null, Instant.EPOCH), "bank").withCursor("cursor")));
        addCalls("createDeposit", client -> client.deposit(1, "key", 2));
        addCalls("createWithdrawal", client -> client.withdraw(1, "key", 2));
        addCalls("listEntries", client -> client.withLocalReads().listEntries(1, RANGE, 2, "cursor"));
        addCalls(
                "exportTransfers",
                client -> client.exportTransfers(new ExportQuery(0, RANGE, "bank", 2, "cursor", 3), 1L));
        addCalls(
                "exportEntries",
                client -> client.exportEntries(new ExportQuery(0, RANGE, "bank", 2, "cursor", 3), true));
        addCalls(
                "createTransfer",
                client -> client.createTransfer(TRANSFER),
                client -> client.startTransfer(TRANSFER),
                client -> client.createTransfer(TRANSFER.withTransactionId("id").withDeadline(Instant.EPOCH)),
                client -> client.createTransfer(TRANSFER.withPayerAlias(ALIAS).withPayeeAlias(ALIAS)));
        addCalls(
                "createHold",
                client -> client.createHold(TRANSFER.withVoidable(true)),
                client -> client.startHold(TRANSFER),
                client -> client.createHold(TRANSFER.withPayeeAlias(ALIAS)));
        var leg = new NewTransferGroup.Leg(1, 2, 3, "EUR");
        var group = new NewTransferGroup("key", List.of(leg, leg), 4L, "reference", TRANSFER.metadata());
        addCalls(
                "createTransferGroup",
                client -> client.createTransferGroup(group),
                client -> client.startTransferGroup(group));
        addCalls("getTransferGroup", client -> client.withLocalReads().getTransferGroup("id"));
        addCalls(
                "findTransfer",
                client -> client.withLocalReads().getTransferByKey(1, "key"),
                client -> client.getTransferByTransactionId("bank", "id"));
        addCalls("getTransfer", client -> client.withLocalReads().getTransfer("id"));
        addCalls("acceptTransfer", client -> client.acceptHold("id"), client -> client.acceptHold("id", 1));
        addCalls("rejectTransfer", client -> client.rejectHold("id", "AC04"));
        addCalls("voidTransfer", client -> client.voidHold("id"));
        addCalls(
                "submitVerdict",
                client -> client.submitVerdict("id", true, 1),
                client -> client.submitVerdict("id", ApprovalType.APPROVE_CREDIT, false, 1, "AC04"));
        addCalls(
                "createRefund",
                client -> client.createRefund("id", "key", 1, "MD06", 7_000L),
                client -> client.createRefund(
                        new NewRefund("id", "key", 1).withReference("reference").withMetadata(TRANSFER.metadata())));
        addCalls(
                "createRecall",
                client ->
                        client.createRecall(new NewRecall("id", "key", "FRAD", 1L, "reference", TRANSFER.metadata())));
        addCalls("listRecalls", client -> client.withLocalReads().listRecalls(new HoldFilter(1L, "bank"), 2, "cursor"));
        addCalls(
                "streamEvents",
                client -> client.listEvents("cursor", 1, true),
                client -> client.listEvents(
                        null, 1, EventSelection.ALL.withFrom(Instant.EPOCH).withPartition(1, 2)));
        addCalls("listLosses", client -> client.listLosses(1, "cursor"));
        addCalls("resolveLoss", client -> client.resolveLoss("id", 1L));
        addCalls("getAudit", client -> client.getAudit(true));
        addCalls("listParticipants", client -> client.withLocalReads().listParticipants());
        addCalls(
                "putParticipant",
                client -> client.setParticipantStatus("bank", Participant.Status.SUSPENDED),
                client -> client.setAccountIdRanges("bank", List.of(new Participant.IdRange(1, 2))),
                client -> client.putParticipant("bank", "url"),
                client -> client.putEndpoints("bank", PULL),
                client -> client.putEndpoints("bank", EndpointChanges.NONE.withCreditApprovalUrl("url")),
                client -> client.putParticipant("bank", "url", new Participant.Quotas(1L, 2L, 3L)));
        addCalls(
                "updateParticipant",
                client -> client.setParticipantStatus("bank", Participant.Status.ACTIVE),
                client -> client.setAccountIdRanges("bank", List.of(new Participant.IdRange(1, 2))),
                client -> client.setApprovalUrl("bank", "url"),
                client -> client.updateEndpoints("bank", PULL),
                client -> client.setCreditApprovalUrl("bank", "url"),
                client -> client.updateEndpoints("bank", EndpointChanges.NONE.withApprovalUrl("url")),
                client -> client.putQuotas("bank", new Participant.Quotas(1L, 2L, 3L)));
        addCalls(
                "putAvailability",
                client -> client.setAvailability("bank", false),
                client -> client.setAvailability("bank", true));
        addCalls("createAlias", client -> client.createAlias(ALIAS, 1));
        addCalls("lookupAlias", client -> client.withLocalReads().lookupAlias(ALIAS));
        addCalls("updateAlias", client -> client.updateAlias(ALIAS, 1));
        addCalls("deleteAlias", client -> client.deleteAlias(ALIAS));
        addCalls("listAliases", client -> client.withLocalReads().listAliases("bank", 1, "cursor"));
        addCalls("putCap", client -> client.putCap("bank", "EUR", 1));
        addCalls("deleteCap", client -> client.deleteCap("bank", "EUR"));
        addCalls("getCap", client -> client.getCap("bank", "EUR"));
        addCalls("listCaps", client -> client.listCaps("bank"));
        addCalls("bookSettlement", client -> client.bookSettlement("bank", "key", "EUR", 1, -2));
        addCalls("listSettlements", client -> client.listSettlements("bank", 1, "cursor"));
        addCalls("releaseHolds", client -> client.releaseHolds("bank"));
        addCalls("listHolds", client -> client.withLocalReads().listHolds(new HoldFilter(1L, "bank"), 2, "cursor"));
        addCalls("searchKey", client -> client.withLocalReads().searchKey("key", "bank", "cursor"));
        addCalls("getAccruedFees", client -> client.getAccruedFees("EUR"));
        addCalls("sweepFees", client -> client.sweepFees("EUR", 1, "key"));
        addCalls("getRetention", client -> client.withLocalReads().getRetention());
        addCalls(
                "putRetention",
                client -> client.putRetention(new RetentionUpdate()
                        .withKeyHours(1)
                        .withLocalHistoryHours(2)
                        .withHistoryDays(null)
                        .withArchiveUrl(null)));
        addCalls("createToken", client -> client.createToken("bank"));
        addCalls("revokeToken", client -> client.revokeToken("bank", 1));
        addCalls("listOperatorTokens", client -> client.withLocalReads().listOperatorTokens());
        addCalls("createOperatorToken", client -> client.createOperatorToken("support", OperatorToken.Role.VIEWER));
        addCalls("revokeOperatorToken", client -> client.revokeOperatorToken("support", 1));
        addCalls("listAuditLog", client -> client.listAuditLog(1, "cursor"));
        addCalls("rotateSigningSecret", client -> client.rotateSigningSecret("bank"));
        addCalls("retireSigningSecrets", client -> client.retireSigningSecrets("bank"));
        addCalls("listFees", client -> client.withLocalReads().listFees());
        addCalls("putFee", client -> client.putFee(new FeeSchedule("EUR", 1, 2)));
        addCalls("getStatus", SagaledgerClient::getStatus);
    }

    static List<String> listOperationIds() {
        return OPERATIONS.keySet().stream()
                .filter(id -> !PATHS_WITHOUT_METHOD
                        .matcher(OPERATIONS.get(id).pathTemplate())
                        .matches())
                .toList();
    }

    @Test
    void hasAMethodForEveryOperation() {
        assertThat(CALLS.keySet()).containsExactlyInAnyOrderElementsOf(listOperationIds());
    }

    @ParameterizedTest
    @MethodSource("listOperationIds")
    void sendsEveryInputAndKeepsEveryResultField(String operationId) throws IOException {
        ApiOperation operation = OPERATIONS.get(operationId);
        JsonNode example = createExample(getContentSchema(operation.definition().at("/responses/200")));
        Set<String> sentInputs = new TreeSet<>();
        try (var node = new MockNode(request -> new MockNode.Response(
                        200,
                        isVersionRead(operationId, request)
                                ? "{\"version\":1}"
                                : formatResponse(operationId, example)));
                var client = node.createClient()) {
            for (Call call : CALLS.get(operationId)) {
                JsonNode result = ApiJson.MAPPER.readTree(
                        ApiJson.format(call.apply(client).join()));
                assertThat(result).isEqualTo(getExpectedResult(operationId, example, result));
                node.getRequests().removeIf(request -> isVersionRead(operationId, request));
                sentInputs.addAll(listSentInputs(operation, node.getRequests().remove()));
            }
        }
        assertThat(sentInputs).containsExactlyInAnyOrderElementsOf(listDeclaredInputs(operation));
    }

    @Test
    void knowsEveryEnumValue() {
        assertThat((JsonNode) ApiJson.MAPPER.valueToTree(Transfer.State.values()))
                .containsExactlyInAnyOrderElementsOf(
                        resolveReference(getSchema("Transfer").at("/properties/state"))
                                .get("enum"));
        assertThat((JsonNode) ApiJson.MAPPER.valueToTree(Account.Status.values()))
                .containsExactlyInAnyOrderElementsOf(getSchema("AccountStatus").get("enum"));
    }

    @Test
    void keepsEveryFieldOfAProblem() throws IOException {
        ObjectNode problem = ((ObjectNode) createExample(getSchema("Problem"))).put("status", 400);
        try (var node = new MockNode(request -> new MockNode.Response(400, problem.toString()));
                var client = node.createClient()) {
            var failure = (SagaledgerException)
                    catchThrowable(client.getAccount(1)::join).getCause();
            assertThat(ApiJson.MAPPER
                            .createObjectNode()
                            .put("status", failure.getStatus())
                            .put("code", failure.getCode())
                            .put("detail", failure.getDetail())
                            .put("field", failure.getField()))
                    .isEqualTo(problem);
        }
    }

    @Test
    void toleratesUnknownFieldsAndEnumValues() throws IOException {
        String body = """
                {"id": "7", "state": "future", "status": "future", "kind": "future", "future": {"nested": [1]}}""";
        try (var node = new MockNode(request -> new MockNode.Response(200, body));
                var client = node.createClient()) {
            assertThat(client.getTransfer("7").join())
                    .extracting(Transfer::id, Transfer::kind, Transfer::state, Transfer::steps)
                    .containsExactly("7", "future", null, List.of());
            assertThat(client.getAccount(7).join().status()).isNull();
        }
    }

    /** Returns whether {@code request} is the read before a conditional update. */
    private static boolean isVersionRead(String operationId, MockNode.Request request) {
        return operationId.matches("(update|put|delete).*")
                && request.body().path("op").asText().matches("get_account|lookup_alias|get_settings_version");
    }

    private static void addCalls(String operationId, Call... calls) {
        CALLS.put(operationId, List.of(calls));
    }

    private static String formatResponse(String operationId, JsonNode example) {
        return operationId.equals("streamEvents")
                ? "{\"transfer\":%s}\n{\"cursor\":%s}\n".formatted(example.get("transfer"), example.get("cursor"))
                : example.toString();
    }

    /** The client returns an object whose only property is an array as a list. */
    private static JsonNode getExpectedResult(String operationId, JsonNode example, JsonNode result) {
        if (operationId.equals("streamEvents")) {
            ObjectNode page = ApiJson.MAPPER.createObjectNode().set("cursor", example.get("cursor"));
            page.putArray("transfers").add(example.get("transfer"));
            return page;
        }
        if (operationId.equals("getAccounts") && result.isArray()) {
            // A read by ids has no cursor.
            return example.get("accounts");
        }
        return result.isArray() && example.size() == 1 ? example.elements().next() : example;
    }

    private static List<String> listDeclaredInputs(ApiOperation operation) {
        List<String> names = new ArrayList<>();
        for (JsonNode parameter : operation.definition().path("parameters")) {
            names.add(resolveReference(parameter)
                    .get("name")
                    .asText()
                    .replace("Idempotency-Key", "key")
                    .replace("If-Match", "if_match"));
        }
        JsonNode bodySchema = getContentSchema(operation.definition().path("requestBody"));
        if (!bodySchema.isMissingNode()) {
            names.addAll(listFieldNames("", createExample(bodySchema)));
        }
        return names;
    }

    /** Also checks that the request is valid for {@code operation}. */
    private static List<String> listSentInputs(ApiOperation operation, MockNode.Request request) {
        List<String> names = listFieldNames("", request.body());
        if (names.remove("op")) {
            JsonNode lineProperties = getSchema("BatchLine").get("properties");
            assertThat(lineProperties.at("/op/enum")).contains(request.body().get("op"));
            assertThat(request.body().properties()).allMatch(field -> lineProperties.has(field.getKey()));
            return names;
        }
        Pattern pathParameter = Pattern.compile("\\{(\\w+)}");
        assertThat(request.method()).isEqualToIgnoringCase(operation.method());
        assertThat(request.url().getPath())
                .matches(pathParameter.matcher(operation.pathTemplate()).replaceAll("[^/]+"));
        pathParameter.matcher(operation.pathTemplate()).results().forEach(match -> names.add(match.group(1)));
        if (request.url().getQuery() != null) {
            Arrays.stream(request.url().getQuery().split("&", -1))
                    .forEach(pair -> names.add(pair.substring(0, pair.indexOf('='))));
        }
        return names;
    }

    private static List<String> listFieldNames(String prefix, JsonNode object) {
        List<String> names = new ArrayList<>();
        object.forEachEntry((name, value) -> {
            names.add(prefix + name);
            names.addAll(listFieldNames(prefix + name + ".", value));
        });
        return names;
    }
}
