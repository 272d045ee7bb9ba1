package io.sagaledger.engine;

import static io.sagaledger.engine.CapFixture.BANK_ACCOUNTS;
import static io.sagaledger.engine.CapFixture.FIRST_SHARD;
import static io.sagaledger.engine.CapFixture.POOL_SHARD;
import static io.sagaledger.engine.CapFixture.SECOND_SHARD;
import static io.sagaledger.engine.CapFixture.SHOP_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Reason;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back one shard of a cluster in which {@code bank} has a cap. */
class CapRecoveryTest {
    private static final long CAP = 9_000;

    private final TestCluster cluster = new TestCluster();
    private final CapFixture fixture = new CapFixture(cluster);

    @BeforeEach
    void putCap() {
        fixture.putCap(CAP);
    }

    @Test
    void grantsNothingTwiceAfterThePoolHasLostAGrant() {
        Runnable rollback = cluster.prepareRollback(POOL_SHARD);
        runLocalDebit(FIRST_SHARD, 5_000);
        fixture.groups.forceRecovery(POOL_SHARD, rollback);
        fixture.groups.resumeChannels(POOL_SHARD, SECOND_SHARD);
        TransferId id = fixture.startSaga(createLocalDebit(SECOND_SHARD, 5_000));
        fixture.groups.deliverMessagesBetween(POOL_SHARD, SECOND_SHARD);
        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.APPROVING);

        fixture.groups.resumeChannels(POOL_SHARD, FIRST_SHARD);
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        fixture.assertExactHeadroom(SECOND_SHARD, CAP - 5_000);
    }

    @Test
    void usesNoAllowanceWhoseReturnTheShardHasLost() {
        Runnable rollback = cluster.prepareRollback(FIRST_SHARD);
        runLocalDebit(SECOND_SHARD, CAP);
        fixture.groups.forceRecovery(FIRST_SHARD, rollback);
        TransferId id = fixture.startSaga(createLocalDebit(FIRST_SHARD, 1));
        resumePeers(FIRST_SHARD);
        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
    }

    @Test
    void grantsAgainWhatTheShardHasLost() {
        Runnable rollback = cluster.prepareRollback(FIRST_SHARD);
        runLocalDebit(FIRST_SHARD, CAP);
        fixture.groups.forceRecovery(FIRST_SHARD, rollback);
        resumePeers(FIRST_SHARD);
        fixture.assertExactHeadroom(SECOND_SHARD, CAP);
    }

    @Test
    void countsTheRetryOfALostDebitEvenBeyondTheCap() {
        Runnable rollback = cluster.prepareRollback(FIRST_SHARD);
        CreateTransfer lost = fixture.createDebit(FIRST_SHARD, 4_000);
        cluster.runSaga(lost);
        fixture.groups.forceRecovery(FIRST_SHARD, rollback);
        resumePeers(FIRST_SHARD);
        runLocalDebit(SECOND_SHARD, 8_000);

        assertThat(cluster.runSaga(lost).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.readExposure()).isEqualTo(12_000);
        fixture.runReceipt(0, 3_100);
        fixture.assertExactHeadroom(SECOND_SHARD, 100);
    }

    @Test
    void completesAWaitingSagaWhoseCreditHasSurvived() {
        TransferId id = fixture.startSaga(fixture.createDebit(FIRST_SHARD, 5_000));
        Runnable rollback = cluster.prepareRollback(FIRST_SHARD);
        cluster.deliverAllMessages();
        fixture.groups.forceRecovery(FIRST_SHARD, rollback);
        resumePeers(FIRST_SHARD);
        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertExactHeadroom(SECOND_SHARD, CAP - 5_000);
    }

    @Test
    void repeatsAQueryForThePayeeThatAResetHasDiscarded() {
        TransferId id = fixture.startSaga(fixture.createDebit(FIRST_SHARD, 10));
        cluster.reconcileShards(FIRST_SHARD, SECOND_SHARD);
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.COMPLETED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void adoptsAChangeOfTheCapThatAShardHasLost(int shard) {
        Runnable rollback = cluster.prepareRollback(shard);
        fixture.putCap(600L);
        fixture.groups.forceRecovery(shard, rollback);
        cluster.reconcileShards(shard, TestCluster.SHARDING.getControlShard());
        resumePeers(shard);
        fixture.assertExactHeadroom(shard, 600);
    }

    private CreateTransfer createLocalDebit(int shard, long amount) {
        return fixture.createRequest(BANK_ACCOUNTS[shard], SHOP_ACCOUNTS[shard], amount, false);
    }

    private void runLocalDebit(int shard, long amount) {
        assertThat(cluster.runSaga(createLocalDebit(shard, amount)).state()).isEqualTo(TransferState.COMPLETED);
    }

    private void resumePeers(int shard) {
        fixture.groups.resumeChannels(shard, (shard + 1) % BANK_ACCOUNTS.length);
        fixture.groups.resumeChannels(shard, (shard + 2) % BANK_ACCOUNTS.length);
        cluster.deliverAllMessages();
    }
}
