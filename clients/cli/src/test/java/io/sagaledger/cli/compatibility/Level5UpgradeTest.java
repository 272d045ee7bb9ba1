package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The comparisons with the recorded responses run at level 5, and again after the finalization. */
class Level5UpgradeTest extends UpgradeChecks implements Level5Checks {
    Level5UpgradeTest() {
        super(5, List.of());
    }

    @Test
    @Order(5)
    void givesTheSameAnswersAfterTheFinalization() throws Exception {
        assertThat(api.fetchJson("/v1/status").get("feature_level").asInt()).isEqualTo(FeatureLevel.LEVEL_5);
        JsonNode alias = sendAliasRequest("", null, "'type':'email','value':'old@xn--strae-oqa.example','account':61");
        assertThat(alias.get("value").asText())
                .as("the form that release 0.5.0 reads")
                .isEqualTo("old@xn--strae-oqa.example");

        api.fetchJson(ApiRequest.createWrite(ApiRequest.OPERATOR, "POST", "/v1/cluster/finalize-upgrade", null, ""));

        assertThat(api.fetchJson("/v1/status").get("feature_level").asInt()).isEqualTo(FeatureLevel.LATEST);
        checkRecordedExchanges();
        checkCopiesOfStoredMessages();
        assertThat(sendAliasRequest("/lookup", null, "'type':'email','value':'OLD@straße.example'"))
                .isEqualTo(alias);
        assertThat(sendAliasRequest("/lookup", null, "'type':'email','value':'anna@xn--strae-oqa.example'")
                        .get("account")
                        .asInt())
                .isEqualTo(61);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendAliasRequest("/delete", "delete-old", "'type':'email','value':'old@straße.example'")
                            .get("hash"))
                    .isEqualTo(alias.get("hash"));
        }
    }

    private JsonNode sendAliasRequest(String pathSuffix, String key, String fields) throws Exception {
        return api.fetchJson(
                ApiRequest.createWrite("south", "POST", "/v1/aliases" + pathSuffix, key, "{" + fields + "}"));
    }
}
