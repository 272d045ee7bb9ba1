package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccountReadTest {
    private TestCluster cluster = new TestCluster();

    @Test
    void listsOnlyTheCallersAccounts() {
        Principal north = cluster.createParticipant("north", null);
        cluster.createParticipant("south", null);
        cluster.createAccount(PAYER, "north", 0);
        cluster.createAccount(SAME_SHARD_PAYEE, "south", 0);

        assertThat(listIds(north, null)).containsExactly(PAYER);
        assertThat(listIds(Principal.OPERATOR, "south")).containsExactly(SAME_SHARD_PAYEE);
        assertThat(listIds(Principal.OPERATOR, null)).containsExactly(PAYER, SAME_SHARD_PAYEE);
        assertProblem(cluster.submitRequest(north, new ListAccounts(0, 1, 10, "south", true)), ErrorCode.FORBIDDEN);
    }

    @Test
    void givesOldAccountsOneOrderAndVersion1AtTheUpgrade() {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        cluster.createAccount(PAYER, null, 70);
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.FROZEN, null));
        Response.Account expected = cluster.getAccount(PAYER);

        cluster.activateLevel(FeatureLevel.LEVEL_3);

        assertThat(listIds(Principal.OPERATOR, null)).containsExactly(PAYER, SAME_SHARD_PAYEE);
        assertThat(cluster.getAccount(PAYER)).isEqualTo(expected);
        assertThat(expected.version()).isEqualTo(1);
    }

    @Test
    void appliesOneOfTwoUpdatesOfAVersionAndAnswersItsRetry() {
        cluster.createAccount(PAYER, null, 100);
        cluster.createAccount(PAYEE, null, 0);
        cluster.runSaga(createRequest("payment", PAYEE, 20, false));
        var freeze = new FencedWrite(new UpdateAccount(PAYER, AccountStatus.FROZEN, null, 1), Long.MAX_VALUE, "key");

        Response frozen = cluster.submitRequest(freeze);

        assertProblem(
                cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.OPEN, null, 1)),
                ErrorCode.PRECONDITION_FAILED);
        assertThat(cluster.submitRequest(freeze)).isEqualTo(frozen);
        assertThat(cluster.getAccount(PAYER))
                .extracting(Response.Account::status, Response.Account::version)
                .containsExactly(AccountStatus.FROZEN, 2L);
    }

    @Test
    void showsTheDailyUsageUntilTheNextDay() {
        cluster.createAccount(PAYER, null, 100);
        cluster.createAccount(PAYEE, null, 0);
        Response.Transfer hold = cluster.runSaga(createRequest("hold", PAYEE, 20, true));
        assertThat(cluster.getAccount(PAYER).dailyUsed()).isEqualTo(20);
        cluster.runSaga(new AcceptHold(hold.id(), 15));
        assertThat(cluster.getAccount(PAYER).dailyUsed()).isEqualTo(15);

        cluster.advanceTime(Duration.ofDays(1).toMillis());
        cluster.expireSagas();

        assertThat(cluster.getAccount(PAYER).dailyUsed()).isZero();
    }

    private List<Long> listIds(Principal principal, String participant) {
        var page =
                (Response.AccountPage) cluster.submitRequest(principal, new ListAccounts(0, 1, 10, participant, true));
        return page.accounts().stream().map(Response.Account::id).toList();
    }
}
