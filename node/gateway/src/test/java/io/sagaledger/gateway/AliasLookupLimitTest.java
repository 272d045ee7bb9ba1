package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.GetAccountProfile;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AliasLookupLimitTest extends GatewayTestBase {
    private static final int GUESS_COUNT = 500;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsOnlyTheLookupsOfOtherParticipantsAliases(boolean isOwn) throws Exception {
        limitLookups();
        String holder = isOwn ? backend.getSettings().participantsById().get(1).name() : null;
        backend.override = request ->
                request instanceof Request.ForAlias read ? new Response.Alias(read.alias(), 1, holder, 1) : null;
        String line = "{'op':'lookup_alias','type':'email','value':'a@example.com'}\n";

        String results = sendUnchecked(
                        buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", line.repeat(GUESS_COUNT)))
                .body();

        assertThat(results.lines().filter(result -> result.contains("version")).count())
                .isBetween(isOwn ? GUESS_COUNT : 10L, isOwn ? GUESS_COUNT : 131L);
    }

    @ParameterizedTest
    @CsvSource({"delete, FORBIDDEN", "delete, ALIAS_NOT_FOUND", "update, FORBIDDEN", "update, ALIAS_NOT_FOUND"})
    void countsARefusedChangeAsALookup(String action, ErrorCode code) throws Exception {
        limitLookups();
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsRefusedCreationsOnlyWhileAMissLeavesNoAlias(boolean isAtQuota) throws Exception {
        limitLookups();
        String lines = "{'op':'create_alias','type':'email','value':'a@example.com','account':1}\n".repeat(GUESS_COUNT);
        long answeredCount = 0;

        for (ErrorCode code :
                List.of(isAtQuota ? ErrorCode.QUOTA_EXCEEDED : ErrorCode.ALIAS_EXISTS, ErrorCode.ALIAS_EXISTS)) {
            backend.override = request -> request instanceof Request.ForAlias
                    ? new Response.Problem(code, "refused")
                    : request instanceof GetAccountProfile ? new Response.AccountProfile("EUR", 1) : null;
            answeredCount += sendUnchecked(buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", lines))
                    .body()
                    .lines()
                    .filter(result -> result.contains("refused"))
                    .count();
        }

        assertThat(answeredCount).isBetween(isAtQuota ? 10L : 2 * GUESS_COUNT, isAtQuota ? 131L : 2 * GUESS_COUNT);
    }

    private void limitLookups() throws Exception {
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
    }
}
