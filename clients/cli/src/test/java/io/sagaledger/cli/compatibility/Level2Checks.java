package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.OPERATOR;
import static io.sagaledger.cli.compatibility.ApiRequest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Adds the state that only a fixture of level 2 has to {@link StoredStateChecks}. */
interface Level2Checks {
    ApiClient getApi();

    Instant getStoredTime();

    void assertRemembersKeysAt(Instant time) throws Exception;

    /** The participant {@code delta} has one account and one open hold, and a quota of two of each. */
    @Test
    default void enforcesStoredQuotasWithStoredUsage() throws Exception {
        String account = "{'id':%d,'currency':'EUR'}";
        getApi().fetchJson(createWrite("delta", "POST", "/v1/accounts", null, account, 32));
        assertExceedsQuota(createWrite("delta", "POST", "/v1/accounts", null, account, 33));

        String hold = "{'payer':31,'payee':11,'amount':100,'timeout_ms':3600000}";
        getApi().fetchJson(createWrite("delta", "POST", "/v1/holds", "second-hold", hold));
        assertExceedsQuota(createWrite("delta", "POST", "/v1/holds", "third-hold", hold));
    }

    @Test
    default void sweepsStoredFees() throws Exception {
        long accruedAmount =
                getApi().fetchJson("/v1/fees/EUR/accrued").get("amount").asLong();
        long balance = getApi().fetchJson("/v1/accounts/30").get("balance").asLong();

        getApi().fetchJson(createWrite(OPERATOR, "POST", "/v1/fees/EUR/sweeps", "new-sweep", "{'account':30}"));

        assertThat(accruedAmount).isPositive();
        assertThat(getApi().fetchJson("/v1/accounts/30").get("balance").asLong())
                .isEqualTo(balance + accruedAmount);
    }

    /** The periods that the operator set override the configuration's {@code retention_hours: 48}. */
    @Test
    @Order(Integer.MAX_VALUE)
    default void keepsStoredRetention() throws Exception {
        JsonNode retention = getApi().fetchJson("/v1/retention");
        assertThat(retention.get("key_hours").asInt()).isEqualTo(96);
        assertThat(retention.get("history_days").asInt()).isEqualTo(100);
        assertRemembersKeysAt(getStoredTime().plus(Duration.ofHours(95)));
    }

    private void assertExceedsQuota(ApiRequest request) throws Exception {
        assertThat(getApi().sendUntilDefinite(request).getBody().path("code").asText())
                .isEqualTo("quota_exceeded");
    }
}
