package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static io.sagaledger.gateway.FakeBackend.UNRELATED_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorizationTest extends GatewayTestBase {
    private static final Response.Transfer HELD_TRANSFER =
            FakeBackend.createTransfer("key", TransferState.HELD, 2, null);
    private static final Settings SETTINGS_WITH_NEW_TOKEN =
            FakeBackend.createSettings(2, Map.of(Tokens.hashToken("new"), new Principal(1, 4)));

    @Test
    void requiresATokenOnEveryRouteThatIsNotPublic() throws Exception {
        for (var path : OpenApiValidator.DOCUMENT.get("paths").properties()) {
            if (path.getKey().matches("/v1/(backup|cluster).*")) {
                // The server module adds these routes, and OperatorRoutesTest checks their authorization.
                continue;
            }
            for (var method : path.getValue().properties()) {
                if (!method.getValue().has("security")) {
                    String route = method.getKey().toUpperCase(Locale.ROOT) + " "
                            + path.getKey().replaceAll("\\{\\w+}", "1");
                    assertThat(sendRequest(null, route, "").headers().firstValue("WWW-Authenticate"))
                            .as(route)
                            .contains("Bearer");
                    assertThat(sendRequest("unknown", route, "").status())
                            .as(route)
                            .isEqualTo(401);
                    if (method.getValue().get("summary").asText().endsWith("(operator)")) {
                        assertThat(sendRequest(PAYER_TOKEN, route, "").status())
                                .as(route)
                                .isEqualTo(403);
                    }
                }
            }
        }
        assertThat(backend.requests).containsOnly(new GetSettings(true, FakeBackend.INITIAL_SETTINGS.version()));
    }

    @Test
    void participantCannotIssueMoneyInABatch() throws Exception {
        DuplexClient batch = openStream(false, PAYER_TOKEN, HttpMethod.POST, "/v1/batch");
        batch.writeJson("""
                {'op':'deposit','id':1,'key':'a','amount':5}
                {'op':'withdraw','id':1,'key':'a','amount':5}
                {'op':'sweep_fees','account':1,'currency':'EUR','key':'a'}
                """);
        batch.endRequest();

        assertThat(batch.countRemainingLines("forbidden")).isEqualTo(3);
        assertThat(backend.requests).isEmpty();
    }

    @Test
    void verifiesAnUnknownTokenWithAReadThatStartsAfterTheRequest() throws Exception {
        sendRequest(null, "GET /healthz", "");
        backend.deferredRequests = GetSettings.class::isInstance;
        var earlier = client.sendAsync(
                buildRequest("unknown", "GET /v1/accounts/1", "").build(), HttpResponse.BodyHandlers.ofString());
        Runnable staleResponse = backend.deferredResponses.take();
        backend.confirmedSettings = SETTINGS_WITH_NEW_TOKEN;

        var later = client.sendAsync(
                buildRequest("new", "PATCH /v1/accounts/1", "{'status':'open'}").build(),
                HttpResponse.BodyHandlers.ofString());
        sendRequest(null, "GET /healthz", "");
        staleResponse.run();
        backend.deferredResponses.take().run();

        assertThat(earlier.get().statusCode()).isEqualTo(401);
        assertThat(later.get().statusCode()).isEqualTo(200);
        assertThat(backend.requests).last().isEqualTo(new UpdateAccount(1, AccountStatus.OPEN, null));
    }

    @Test
    void answersNoQuorumIfAnUnknownTokenCannotBeVerified() throws Exception {
        backend.override = _ -> new Response.Problem(ErrorCode.OUTCOME_UNKNOWN, "timeout");

        assertThat(sendRequest("new", "POST /v1/transfers", TRANSFER_BODY).getText("code"))
                .isEqualTo("no_quorum");
    }

    @Test
    void submitsADecisionWithoutAReadThatAnOverloadCouldRefuse() throws Exception {
        backend.override = request ->
                request.getWorkClass() == WorkClass.DECISION ? null : new Response.Problem(ErrorCode.OVERLOADED, "");

        for (String decision : List.of("/accept", "/reject", "/void")) {
            assertThat(sendRequest(PAYEE_TOKEN, "POST " + TRANSFER_PATH + decision, "{}")
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void onlyThePayeeRefunds() throws Exception {
        String route = "POST " + TRANSFER_PATH + "/refunds";
        assertThat(sendRequest(PAYER_TOKEN, route, "{'amount':1}").status()).isEqualTo(403);
        assertThat(sendRequest(PAYEE_TOKEN, route, "{'amount':1}").status()).isEqualTo(200);
        backend.override = request -> request instanceof GetRefundOriginal ? HELD_TRANSFER : null;
        assertThat(sendRequest(PAYER_TOKEN, route, "{'amount':1}").status()).isEqualTo(403);
        assertThat(sendRequest(PAYEE_TOKEN, route, "{'amount':1}").status()).isEqualTo(409);
        assertThat(backend.requests).filteredOn(CreateRefund.class::isInstance).hasSize(1);
    }

    @Test
    void onlyThePayeeRetriesARefundWhoseOriginalIsNotRetained() throws Exception {
        String route = "POST " + TRANSFER_PATH + "/refunds";
        var notFound = new Response.Problem(ErrorCode.TRANSFER_NOT_FOUND, "");
        List<Response> responsesByShard = new CopyOnWriteArrayList<>(List.of(notFound, notFound, notFound));
        backend.override = request -> switch (request) {
            case GetRefundOriginal _ -> notFound;
            case FindRefundPayer find -> responsesByShard.get(find.shard());
            default -> null;
        };
        assertThat(getStatusByRole(route, "{'amount':1}")).containsOnly(404);

        responsesByShard.set(0, new Response.Problem(ErrorCode.NO_QUORUM, ""));
        assertThat(getStatusByRole(route, "{'amount':1}")).containsOnly(503);

        responsesByShard.set(1, new Response.RefundTotal(2, 1, 0));
        assertThat(sendRequest(PAYEE_TOKEN, route, "{'amount':1}").status()).isEqualTo(200);
        Function<Request, Response> search = backend.override;
        backend.override = request ->
                request instanceof FindTransfer ? new Response.Problem(ErrorCode.FORBIDDEN, "") : search.apply(request);
        assertThat(sendRequest(UNRELATED_TOKEN, route, "{'amount':1}").status()).isEqualTo(404);
        assertThat(backend.requests).filteredOn(CreateRefund.class::isInstance).hasSize(1);
    }

    @Test
    void refusesRefundOfARefundUnlessItIsARetry() throws Exception {
        String route = "POST " + TRANSFER_PATH + "/refunds";
        Response refund = FakeBackend.createTransfer(TransferKind.REFUND, "key", TransferState.COMPLETED, 2, null);
        backend.override = request -> request instanceof GetRefundOriginal
                ? refund
                : request instanceof FindTransfer ? Problems.TRANSFER_NOT_FOUND : null;
        assertThat(sendRequest(PAYEE_TOKEN, route, "{'amount':1}").getText("code"))
                .isEqualTo("invalid_state");
        assertThat(backend.requests).noneMatch(CreateRefund.class::isInstance);

        backend.override = request -> request instanceof GetRefundOriginal ? refund : null;
        assertThat(sendRequest(PAYEE_TOKEN, route, "{'amount':1}").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "operator-token,TRANSFER,key",
        "payer-token,TRANSFER,key",
        "payee-token,TRANSFER,",
        "payee-token,HOLD,",
        "payee-token,DEPOSIT,",
        "payer-token,WITHDRAWAL,"
    })
    void showsKeyOnlyToItsSenderAndTheOperator(String token, TransferKind kind, String expected) throws Exception {
        Response.Transfer transfer = FakeBackend.createTransfer(kind, "key", TransferState.COMPLETED, 2, null);
        backend.events.getFirst().add(transfer);
        backend.override = request -> switch (request) {
            case Request.ForTransfer _ -> transfer;
            case ListHolds list when list.shard() == 1 -> new Response.HoldPage(List.of(transfer), 0);
            default -> null;
        };
        DuplexClient batch = openStream(false, token, HttpMethod.POST, "/v1/batch");
        batch.writeJson("{'op':'reject_transfer','id':'" + transfer.id().toApiString() + "'}\n");

        List<JsonNode> outputs = new ArrayList<>(openStream(false, token, HttpMethod.GET, "/v1/events?follow=false")
                .readRemainingLines());
        outputs.add(batch.readLine());
        for (String route : List.of("GET " + TRANSFER_PATH, "POST " + TRANSFER_PATH + "/accept", "GET /v1/holds")) {
            outputs.add(sendRequest(token, route, "").body());
        }

        assertThat(outputs.stream()
                        .flatMap(output -> output.findValues("key").stream())
                        .map(JsonNode::textValue))
                .hasSize(5)
                .containsOnly(expected);
    }

    @Test
    void confirmsLocalReadsThatAreTooStale() throws Exception {
        backend.override =
                request -> request instanceof GetRefundOriginal read && !read.confirmed() ? HELD_TRANSFER : null;
        assertThat(sendRequest(PAYEE_TOKEN, "POST " + TRANSFER_PATH + "/refunds", "{'amount':1}")
                        .status())
                .isEqualTo(200);
    }

    /** Returns the statuses for the payer's, the payee's and an unrelated participant. */
    private List<Integer> getStatusByRole(String route, String body) throws Exception {
        return List.of(
                sendRequest(PAYER_TOKEN, route, body).status(),
                sendRequest(PAYEE_TOKEN, route, body).status(),
                sendRequest(UNRELATED_TOKEN, route, body).status());
    }
}
