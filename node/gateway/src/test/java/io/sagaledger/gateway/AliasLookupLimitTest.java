package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.GetAccountProfile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AliasLookupLimitTest extends GatewayTestBase {
    private static final int GUESS_COUNT = 500;

    @ParameterizedTest
    @CsvSource({"delete, FORBIDDEN", "delete, ALIAS_NOT_FOUND", "update, FORBIDDEN", "update, ALIAS_NOT_FOUND"})
    void countsARefusedChangeAsALookup(String action, ErrorCode code) throws Exception {
        GatewayLimits limits = GatewayLimits.DEFAULT;
        restartGateway(
                new GatewayLimits(
                        limits.maxBodyBytes(),
                        limits.maxLineBytes(),
                        limits.maxConnections(),
                        limits.idleTimeoutMillis(),
                        limits.maxOutstandingOperations(),
                        limits.participantOperationsPerSecond(),
                        1),
                null);
        backend.override = request -> request instanceof Request.ForAlias
                ? new Response.Problem(code, "refused")
                : request instanceof GetAccountProfile ? new Response.AccountProfile("EUR", 1) : null;
        String line = "{'op':'%s_alias','type':'email','value':'a@example.com'%s}\n"
                .formatted(action, action.equals("update") ? ",'account':1" : "");

        String results = sendUnchecked(
                        buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", line.repeat(GUESS_COUNT)))
                .body();

        // The burst is 10, and the timeout of this test allows 120 more.
        long answeredCount =
                results.lines().filter(result -> result.contains("refused")).count();
        assertThat(answeredCount).isBetween(10L, 131L);
        assertThat(results.lines().filter(result -> result.contains("participant_alias_lookups_per_s")))
                .hasSize(GUESS_COUNT - (int) answeredCount);
    }
}
