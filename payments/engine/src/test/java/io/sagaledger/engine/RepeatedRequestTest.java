package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedRequestTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void comparesRepeatedCreationExactlyAfterTheLimitsChanged() {
        List<CreateAccount> creations = new ArrayList<>();
        for (long balance : new long[] {0, 1, (1L << 33) - 1, 1L << 33, (1L << 34) + 1}) {
            for (Limits limits : List.of(Limits.NONE, new Limits(5, 0), new Limits(0, 5))) {
                creations.add(new CreateAccount(creations.size() + 1L, "EUR", null, balance, limits));
                cluster.submitRequest(creations.getLast());
                cluster.submitRequest(new UpdateAccount(creations.size(), null, new Limits(5, 0)));
            }
        }
        for (CreateAccount original : creations) {
            for (CreateAccount terms : creations) {
                Response response = cluster.submitRequest(
                        new CreateAccount(original.account(), "EUR", null, terms.openingBalance(), terms.limits()));
                assertThat(response instanceof Response.Account).isEqualTo(terms.equals(original));
            }
        }
    }

    @Test
    void repeatsRevocationOnlyOfATokenThatTheParticipantHad() {
        int tokenId = cluster.createParticipant("bank", null).tokenId();
        cluster.createParticipant("other", null);
        cluster.changeSettings(new RevokeToken("bank", tokenId));

        assertThat(cluster.awaitResponse(Principal.OPERATOR, new RevokeToken("bank", tokenId)))
                .isInstanceOf(Response.SettingsExcerpt.class);
        assertProblem(cluster.submitRequest(new RevokeToken("bank", tokenId - 1)), ErrorCode.TOKEN_NOT_FOUND);
        assertProblem(cluster.submitRequest(new RevokeToken("other", tokenId)), ErrorCode.TOKEN_NOT_FOUND);
    }

    @ParameterizedTest
    @CsvSource({"100,COMPLETED", "101,COMPENSATED"})
    void answersRefundRetryWithoutTheOriginal(long amount, TransferState expectedState) {
        cluster.createAccount(PAYER, null, 0);
        cluster.createAccount(PAYEE, null, 1000);
        TransferId original = new TransferId(0, 7, 0);
        Response.Transfer refund =
                cluster.runSaga(new CreateRefund(PAYEE, "key", PAYER, amount, original, 100, cluster.getTimeMillis()));
        assertThat(refund.state()).isEqualTo(expectedState);

        assertThat(cluster.submitRequest(new FindRefundPayer(1, original, true)))
                .extracting("payer")
                .isEqualTo(PAYEE);
        assertThat(cluster.submitRequest(new CreateRefund(PAYEE, "key", PAYER, amount, original, 0, 0)))
                .isEqualTo(refund);
        assertProblem(
                cluster.submitRequest(new CreateRefund(PAYEE, "expired", PAYER, amount, original, 0, 0)),
                ErrorCode.INVALID_STATE);
    }

    @Test
    void comparesRepeatedCreationWithTheOriginalRequest() {
        cluster.createParticipant("bank", null);
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.submitRequest(new Withdraw(PAYER, "key", 1));
        cluster.submitRequest(new UpdateAccount(PAYER, null, new Limits(1, 1)));
        cluster.createAccount(PAYER, "bank", 1_000);
        assertThat(cluster.auditTotals()).isEqualTo(999);
        for (Request changed : List.of(
                new CreateAccount(PAYER, "EUR", "bank", 999, Limits.NONE),
                new CreateAccount(PAYER, "USD", "bank", 1_000, Limits.NONE),
                new CreateAccount(PAYER, "EUR", null, 1_000, Limits.NONE),
                new CreateAccount(PAYER, "EUR", "bank", 1_000, new Limits(1, 1)))) {
            assertProblem(cluster.submitRequest(changed), ErrorCode.ACCOUNT_EXISTS);
        }
    }

    @Test
    void keepsSigningSecretOfExistingParticipant() {
        cluster.createParticipant("bank", null);

        assertThat(cluster.changeSettings(new PutParticipant("bank", Patch.ofAbsent(), "new"))
                        .participants()
                        .get("bank")
                        .signingSecret())
                .isEqualTo("secret");
    }

    @Test
    void refusesSecondCreationOfProperty() {
        cluster.changeSettings(new PutProperty("name", null, "first"));
        assertProblem(cluster.submitRequest(new PutProperty("name", null, "second")), ErrorCode.CONFLICT);
    }
}
