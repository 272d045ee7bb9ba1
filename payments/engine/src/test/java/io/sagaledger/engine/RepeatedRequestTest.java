package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedRequestTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void comparesRepeatedCreationExactlyAfterTheLimitsChanged() {
        List<Request.CreateAccount> creations = new ArrayList<>();
        for (long balance : new long[] {0, 1, (1L << 33) - 1, 1L << 33, (1L << 34) + 1}) {
            for (Limits limits : List.of(Limits.NONE, new Limits(5, 0), new Limits(0, 5))) {
                creations.add(new Request.CreateAccount(creations.size() + 1L, "EUR", null, balance, limits));
                cluster.submitRequest(creations.getLast());
                cluster.submitRequest(new Request.UpdateAccount(creations.size(), null, new Limits(5, 0)));
            }
        }
        for (Request.CreateAccount original : creations) {
            for (Request.CreateAccount terms : creations) {
                Response response = cluster.submitRequest(new Request.CreateAccount(
                        original.account(), "EUR", null, terms.openingBalance(), terms.limits()));
                assertThat(response instanceof Response.Account).isEqualTo(terms.equals(original));
            }
        }
    }

    @Test
    void repeatsRevocationOnlyOfATokenThatTheParticipantHad() {
        int tokenId = cluster.createParticipant("bank", null).tokenId();
        cluster.createParticipant("other", null);
        cluster.changeSettings(new Request.RevokeToken("bank", tokenId));

        assertThat(cluster.submitRequest(new Request.RevokeToken("bank", tokenId)))
                .isInstanceOf(Response.CurrentSettings.class);
        assertProblem(cluster.submitRequest(new Request.RevokeToken("bank", tokenId - 1)), ErrorCode.TOKEN_NOT_FOUND);
        assertProblem(cluster.submitRequest(new Request.RevokeToken("other", tokenId)), ErrorCode.TOKEN_NOT_FOUND);
    }

    @ParameterizedTest
    @CsvSource({"100,COMPLETED", "101,COMPENSATED"})
    void answersRefundRetryWithoutTheOriginal(long amount, TransferState expectedState) {
        cluster.createAccount(PAYER, null, 0);
        cluster.createAccount(PAYEE, null, 1000);
        TransferId original = new TransferId(0, 7, 0);
        Response.Transfer refund = cluster.runSaga(
                new Request.CreateRefund(PAYEE, "key", PAYER, amount, original, 100, cluster.getTimeMillis()));
        assertThat(refund.state()).isEqualTo(expectedState);

        assertThat(cluster.submitRequest(new Request.FindRefundPayer(1, original, true)))
                .isEqualTo(cluster.getAccount(PAYEE));
        assertThat(cluster.submitRequest(new Request.CreateRefund(PAYEE, "key", PAYER, amount, original, 0, 0)))
                .isEqualTo(refund);
        assertProblem(
                cluster.submitRequest(new Request.CreateRefund(PAYEE, "expired", PAYER, amount, original, 0, 0)),
                ErrorCode.INVALID_STATE);
    }

    @Test
    void comparesRepeatedCreationWithTheOriginalRequest() {
        cluster.createParticipant("bank", null);
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.submitRequest(new Request.Withdraw(PAYER, "key", 1));
        cluster.submitRequest(new Request.UpdateAccount(PAYER, null, new Limits(1, 1)));
        cluster.createAccount(PAYER, "bank", 1_000);
        assertThat(cluster.auditTotals()).isEqualTo(999);
        for (Request changed : List.of(
                new Request.CreateAccount(PAYER, "EUR", "bank", 999, Limits.NONE),
                new Request.CreateAccount(PAYER, "USD", "bank", 1_000, Limits.NONE),
                new Request.CreateAccount(PAYER, "EUR", null, 1_000, Limits.NONE),
                new Request.CreateAccount(PAYER, "EUR", "bank", 1_000, new Limits(1, 1)))) {
            assertProblem(cluster.submitRequest(changed), ErrorCode.ACCOUNT_EXISTS);
        }
    }

    @Test
    void keepsSigningSecretOfExistingParticipant() {
        cluster.createParticipant("bank", null);

        assertThat(cluster.changeSettings(new Request.PutParticipant("bank", null, "new"))
                        .participants()
                        .get("bank")
                        .signingSecret())
                .isEqualTo("secret");
    }

    @Test
    void refusesSecondCreationOfProperty() {
        cluster.changeSettings(new Request.PutProperty("name", null, "first"));
        assertProblem(cluster.submitRequest(new Request.PutProperty("name", null, "second")), ErrorCode.CONFLICT);
    }
}
