package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RefundTotalTest {
    private static final long IDLE_MILLIS = 61_000;

    private final TestCluster cluster = TestCluster.createAtLevel1();
    private int keyCount;

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, null, 1_000_000);
        cluster.createAccount(PAYEE, null, 1_000_000);
    }

    @Test
    void keepsMemoryFlatAndEveryTotalExactOverManyRefunds() {
        cluster.activateLevel(FeatureLevel.LATEST);
        List<Response.Transfer> payments = Stream.generate(this::pay).limit(200).toList();
        long initialBytes = cluster.getOwner(1).machine.estimateTableBytes();

        for (long amount : new long[] {60, 41, 40, 1}) {
            for (Response.Transfer payment : payments) {
                cluster.advanceTime(10_000);
                assertThat(cluster.runSaga(cluster.createRefund(createKey(), payment, amount))
                                .reason())
                        .isEqualTo(amount == 60 || amount == 40 ? null : Reason.REFUND_EXCEEDS_CAPTURED);
            }
        }

        assertThat(cluster.getOwner(1).machine.estimateTableBytes()).isLessThan(initialBytes + 2_000);
        assertThat(((Response.EventPage) cluster.submitRequest(new ListEvents(1, 0, 10_000, true))).transfers())
                .hasSize(800);
    }

    @Test
    void refusesARefundWhoseTotalWasReadBeforeAnotherRefundThatHasLeftMemory() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Response.Transfer payment = pay();
        CreateRefund delayed = cluster.createRefund("delayed", payment, 100);
        cluster.runSaga(cluster.createRefund("first", payment, 100));

        evictIdleCounters();

        assertProblem(cluster.submitRequest(delayed), ErrorCode.OVERLOADED);
        assertThat(cluster.runSaga(cluster.createRefund("delayed", payment, 100))
                        .reason())
                .isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);
        assertThat(cluster.submitRequest(new FindRefundPayer(1, payment.id(), true)))
                .extracting("payer")
                .isEqualTo(PAYEE);
    }

    @Test
    void restoresTheAmountOfARefundThatIsCompensatedAfterALongOutage() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Response.Transfer payment = pay();
        Response.Transfer other = pay();
        cluster.submitRequest(cluster.createRefund("stalled", payment, 100));
        cluster.advanceTime(IDLE_MILLIS);
        cluster.submitRequest(cluster.createRefund("other", other, 1));

        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.CLOSED, null));
        cluster.deliverAllMessages();
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.OPEN, null));
        evictIdleCounters();

        assertThat(cluster.runSaga(cluster.createRefund("again", payment, 100)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void movesTheCountersOfLevel1ToTheHistory() {
        Response.Transfer payment = pay();
        cluster.runSaga(cluster.createRefund("level-1", payment, 70));
        cluster.activateLevel(FeatureLevel.LATEST);

        evictIdleCounters();

        assertThat(cluster.getOwner(1).history.scanIndexed(0, 100).records()).hasSize(3);
        assertThat(cluster.runSaga(cluster.createRefund("excess", payment, 31)).reason())
                .isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);
        assertThat(cluster.runSaga(cluster.createRefund("rest", payment, 30)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void reportsNoTotalOnceTheHistoryThatCouldHoldItIsDeleted() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Response.Transfer old = pay();
        cluster.runSaga(cluster.createRefund("first", old, 100));
        evictIdleCounters();

        cluster.getOwner(1).history.dropAllRecords();
        pay();
        cluster.advanceTime(1);
        Response.Transfer recent = pay();

        assertProblem(cluster.readRefundTotal(old), ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(cluster.readRefundTotal(recent)).extracting("amount").isEqualTo(0L);
    }

    @Test
    void fillsAPageOfEventsThatSpansRefundTotals() {
        cluster.activateLevel(FeatureLevel.LATEST);
        for (int count = 0; count < 10; count++) {
            evictIdleCounters();
        }

        var firstPage = (Response.EventPage) cluster.submitRequest(new ListEvents(1, 0, 8, true));
        var lastPage = (Response.EventPage) cluster.submitRequest(new ListEvents(1, firstPage.nextOffset(), 8, true));

        assertThat(firstPage.transfers()).hasSize(8);
        assertThat(lastPage.transfers()).hasSize(2).doesNotContainAnyElementsOf(firstPage.transfers());
    }

    /** A forced recovery of the payer's shard can give a second transfer the sequence of a lost one. */
    @Test
    void countsACounterForTheParticipantOfItsLatestPayer() {
        var state = new MachineState(new SagaConfig(1, TestCluster.SHARDING, 0), _ -> {});
        for (int participantId = 1; participantId <= 2; participantId++) {
            long account = 10L + participantId;
            state.ledger.createAccount(account, "EUR", participantId, Limits.NONE, false, 0);
            state.refunds.recordRefund(
                    new CreateRefund(account, "key", PAYER, 1, new TransferId(0, 1, participantId), 100, 0), 1);
        }
        var restored = new MachineState(new SagaConfig(1, TestCluster.SHARDING, 0), _ -> {});

        restored.restore(new ChunkReader(TestReplica.encodeChunks(state.takeSnapshot())::remove));

        assertThat(List.of(state.refunds.getCounts(), restored.refunds.getCounts()))
                .allSatisfy(counts ->
                        assertThat(new long[] {counts.get(1), counts.get(2)}).containsExactly(0, 1));
    }

    private void evictIdleCounters() {
        cluster.advanceTime(IDLE_MILLIS);
        cluster.runSaga(cluster.createRefund(createKey(), pay(), 1));
    }

    private Response.Transfer pay() {
        return cluster.runSaga(createRequest(createKey(), PAYEE, 100, false));
    }

    private String createKey() {
        return "key" + ++keyCount;
    }

    @Test
    void reportsTheTotalOfATransferWhoseCreditIsAmongTheFirstRetainedRecords() {
        cluster.activateLevel(FeatureLevel.LATEST);
        pay();
        cluster.getOwner(1).history.dropAllRecords();
        cluster.advanceTime(IDLE_MILLIS);

        Response.Transfer payment = pay();

        assertThat(cluster.readRefundTotal(payment)).isInstanceOf(Response.RefundTotal.class);
    }
}
