package io.sagaledger.engine;

import static io.sagaledger.engine.CapFixture.BANK_ACCOUNTS;
import static io.sagaledger.engine.CapFixture.FIRST_SHARD;
import static io.sagaledger.engine.CapFixture.POOL_SHARD;
import static io.sagaledger.engine.CapFixture.SECOND_SHARD;
import static io.sagaledger.engine.CapFixture.SHOP_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A cap declines only what exceeds the headroom after every receipt and release that preceded the debit. */
class CapDeclineTest {
    private TestCluster cluster = new TestCluster();
    private CapFixture fixture = new CapFixture(cluster);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void spendsReceiptsThatHaveNotReachedThePool(int receiptCount) {
        fixture.putCap(0L);
        completeReceipts(receiptCount);

        TransferId id = startDebitAheadOfTheSecondShard(100L * receiptCount);

        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertExactHeadroom(FIRST_SHARD, 0);
    }

    @Test
    void spendsAReleaseThatHasNotReachedThePool() {
        fixture.putCap(100L);
        Response.Transfer hold =
                cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[SECOND_SHARD], SHOP_ACCOUNTS[0], 100, true));
        fixture.assertExactHeadroom(FIRST_SHARD, 0);
        cluster.submitRequest(new RejectHold(hold.id(), null));

        assertThat(cluster.getTransfer(startDebitAheadOfTheSecondShard(100)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void paysOutReceiptsThatHaveNotReachedThePool() {
        fixture.putCap(0L);
        assertThat(fixture.bookSettlement("payout", -200).isProblem()).isTrue();
        completeReceipts(2);

        assertThat(cluster.submitRequest(new BookSettlement("bank", "payout", "EUR", Settlement.NO_WINDOW, -200)))
                .isNull();

        assertThat(fixture.bookSettlement("payout", -200)).isInstanceOf(Response.BookedSettlement.class);
    }

    @Test
    void doesNotUseARoundThatBeganBeforeTheDebit() {
        fixture.putCap(0L);
        fixture.startSaga(fixture.attestPayee(fixture.createDebit(POOL_SHARD, 500)));
        fixture.groups.deliverMessagesBetween(SECOND_SHARD, POOL_SHARD);
        completeReceipts(1);

        assertThat(cluster.getTransfer(startDebitAheadOfTheSecondShard(100)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    @ExpectedToFail(value = "F995", withExceptions = MultipleFailuresError.class)
    void spendsACreditWhoseReplyHasNotReachedItsPayersShard() {
        fixture.putCap(0L);
        fixture.startSaga(fixture.createRequest(SHOP_ACCOUNTS[SECOND_SHARD], BANK_ACCOUNTS[FIRST_SHARD], 100, false));
        cluster.deliverMessage(SECOND_SHARD, FIRST_SHARD);
        cluster.assertBalances(BANK_ACCOUNTS[FIRST_SHARD], CapFixture.OPENING_BALANCE + 100, 0);

        TransferId id = fixture.startSaga(fixture.attestPayee(fixture.createDebit(FIRST_SHARD, 100)));
        for (int shard : List.of(FIRST_SHARD, SECOND_SHARD, FIRST_SHARD)) {
            fixture.groups.deliverMessagesBetween(shard, POOL_SHARD);
        }
        cluster.deliverAllMessages();

        TransferState state = cluster.getTransfer(id).state();
        assertAll(() -> assertThat(state).isEqualTo(TransferState.COMPLETED));
    }

    @Test
    void declinesEachDebitOfAContinuousStreamAndSharesTheRounds() {
        fixture.putCap(0L);
        List<TransferId> ids = new ArrayList<>();
        int messageCount = 0;
        for (int turn = 0; turn < 40; turn++) {
            for (int index = 0; index < 6; index++) {
                ids.add(fixture.startSaga(fixture.attestPayee(fixture.createDebit(index % 3, 1))));
            }
            for (int shard = 0; shard < 3; shard++) {
                for (int remaining = cluster.getOwner(shard).outbox.size(); remaining > 0; remaining--) {
                    cluster.deliverMessage(shard);
                    messageCount++;
                }
            }
        }

        assertThat(ids.subList(0, ids.size() - 6 * 8))
                .map(id -> cluster.getTransfer(id).reason())
                .containsOnly(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(messageCount).isLessThanOrEqualTo(ids.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void declinesADebitThatWaitsDuringTheActivationOfLevel6(int deliveryCount) {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_5);
        fixture = new CapFixture(cluster);
        fixture.putCap(9_000L);
        TransferId id = fixture.startSaga(fixture.attestPayee(fixture.createDebit(FIRST_SHARD, 9_001)));
        for (int index = 0; index < 3 * deliveryCount; index++) {
            cluster.deliverMessage(index % 3);
        }

        cluster.activateLevel(FeatureLevel.LEVEL_6);
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        fixture.assertExactHeadroom(SECOND_SHARD, 9_000);
    }

    /** The first is in the channel to the pool. A second stays on its shard, whose exchange is outstanding. */
    private void completeReceipts(int count) {
        for (int index = 0; index < count; index++) {
            var receipt = (Response.Transfer) cluster.submitRequest(
                    Principal.OPERATOR,
                    fixture.createRequest(SHOP_ACCOUNTS[SECOND_SHARD], BANK_ACCOUNTS[SECOND_SHARD], 100, false));
            assertThat(receipt.state()).isEqualTo(TransferState.COMPLETED);
        }
    }

    private TransferId startDebitAheadOfTheSecondShard(long amount) {
        TransferId id = fixture.startSaga(fixture.attestPayee(fixture.createDebit(FIRST_SHARD, amount)));
        fixture.groups.deliverMessagesBetween(FIRST_SHARD, POOL_SHARD);
        cluster.deliverAllMessages();
        return id;
    }
}
