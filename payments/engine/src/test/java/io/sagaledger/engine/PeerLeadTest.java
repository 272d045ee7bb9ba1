package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery rolls back a shard whose log time is ten minutes ahead of its peer's. */
@ParameterizedClass(name = "attested={0}")
@ValueSource(booleans = {false, true})
class PeerLeadTest {
    private static final long LEAD_MILLIS = 600_000;
    private static final CreateTransfer REQUEST =
            new CreateTransfer(PAYERS[0], "key", PAYEES[1], 30, TestCluster.TIMEOUT_MILLIS, null, false, true);

    @Parameter
    boolean attested;

    private final GroupFixture fixture = new GroupFixture(null, new TestCluster(1_000));
    private final TestCluster cluster = fixture.cluster;

    @Test
    void creditsThePayeeOnceWhenALostDebitIsRetried() {
        loseWrite(0, () -> cluster.runSaga(REQUEST));

        cluster.runSaga(REQUEST);

        assertThat(fixture.listBalances(PAYERS[0], PAYEES[1])).containsExactly(970L, 30L);
    }

    @Test
    void repeatsALostCredit() {
        loseWrite(1, () -> cluster.runSaga(REQUEST));

        assertThat(fixture.listBalances(PAYERS[0], PAYEES[1])).containsExactly(970L, 30L);
    }

    @Test
    void paysASurvivingLegOnceWhenALostGroupIsRetried() {
        long[] terms = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[1], 10};
        loseWrite(0, () -> fixture.runGroup("key", terms));

        fixture.runGroup("key", terms);

        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
    }

    private void loseWrite(int shard, Runnable write) {
        cluster.setAttestsPayees(attested);
        cluster.addLead(shard, LEAD_MILLIS);
        long divergenceMillis = cluster.getTimeMillis() + LEAD_MILLIS;
        Runnable rollback = cluster.prepareRollback(shard);
        write.run();
        // A search by time starts some records early.
        for (int count = 0; count < 2_000; count++) {
            cluster.submitRequest(new Deposit(PAYEES[0], "deposit" + count, 1));
        }
        rollback.run();
        cluster.getOwner(1 - shard).restartFromSnapshot();
        cluster.reconcileShards(
                0, 1, cluster.getOwner(0).machine.getChannelReconciler().selectStartMillis(1, divergenceMillis));
        cluster.deliverAllMessages();
    }
}
