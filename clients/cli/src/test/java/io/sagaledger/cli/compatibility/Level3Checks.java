package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.createGet;
import static io.sagaledger.cli.compatibility.ApiRequest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Adds the state that only a fixture from level 3 has to {@link Level2Checks}. */
interface Level3Checks extends Level2Checks {
    @Test
    default void voidsStoredHold() throws Exception {
        String id = getApi().fetchJson(createGet("alpha", "/v1/transfers?payer=40&key=voidable-hold"))
                .get("id")
                .asText();

        JsonNode hold = getApi().fetchJson(createWrite("alpha", "POST", "/v1/transfers/" + id + "/void", null, ""));

        assertThat(hold.get("reason").asText()).isEqualTo("voided");
        assertThat(hold.at("/metadata/room").asText()).isEqualTo("7");
    }

    @Test
    default void enforcesStoredSuspension() throws Exception {
        JsonNode transfer = getApi().fetchJson(createWrite(
                "alpha", "POST", "/v1/transfers", "new-suspended-payee", "{'payer':40,'payee':50,'amount':1}"));

        assertThat(transfer.get("reason").asText()).isEqualTo("payee_suspended");
    }

    @Test
    default void listsStoredAuditLog() throws Exception {
        List<String> actions = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = getApi().fetchJson("/v1/audit-log?limit=200&cursor=" + cursor);
            actions.addAll(page.findValuesAsText("action"));
            cursor = page.path("next_cursor").textValue();
        }

        assertThat(actions).contains("create_operator_token", "register_currency", "update_account");
    }
}
