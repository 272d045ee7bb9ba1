package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.createGet;
import static io.sagaledger.cli.compatibility.ApiRequest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Adds the state of {@code SchemeWorkload}, which only a fixture of level 5 has, to {@link Level3Checks}. */
interface Level5Checks extends Level3Checks {
    IsoDocuments DOCUMENTS = new IsoDocuments(Instant.parse("2025-06-02T08:00:00Z"));

    List<String> getKeyPrefixes();

    @Test
    @Order(4)
    default void confirmsCopiesOfStoredMessagesWithoutPayingAgain() throws Exception {
        checkCopiesOfStoredMessages();
    }

    default void checkCopiesOfStoredMessages() throws Exception {
        JsonNode accounts = getApi().fetchJson("/v1/accounts?ids=60,61");

        for (String prefix : getKeyPrefixes()) {
            assertThat(List.of(
                            DOCUMENTS.createPayment(prefix + "refunded", 10),
                            DOCUMENTS.createReturn(prefix + "refunded", 4, true),
                            DOCUMENTS.createReturn(prefix + "refunded-without-id", 4, false),
                            DOCUMENTS.createReturn(prefix + "recalled", 8, true)))
                    .allSatisfy(
                            copy -> assertThat(getApi().fetchIsoStatus(copy)).isEqualTo("ACSC"));
            assertThat(getApi().fetchIsoStatus(DOCUMENTS.createPayment(prefix + "over-cap", 900)))
                    .isEqualTo("RJCT");
            for (String name : List.of("recalled", "recall-rejected", "recall-open")) {
                getApi().fetchIsoStatus(DOCUMENTS.createRecall(prefix + name, "C-" + prefix + name));
            }
        }

        assertThat(getApi().fetchJson("/v1/accounts?ids=60,61")).isEqualTo(accounts);
        assertThat(listOpenRecalls()).hasSameSizeAs(getKeyPrefixes());
    }

    @Test
    default void acceptsStoredRecall() throws Exception {
        for (String prefix : getKeyPrefixes()) {
            assertThat(getApi().fetchIsoStatus(DOCUMENTS.createReturn(prefix + "recall-open", 10, true)))
                    .isEqualTo("ACSC");
        }

        assertThat(listOpenRecalls()).isEmpty();
    }

    @Test
    default void declinesStoredTransactionIdFromAnotherAccount() throws Exception {
        assertThat(payFromNorth(63, 1, "by-alias").get("reason").asText()).isEqualTo("duplicate_transaction");
    }

    /** The cap is 500.00 and the pay-in 7.00. Each run has sent 51.00, of which 16.00 came back. */
    @Test
    @Order(10)
    default void enforcesStoredCapWithStoredExposure() throws Exception {
        long headroom = 50_700 - 3_500L * getKeyPrefixes().size();

        assertThat(payFromNorth(60, headroom + 1, "beyond-headroom")
                        .get("reason")
                        .asText())
                .isEqualTo("net_debit_cap_exceeded");
        assertThat(payFromNorth(60, headroom - 1, "within-headroom")
                        .get("state")
                        .asText())
                .isEqualTo("completed");
    }

    private JsonNode payFromNorth(long payer, long amount, String transactionId) throws Exception {
        return getApi().fetchJson(createWrite(
                "north",
                "POST",
                "/v1/transfers",
                null,
                "{'payer':%d,'payee':61,'amount':%d,'transaction_id':'%s'}",
                payer,
                amount,
                transactionId));
    }

    private JsonNode listOpenRecalls() throws Exception {
        return getApi().fetchJson(createGet("south", "/v1/recalls")).required("recalls");
    }
}
