package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.TRANSFER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Losses;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.loss.EndLossBooking;
import io.sagaledger.model.operation.loss.ListLosses;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.ListFees;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.routing.Reply;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoutesTest extends GatewayTestBase {
    /** A single request, the fields that the equivalent batch line adds to the body, and the request that both become. */
    private record Example(String route, String body, String batchFields, Request expectedRequest) {}

    private static final String ID_FIELD = ",'id':'" + TRANSFER_ID.toApiString() + "'";
    private static final List<Example> EXAMPLES = List.of(
            new Example(
                    "POST /v1/accounts",
                    "'id':1,'currency':'EUR','participant':'bank','opening_balance':0,'limits':{'daily':9}",
                    "'create_account'",
                    new CreateAccount(1, "EUR", "bank", 0, new Limits(0, 9))),
            new Example("GET /v1/accounts/1", "", "'get_account','id':1", new GetAccount(1, true)),
            new Example(
                    "GET /v1/accounts/1?consistency=local",
                    "",
                    "'get_account','id':1,'consistency':'local'",
                    new GetAccount(1, false)),
            new Example(
                    "PATCH /v1/accounts/1",
                    "'status':'frozen'",
                    "'update_account','id':1",
                    new UpdateAccount(1, AccountStatus.FROZEN, null)),
            new Example(
                    "PATCH /v1/accounts/1",
                    "'limits':{}",
                    "'update_account','id':1",
                    new UpdateAccount(1, null, Limits.NONE)),
            new Example(
                    "POST /v1/accounts/1/deposits",
                    "'amount':9007199254740991",
                    "'deposit','id':1,'key':'key'",
                    new Deposit(1, "key", 9007199254740991L)),
            new Example(
                    "POST /v1/accounts/1/withdrawals",
                    "'amount':5",
                    "'withdraw','id':1,'key':'key'",
                    new Withdraw(1, "key", 5)),
            new Example(
                    "GET /v1/accounts/1/entries?limit=&cursor=",
                    "",
                    "'list_entries','id':1,'cursor':null",
                    new ListEntries(1, 100, 0, true)),
            new Example(
                    "GET /v1/accounts/1/entries?limit=2&cursor=42",
                    "",
                    "'list_entries','id':1,'limit':2,'cursor':'42'",
                    new ListEntries(1, 2, 42, true)),
            new Example(
                    "POST /v1/transfers",
                    "'payer':1,'payee':2,'amount':5",
                    "'create_transfer','key':'key'",
                    new CreateTransfer(1, "key", 2, 5, 10_000, null, false, true)),
            new Example(
                    "POST /v1/transfers?wait=accepted",
                    "'payer':1,'payee':2,'amount':5,'timeout_ms':25000,'reference':'5 €'",
                    "'create_transfer','key':'key','wait':'accepted'",
                    new CreateTransfer(1, "key", 2, 5, 25_000, "5 €", false, false)),
            new Example(
                    "POST /v1/holds",
                    "'payer':1,'payee':2,'amount':5,'timeout_ms':7776000000",
                    "'create_hold','key':'key'",
                    new CreateTransfer(1, "key", 2, 5, 7_776_000_000L, null, true, true)),
            new Example(
                    "POST " + TRANSFER_PATH + "/accept",
                    "",
                    "'accept_transfer'" + ID_FIELD,
                    new AcceptHold(TRANSFER_ID, 0)),
            new Example(
                    "POST " + TRANSFER_PATH + "/accept",
                    "'amount':4",
                    "'accept_transfer'" + ID_FIELD,
                    new AcceptHold(TRANSFER_ID, 4)),
            new Example(
                    "POST " + TRANSFER_PATH + "/reject",
                    "",
                    "'reject_transfer'" + ID_FIELD,
                    new RejectHold(TRANSFER_ID)),
            new Example(
                    "POST " + TRANSFER_PATH + "/verdict",
                    "'approved':false,'epoch':7",
                    "'submit_verdict'" + ID_FIELD,
                    new SubmitVerdict(TRANSFER_ID, false, 7)),
            new Example(
                    "POST " + TRANSFER_PATH + "/refunds",
                    "'amount':4",
                    "'create_refund','key':'key'" + ID_FIELD,
                    new CreateRefund(2, "key", 1, 4, TRANSFER_ID, 400, FakeBackend.TIME_MILLIS)),
            new Example(
                    "GET " + TRANSFER_PATH, "", "'get_transfer'" + ID_FIELD, new GetTransfer(TRANSFER_ID, true, true)),
            new Example(
                    "GET /v1/transfers?payer=1&key=a;b%2B%C3%A9",
                    "",
                    "'get_transfer','payer':1,'key':'a;b+é'",
                    new FindTransfer(1, PackedKey.of("a;b+é"), true, true)),
            new Example("GET /v1/audit?deep=true", "", null, new GetAudit(true)),
            new Example("GET /v1/participants", "", null, new GetSettings(true)),
            new Example("DELETE /v1/participants/bank/tokens/3", "", null, new RevokeToken("bank", 3)),
            new Example("GET /v1/fees?consistency=local", "", null, new ListFees(false)),
            new Example(
                    "PUT /v1/fees/EUR",
                    "'fixed':0,'basis_points':25",
                    null,
                    new PutFee("EUR", new Settings.FeeSchedule(0, 25))));

    @Test
    void translatesSingleRequests() throws Exception {
        for (Example example : EXAMPLES) {
            String body = example.body().isEmpty() ? "" : "{" + example.body() + "}";

            assertThat(sendAsOperator(example.route(), body).status())
                    .as(example.route())
                    .isEqualTo(200);
            assertThat(backend.requests).last().isEqualTo(example.expectedRequest());
            if (!body.isEmpty()) {
                var request = buildRequest(null, example.route(), body).build();
                OpenApiValidator.checkRequest(request.method(), request.uri().getPath(), MAPPER.readTree(toJson(body)));
            }
        }
    }

    @Test
    void translatesBatchLinesToTheSameRequests() throws Exception {
        DuplexClient batch = openStream(true, FakeBackend.OPERATOR_TOKEN, HttpMethod.POST, "/v1/batch");
        for (Example example : EXAMPLES) {
            if (example.batchFields() != null) {
                batch.writeJson("{" + example.body() + (example.body().isEmpty() ? "" : ",") + "'op':"
                        + example.batchFields() + "}\n");

                assertThat(batch.readLine().get("status").asInt())
                        .as(example.route())
                        .isEqualTo(200);
                assertThat(backend.requests).last().isEqualTo(example.expectedRequest());
            }
        }
    }

    @Test
    void readsTheExpectedVersionFromIfMatch() throws Exception {
        Map<String, Long> versionsByHeader = Map.of("3", 3L, "\"0\"", 0L, "*", UpdateAccount.ANY_VERSION);
        for (var entry : versionsByHeader.entrySet()) {
            assertThat(sendConditionalUpdate(entry.getKey()).status()).isEqualTo(200);
            assertThat(backend.requests).last().isEqualTo(new UpdateAccount(1, null, null, entry.getValue()));
        }
        for (String header : List.of("", "\"3", "W/\"3\"", "3, 4", "-1")) {
            assertThat(sendConditionalUpdate(header).getText("field")).isEqualTo("If-Match");
        }
    }

    private Reply sendConditionalUpdate(String ifMatch) throws Exception {
        return sendRequest(buildRequest(FakeBackend.OPERATOR_TOKEN, "PATCH /v1/accounts/1", "{}")
                .header("If-Match", ifMatch));
    }

    @Test
    void listsTheAccountsOfAllShardsUnlessIdsIsPresent() throws Exception {
        assertThat(sendAsOperator("GET /v1/accounts?participant=&cursor=", "")
                        .body()
                        .findValuesAsText("id"))
                .containsExactly("1", "2", "3");
        assertThat(sendAsOperator("GET /v1/accounts?ids=", "").getText("field")).isEqualTo("ids");
        assertThat(sendAsOperator("GET /v1/accounts?ids=1&limit=1", "").getText("field"))
                .isEqualTo("limit");
    }

    @Test
    void listsAndResolvesALoss() throws Exception {
        var loss = new Losses.Transfer(TRANSFER_ID, false, 2, "EUR", 30, 0, 1, 1, 2);
        backend.override = request -> switch (request) {
            case ListLosses _ -> new Response.LossPage(List.of(new Losses.Listing(loss, "bank", null)), 9);
            case BeginLossBooking _, EndLossBooking _ -> new Response.LossBooking(1, "booking", 30);
            default -> null;
        };

        assertThat(sendAsOperator("GET /v1/losses", "").body().toString())
                .endsWith(toJson("'payer':1,'payer_participant':'bank'}],'next_cursor':'9'}"));
        assertThat(sendAsOperator("POST /v1/losses/" + TRANSFER_ID.toApiString() + "/resolve", "")
                        .status())
                .isEqualTo(200);
        assertThat(backend.requests)
                .endsWith(new BookLoss(1, "booking", 30), new EndLossBooking(TRANSFER_ID, "booking", true));
    }

    @Test
    void rendersTransferFields() throws Exception {
        JsonNode transfer = sendAsOperator("POST /v1/transfers", TRANSFER_BODY).body();

        assertThat(transfer.toString()).startsWith(toJson("""
                {'id':'1-7-0000000000001234','kind':'transfer','key':'key','payer':1,'payee':2,\
                'payer_participant':'bank','payee_participant':'payee-bank','amount':500,'fee':3,\
                'currency':'EUR','state':'completed','captured_amount':400,'refunded_amount':0,'reason':null,'reason_code':null,\
                'deadline':'2027-01-08T03:04:05.067Z',\
                'steps':[{'name':'hold','site':'s2','epoch':7,'time':'2027-01-08T03:04:05.067Z'}"""));
    }

    @Test
    void readsEachAccountOnceInTheLongestMultiAccountRead() throws Exception {
        String ids = IntStream.range(0, 1_000)
                .mapToObj(index -> Long.toString(Fields.MAX_INTEGER - index % 999))
                .collect(Collectors.joining("%2C"));

        assertThat(sendAsOperator("GET /v1/accounts?ids=" + ids, "").body().get("accounts"))
                .hasSize(999);
    }

    @Test
    void storesOnlyTheHashOfANewTokenAndAcceptsTheToken() throws Exception {
        assertThat(sendAsOperator("PUT /v1/participants/bank", "{}").getText("signing_secret"))
                .isEqualTo("secret");
        Reply created = sendAsOperator("POST /v1/participants/bank/tokens", "");

        assertThat(created.getText("id")).isEqualTo("9");
        assertThat(backend.requests)
                .last()
                .isEqualTo(new CreateToken("bank", Tokens.hashToken(created.getText("token"))));
        assertThat(sendRequest(created.getText("token"), "GET /v1/accounts/1", "")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void reportsStatusAndProbesWithoutAQuorum() throws Exception {
        assertThat(sendRequest(null, "GET /readyz", "").status()).isEqualTo(200);
        backend.hasQuorum = false;

        JsonNode status = sendAsOperator("GET /v1/status", "").body();
        assertThat(status.get("has_quorum").asBoolean()).isFalse();
        assertThat(status.get("shards").findValuesAsText("owner")).containsExactly("s3", "null");
        assertThat(status.get("sites").findValuesAsText("owned_shards")).containsExactly("0", "0", "1", "0", "0");
        assertThat(sendRequest(null, "GET /readyz", "").status()).isEqualTo(503);
        assertThat(sendRequest(null, "GET /healthz", "").status()).isEqualTo(200);
        assertThat(sendUnchecked(buildRequest(null, "HEAD /healthz", "")).statusCode())
                .isEqualTo(200);
    }

    @Test
    void mapsEveryErrorCodeToAProblem() throws Exception {
        for (ErrorCode code : ErrorCode.values()) {
            backend.override = _ -> new Response.Problem(code, "detail");

            Reply reply = sendAsOperator("POST /v1/transfers", TRANSFER_BODY);

            assertThat(reply.status()).isEqualTo(code.getHttpStatus());
            assertThat(reply.getText("code")).isEqualToIgnoringCase(code.name());
            assertThat(reply.headers().firstValue("Retry-After").isPresent())
                    .isEqualTo(code.getHttpStatus() == 429 || code == ErrorCode.NO_QUORUM);
        }
    }

    @Test
    void rendersEveryReason() throws Exception {
        for (Reason reason : Reason.values()) {
            backend.override = _ -> FakeBackend.createTransfer("key", TransferState.COMPENSATED, -1, reason);

            assertThat(sendAsOperator("GET " + TRANSFER_PATH, "").getText("reason"))
                    .isEqualToIgnoringCase(reason.name());
        }
    }

    @Test
    void reportsCatchUpOnlyToProbeThatAsksForIt() throws Exception {
        backend.caughtUp = false;

        assertThat(sendAsOperator("GET /readyz", "").status()).isEqualTo(200);
        assertThat(sendAsOperator("GET /readyz?caught_up=true", "").status()).isEqualTo(503);
        assertThat(sendAsOperator("GET /readyz?caught_up=yes", "").status()).isEqualTo(400);
    }

    @Test
    void reportsASlowNodeAsCaughtUpButNotReady() throws Exception {
        backend.slow = true;

        assertThat(sendAsOperator("GET /readyz", "").status()).isEqualTo(503);
        assertThat(sendAsOperator("GET /readyz?caught_up=true", "").status()).isEqualTo(200);
    }

    @Test
    void distinguishesUnknownPathsFromUnknownMethods() throws Exception {
        assertThat(sendAsOperator("GET /v1/transfer", "").getText("code")).isEqualTo("route_not_found");
        assertThat(sendAsOperator("DELETE /v1/accounts/1", "").headers().firstValue("Allow"))
                .contains("GET, PATCH");
    }

    @Test
    void servesMetricsExtraRoutesAndTheOpenApiFile() throws Exception {
        sendAsOperator("POST /v1/transfers", TRANSFER_BODY);

        assertThat(sendUnchecked(buildRequest(FakeBackend.OPERATOR_TOKEN, "GET /metrics", ""))
                        .body()
                        .lines())
                .contains(
                        "node_metric 1.0",
                        "sagaledger_gateway_results_total{status=\"200\"} 1.0",
                        "sagaledger_gateway_outstanding_operations 0.0",
                        "sagaledger_gateway_connections 1.0",
                        "sagaledger_gateway_transfer_duration_seconds_bucket{le=\"30.0\"} 1",
                        "sagaledger_gateway_transfer_duration_seconds_bucket{le=\"+Inf\"} 1",
                        "sagaledger_gateway_transfer_duration_seconds_count 1");
        HttpResponse<String> echo = sendUnchecked(buildRequest(FakeBackend.OPERATOR_TOKEN, "POST /echo/csv", "a,b"));
        assertThat(echo.body()).isEqualTo("a,b");
        assertThat(echo.headers().firstValue("Content-Type")).contains("text/csv");
        assertThat(sendUnchecked(buildRequest(null, "GET /openapi.yaml", "")).body())
                .startsWith("openapi: 3");
    }

    @Test
    void openApiFileListsEveryParameterAndBodyField() {
        for (Operation operation : Operation.ALL) {
            JsonNode documented = OpenApiValidator.findOperation(
                    operation.route().getMethod(), operation.route().getPathPattern());
            Set<String> names = new HashSet<>();
            documented
                    .path("parameters")
                    .forEach(parameter -> names.add(OpenApiValidator.resolveReference(parameter)
                            .get("name")
                            .asText()
                            .replace("Idempotency-Key", "key")
                            .replace("If-Match", "if_match")));
            OpenApiValidator.resolveReference(documented.at("/requestBody/content/application~1json/schema"))
                    .path("properties")
                    .fieldNames()
                    .forEachRemaining(names::add);
            FieldSet fields =
                    operation.route().parameterFields().union(operation.route().bodyFields());
            Stream<String> implementedNames =
                    Arrays.stream(Field.values()).filter(fields::contains).map(Field::getName);

            assertThat(implementedNames.filter(name -> !name.contains(".")))
                    .as(operation.route().methodAndPath())
                    .hasSameElementsAs(names);
        }
    }
}
