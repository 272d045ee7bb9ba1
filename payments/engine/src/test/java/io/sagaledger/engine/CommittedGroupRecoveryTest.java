package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.TransferId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A committed group passes its deadline during a forced recovery. Shard 0 coordinates it, and its second leg is from shard 1 to shard 2. */
class CommittedGroupRecoveryTest {
    private static final long[] LEGS = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[2], 10};

    private final GroupFixture fixture = new GroupFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    @ExpectedToFail(value = "F86", withExceptions = MultipleFailuresError.class)
    void paysAnOverdueLegWhoseVoteWasLost() {
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        forceRecovery(1, payerRollback);

        resumeChannels(0, 1);
        resumeChannels(1, 2);

        assertAllLegsPaid(id);
    }

    @Test
    @ExpectedToFail(value = "F86", withExceptions = MultipleFailuresError.class)
    void paysEveryLegOfAGroupWhoseCommitOnlyACreditShows() {
        TransferId id = fixture.startGroup("key", LEGS);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        fixture.deliverUntil(() -> cluster.getOwner(1).machine.getStatistics().held() == 1);
        Runnable payerRollback = cluster.prepareRollback(1);
        assertThat(fixture.awaitOutcome(id).reason()).isNull();
        forceRecovery(0, coordinatorRollback);
        forceRecovery(1, payerRollback);

        resumeChannels(0, 1);
        resumeChannels(0, 2);
        resumeChannels(1, 2);

        assertAllLegsPaid(id);
    }

    private void forceRecovery(int shard, Runnable rollback) {
        rollback.run();
        for (int peer : List.of((shard + 1) % PAYERS.length, (shard + 2) % PAYERS.length)) {
            cluster.applyEntry(
                    shard, replica -> replica.machine.getChannelReconciler().awaitPeer(peer, cluster.getEpoch()));
        }
    }

    private void resumeChannels(int firstShard, int secondShard) {
        cluster.reconcileShards(firstShard, secondShard);
        cluster.applyEntry(
                firstShard, replica -> replica.machine.getChannelReconciler().applyResumption(secondShard));
        cluster.applyEntry(
                secondShard, replica -> replica.machine.getChannelReconciler().applyResumption(firstShard));
        cluster.expireSagas();
    }

    private void assertAllLegsPaid(TransferId id) {
        fixture.awaitOutcome(id);
        fixture.assertNothingOpen();
        List<Long> balances = fixture.listBalances(PAYEES);
        assertAll(() -> assertThat(balances).containsExactly(20L, 0L, 10L));
    }
}
