package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The comparisons with the recorded responses run at level 5, and again after the finalization. */
class Level5UpgradeTest extends UpgradeChecks implements Level5Checks {
    private static final String PUNYCODE_DOMAIN = "@xn--strae-oqa.example";
    private static final String UNICODE_DOMAIN = "@straße.example";

    private JsonNode level5Payment;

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
        for (String name : List.of("create", "delete", "move", "payer")) {
            sendEmailAliasRequest("", "create-" + name, name + PUNYCODE_DOMAIN, 60);
        }
        level5Payment = payAlias("level5", "old" + UNICODE_DOMAIN);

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

    @Test
    @Order(11)
    void submitsTheAliasFormOfRelease050BeforeTheFinalization() throws Exception {
        assertThat(level5Payment.get("payee_alias_hash"))
                .isEqualTo(sendEmailAliasRequest("", null, "old" + UNICODE_DOMAIN, 63)
                        .get("hash"));
        assertThat(payAlias("level5", "old" + UNICODE_DOMAIN).get("id")).isEqualTo(level5Payment.get("id"));
    }

    @Test
    @Order(11)
    void appliesAKeyedAliasChangeOnceAcrossItsForms() throws Exception {
        JsonNode deleted = sendEmailAliasRequest("/delete", null, "create" + PUNYCODE_DOMAIN, 0);
        assertThat(sendEmailAliasRequest("", "create-create", "create" + PUNYCODE_DOMAIN, 60))
                .isEqualTo(deleted);

        sendEmailAliasRequest("/delete", "delete", "delete" + UNICODE_DOMAIN, 0);
        JsonNode recreated = sendEmailAliasRequest("", null, "delete" + PUNYCODE_DOMAIN, 63);
        sendEmailAliasRequest("/delete", "delete", "delete" + UNICODE_DOMAIN, 0);
        assertThat(sendEmailAliasRequest("/lookup", null, "delete" + UNICODE_DOMAIN, 0))
                .isEqualTo(recreated);

        sendEmailAliasRequest("/update", "move", "move" + UNICODE_DOMAIN, 63);
        sendEmailAliasRequest("/delete", null, "move" + PUNYCODE_DOMAIN, 0);
        recreated = sendEmailAliasRequest("", null, "move" + PUNYCODE_DOMAIN, 60);
        sendEmailAliasRequest("/update", "move", "move" + UNICODE_DOMAIN, 63);
        assertThat(sendEmailAliasRequest("/lookup", null, "move" + UNICODE_DOMAIN, 0))
                .isEqualTo(recreated);
    }

    /** Runs last, because it uses the last minor unit of the payer's net debit cap. */
    @Test
    @Order(Integer.MAX_VALUE)
    void answersAPaymentRetryAfterThePayersAliasHasAnotherForm() throws Exception {
        ApiRequest payment = ApiRequest.createWrite(
                "north",
                "POST",
                "/v1/transfers",
                null,
                "{'transaction_id':'other-form','payer_alias':{'type':'email','value':'payer%s'},'payee':61,'amount':1}",
                PUNYCODE_DOMAIN);
        JsonNode original = api.fetchJson(payment);

        sendEmailAliasRequest("/delete", null, "payer" + PUNYCODE_DOMAIN, 0);
        sendEmailAliasRequest("", null, "payer" + UNICODE_DOMAIN, 63);

        assertThat(api.fetchJson(payment)).isEqualTo(original);
    }

    private JsonNode payAlias(String key, String address) throws Exception {
        return api.fetchJson(ApiRequest.createWrite(
                "north",
                "POST",
                "/v1/transfers",
                key,
                "{'payer':60,'payee_alias':{'type':'email','value':'%s'},'amount':1}",
                address));
    }

    /** An {@code account} of 0 is omitted. */
    private JsonNode sendEmailAliasRequest(String pathSuffix, String key, String address, long account)
            throws Exception {
        return api.fetchJson(ApiRequest.createWrite(
                "north",
                "POST",
                "/v1/aliases" + pathSuffix,
                key,
                "{'type':'email','value':'%s'%s}",
                address,
                account == 0 ? "" : ",\"account\":" + account));
    }

    private JsonNode sendAliasRequest(String pathSuffix, String key, String fields) throws Exception {
        return api.fetchJson(
                ApiRequest.createWrite("south", "POST", "/v1/aliases" + pathSuffix, key, "{" + fields + "}"));
    }
}
