package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferFieldsTest extends GatewayTestBase {
    private static final Response NO_QUORUM = new Response.Problem(ErrorCode.NO_QUORUM, "detail");

    @Test
    void parsesMetadataUpToItsLimitInUtf8() throws Exception {
        Map<String, String> pairs =
                Map.of("a", "é".repeat(1_000), "\0a", "", "a\0", "\uD83D\uDE00\"\n", "amount", "x".repeat(31));

        assertThat(sendMetadata(pairs).status()).isEqualTo(200);
        assertThat(((CreateTransfer) backend.requests.remove())
                        .attributes()
                        .metadata()
                        .toMap())
                .isEqualTo(pairs);
        assertThat(sendMetadata(Map.of("a", "é".repeat(1_024))).getText("field"))
                .isEqualTo("metadata");
    }

    @Test
    void refusesOnlyMetadataWhoseJsonExceedsTheReservationOfAResult() throws Exception {
        for (String value : List.of("\n".repeat(2_047), "\"".repeat(2_047), "\uD83D\uDE00".repeat(511))) {
            assertThat(sendMetadata(Map.of("a", value)).status()).isEqualTo(200);
        }
        assertThat(sendMetadata(Map.of("a", "\1".repeat(2_047))).status()).isEqualTo(400);
    }

    @Test
    void namesAParticipantThatThisNodeHasNotApplied() throws Exception {
        Response.Transfer transfer = FakeBackend.createTransfer("key", TransferState.COMPLETED, 7, null);
        backend.override = request -> request instanceof CreateTransfer ? transfer : null;
        backend.confirmedSettings = FakeBackend.INITIAL_SETTINGS
                .withVersion(2)
                .withParticipant(new Settings.Participant(7, "new-bank", null, "secret"));

        assertThat(sendAsOperator("POST /v1/transfers", TRANSFER_BODY).getText("payee_participant"))
                .isEqualTo("new-bank");
    }

    @Test
    void showsTheRefundedAmountOnlyIfThePayeesShardKnowsIt() throws Exception {
        assertThat(readTransfer(new Response.RefundTotal(2, 30, 1), "").getText("refunded_amount"))
                .isEqualTo("30");
        for (Reply reply :
                List.of(readTransfer(Problems.TRANSFER_NOT_FOUND, ""), readTransfer(NO_QUORUM, "?consistency=local"))) {
            assertThat(reply.status()).isEqualTo(200);
            assertThat(reply.body().get("refunded_amount").isNull()).isTrue();
        }
    }

    @Test
    void failsAConfirmedReadIfThePayeesShardDoesNotAnswer() throws Exception {
        assertThat(readTransfer(NO_QUORUM, "").status()).isEqualTo(503);
    }

    private Reply readTransfer(Response total, String query) throws Exception {
        var candidate =
                new Response.RefundCandidate(FakeBackend.createCompletedTransfer("key"), FakeBackend.TRANSFER_ID);
        backend.override = request -> request instanceof GetTransfer ? candidate : total;
        return sendAsOperator("GET " + TRANSFER_PATH + query, "");
    }

    private Reply sendMetadata(Map<String, String> pairs) throws Exception {
        return sendAsOperator(
                "POST /v1/transfers",
                MAPPER.writeValueAsString(Map.of("payer", 1, "payee", 2, "amount", 5, "metadata", pairs)));
    }
}
