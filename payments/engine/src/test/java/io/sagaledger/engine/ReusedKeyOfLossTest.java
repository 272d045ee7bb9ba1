package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.AMOUNT;
import static io.sagaledger.engine.RecoveryFixture.OPENING_BALANCE;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After the key period, a payment to an alias has the key and the amount of a missing debit. */
@ParameterizedClass(name = "isBooked={0}")
@ValueSource(booleans = {false, true})
class ReusedKeyOfLossTest {
    private static final long OTHER_PAYEE = TestCluster.findAccountId(2, 100);
    private static final AliasHash ALIAS = new AliasHasher(0).hashAlias(AliasType.EMAIL, "bob@example.com");

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;
    private final long lostDeadlineMillis = cluster.getTimeMillis() + 20_000;

    @Parameter
    boolean isBooked;

    @BeforeEach
    void loseDebit() {
        fixture.loseWrites(0, () -> cluster.runSaga(createRequest("key", PAYEE, AMOUNT, false)));
        if (isBooked) {
            fixture.bookLoss(PAYER);
        }
        fixture.advanceLogs(Duration.ofDays(2));
    }

    @Test
    void paysAnAliasAtAnotherParticipant() {
        createAlias("third", cluster.createParticipant("third", null));

        assertPaidOtherPayee(payAlias(CreateTransfer.NO_DEADLINE));
    }

    @Test
    void paysARequestWhoseDeadlineHasNotPassed() {
        createAlias("receiver", fixture.receiver);

        assertPaidOtherPayee(payAlias(cluster.getTimeMillis() + 20_000));
    }

    @Test
    void repairsTheLossByARequestWhoseDeadlineHasPassed() {
        createAlias("receiver", fixture.receiver);

        assertRepairedLoss(payAlias(lostDeadlineMillis));
    }

    @Test
    void repairsTheLossByAnAliasOfItsPayee() {
        cluster.submitRequest(fixture.receiver, new CreateAlias(ALIAS, PAYEE, fixture.receiver.participantId()));

        assertRepairedLoss(payAlias(CreateTransfer.NO_DEADLINE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnAliasThatMayHaveNamedThePayeeUntilTheRequestNamesTheAccount(boolean aliasExists) {
        if (aliasExists) {
            createAlias("receiver", fixture.receiver);
        }

        Response refusal = payAlias(CreateTransfer.NO_DEADLINE);

        assertProblem(refusal, ErrorCode.INVALID_STATE);
        assertThat(((Response.Problem) refusal).awaitsRepair()).isTrue();
        assertRepairedLoss(cluster.runSaga(createRequest("key", PAYEE, AMOUNT, false)));
    }

    private void createAlias(String name, Principal participant) {
        cluster.createAccount(OTHER_PAYEE, name, 0);
        cluster.submitRequest(participant, new CreateAlias(ALIAS, OTHER_PAYEE, participant.participantId()));
    }

    private Response payAlias(long deadlineMillis) {
        CreateTransfer request = createRequest("key", 0, AMOUNT, false)
                .withOptions(null, TransferAttributes.NONE.withAliases(new PartyAliases(null, ALIAS)))
                .withDeadline(deadlineMillis);
        return new TestWorker(cluster, fixture.sender, request).awaitResponse();
    }

    private void assertPaidOtherPayee(Response response) {
        assertThat(((Response.Transfer) response).payee()).isEqualTo(OTHER_PAYEE);
        cluster.assertBalances(OTHER_PAYEE, AMOUNT, 0);
        cluster.assertBalances(PAYER, OPENING_BALANCE - (isBooked ? 2 : 1) * AMOUNT, 0);
        assertThat(fixture.listLosses()).hasSize(isBooked ? 0 : 1);
    }

    private void assertRepairedLoss(Response response) {
        assertThat(((Response.Transfer) response).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
        cluster.assertBalances(PAYER, OPENING_BALANCE - AMOUNT, 0);
        assertThat(cluster.auditTotals()).isEqualTo(OPENING_BALANCE);
    }
}
