package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.handler.KeyLookup;
import io.sagaledger.engine.handler.OperationHandlers;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureLevelTest {
    private final TestCluster cluster = TestCluster.createAtLevel1();
    private final Principal payeeBank = cluster.createParticipant("payee", null);
    private final Principal stranger = cluster.createParticipant("stranger", null);

    @Test
    void bindsOpenHoldsOfLevel1ToTheirPayeesAndEndsThoseWithout() {
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, "payee", 0);
        Response.Transfer valid = cluster.runSaga(createRequest("valid", PAYEE, 100, true));
        Response.Transfer orphan = cluster.runSaga(createRequest("orphan", 900, 100, true));
        assertThat(orphan.state()).isEqualTo(TransferState.HELD);

        cluster.activateLevel(FeatureLevel.LATEST);

        assertThat(cluster.getTransfer(valid.id())).isEqualTo(valid);
        assertThat(cluster.submitRequest(payeeBank, new AcceptHold(valid.id(), 0)))
                .as("submitted again")
                .isNull();
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(valid.id()).steps()).isEqualTo(valid.steps());
        assertThat(cluster.getTransfer(orphan.id()).reason()).isEqualTo(Reason.PAYEE_NOT_FOUND);
        assertProblem(cluster.submitRequest(stranger, new AcceptHold(valid.id(), 0)), ErrorCode.TRANSFER_NOT_FOUND);
        cluster.awaitResponse(payeeBank, new AcceptHold(valid.id(), 0));
        cluster.assertBalances(PAYER, 900, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsApprovingHoldOfLevel1WhosePayerTheOperatorFroze(boolean passesLevel2) {
        cluster.createParticipant("approver", "https://bank.example/approvals");
        cluster.createAccount(PAYER, "approver", 1_000);
        cluster.createAccount(PAYEE, "payee", 0);
        TransferId hold =
                cluster.runSaga(createRequest("hold", PAYEE, 100, true)).id();
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.FROZEN, null));
        if (passesLevel2) {
            cluster.activateLevel(FeatureLevel.LEVEL_2);
        }
        assertThat(cluster.getTransfer(hold).state()).isEqualTo(TransferState.APPROVING);

        cluster.activateLevel(FeatureLevel.LEVEL_3);

        assertThat(cluster.runSaga(new SubmitVerdict(hold, true, 1)).reason()).isEqualTo(Reason.PAYER_FROZEN);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void replaysTheOperatorsChangeOfLevel2AsReplacingTheParticipants() {
        cluster.activateLevel(FeatureLevel.LEVEL_2);
        cluster.createAccount(PAYEE, "payee", 0);
        cluster.submitRequest(payeeBank, new UpdateAccount(PAYEE, AccountStatus.FROZEN, new Limits(5, 50)));
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.OPEN, new Limits(10, 100)));

        cluster.activateLevel(FeatureLevel.LEVEL_3);

        assertThat(cluster.getAccount(PAYEE).status()).isEqualTo(AccountStatus.OPEN);
        assertThat(cluster.getAccount(PAYEE).limits()).isEqualTo(new Limits(10, 100));
    }

    @Test
    void attributesTheFreezeAndTheTightenedLimitOfLevel2ToTheParticipant() {
        cluster.activateLevel(FeatureLevel.LEVEL_2);
        cluster.createAccount(PAYEE, "payee", 0);
        cluster.submitRequest(new UpdateAccount(PAYEE, null, new Limits(10, 100)));
        cluster.submitRequest(payeeBank, new UpdateAccount(PAYEE, AccountStatus.FROZEN, new Limits(5, 100)));

        cluster.activateLevel(FeatureLevel.LEVEL_3);
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.OPEN, new Limits(20, 200)));

        assertThat(cluster.getAccount(PAYEE).status()).isEqualTo(AccountStatus.FROZEN);
        assertThat(cluster.getAccount(PAYEE).limits()).isEqualTo(new Limits(5, 200));
    }

    @Test
    void finishesRefundOfLevel1UnderItsOwnRules() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(5, 0)));
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, "payee", 0);
        var refund = (Response.Transfer) cluster.submitRequest(
                new CreateRefund(PAYER, "key", PAYEE, 100, new TransferId(1, 1, 0), 100, cluster.getTimeMillis()));

        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(refund.id()).fee()).isEqualTo(5);
        cluster.assertBalances(PAYER, 895, 0);
    }

    @Test
    void passesTheFinalizedLevelToEveryShardAndNeverLowersIt() {
        cluster.activateLevel(FeatureLevel.LATEST);

        cluster.changeSettings(new FinalizeFeatureLevel(3));
        cluster.changeSettings(new FinalizeFeatureLevel(2));

        for (int shard = 0; shard < TestCluster.SHARDING.getGroupCount(); shard++) {
            assertThat(cluster.getOwner(shard).machine.getFinalizedFeatureLevel())
                    .isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hashesTheSettingsOnEveryShard(boolean changedAtLevel1) {
        Set<Long> hashes = new HashSet<>();
        for (long fee : new long[] {0, 100}) {
            TestCluster other = changedAtLevel1 ? TestCluster.createAtLevel1() : new TestCluster();
            other.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(fee, 0)));
            if (changedAtLevel1) {
                other.activateLevel(FeatureLevel.LATEST);
            }
            hashes.add(other.getOwner(0).machine.getStateHash());
        }

        assertThat(hashes).hasSize(2);
    }

    @Test
    void hasAHandlerForEveryOperationThatAShardExecutes() {
        var state = new MachineState(new SagaConfig(0, TestCluster.SHARDING, 0), _ -> {});
        var history = new HistoryAppender(state.context, new MemoryHistory());
        var handlers =
                new OperationHandlers(state, history, state.createEngine(history), new KeyLookup(state, history));

        assertThat(Operations.ALL)
                .filteredOn(spec -> !handlers.hasHandler(spec))
                .containsExactly(GetStatus.SPEC);
    }
}
