package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.replica.machine.WorkClass;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FencedWriteTest {
    private static final UpdateAccount FREEZE = new UpdateAccount(PAYER, AccountStatus.FROZEN, null);
    private static final UpdateAccount REOPEN = new UpdateAccount(PAYER, AccountStatus.OPEN, null);

    private TestCluster cluster;
    private Principal bank;

    @BeforeEach
    void createCluster() {
        createClusterAtLevel(FeatureLevel.LATEST);
    }

    private void createClusterAtLevel(int level) {
        cluster = TestCluster.createAtLevel(level);
        bank = cluster.createParticipant("bank", null);
        cluster.createAccount(PAYER, "bank", 100);
        cluster.createAccount(PAYEE, null, 0);
    }

    @Test
    void refusesWriteAtItsDeadline() {
        FencedWrite delayed = fenceWrite(REOPEN, null);
        FencedWrite freeze = fenceWrite(FREEZE, null);
        cluster.advanceTime(FencedWrite.TIMEOUT_MILLIS - 1);
        cluster.submitRequest(freeze);
        cluster.advanceTime(1);

        assertProblem(cluster.submitRequest(delayed), ErrorCode.NO_QUORUM);
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.FROZEN);
    }

    @Test
    void answersRetryWithThePresentAccountUntilTheKeyExpires() {
        cluster.submitRequest(fenceWrite(REOPEN, "key"));
        Response frozen = cluster.submitRequest(fenceWrite(FREEZE, "other"));

        assertThat(cluster.submitRequest(fenceWrite(REOPEN, "\"key\""))).isEqualTo(frozen);

        cluster.advanceTime(Duration.ofHours(25).toMillis());
        cluster.expireSagas();
        cluster.submitRequest(fenceWrite(REOPEN, "key"));
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.OPEN);
    }

    @Test
    void refusesKeyOfAnotherBodyOrCaller() {
        Principal stranger = cluster.createParticipant("stranger", null);
        assertProblem(cluster.submitRequest(stranger, fenceWrite(REOPEN, "key")), ErrorCode.FORBIDDEN);
        assertThat(cluster.submitRequest(bank, fenceWrite(FREEZE, "key"))).isInstanceOf(Response.Account.class);

        assertProblem(cluster.submitRequest(bank, fenceWrite(REOPEN, "key")), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertProblem(cluster.submitRequest(fenceWrite(FREEZE, "key")), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertProblem(cluster.submitRequest(stranger, fenceWrite(FREEZE, "key")), ErrorCode.FORBIDDEN);
    }

    @Test
    void keepsKeysOfUpdatesApartFromTransfersAndEvents() {
        cluster.submitRequest(fenceWrite(REOPEN, "key"));

        Response.Transfer transfer = cluster.runSaga(TestCluster.createRequest("key", PAYEE, 10, false));

        assertThat(((Response.EventPage) cluster.submitRequest(new ListEvents(0, 0, 10, true))).transfers())
                .containsExactly(transfer);
    }

    @Test
    void answersRetryOfSettingsWriteOnceEveryShardEnforcesIt() {
        var first = cluster.startRequest(
                Principal.OPERATOR, fenceWrite(new PutParticipant("north", Patch.ofAbsent(), "first secret"), "key"));
        FencedWrite retry = fenceWrite(new PutParticipant("north", Patch.ofAbsent(), "second secret"), "key");
        assertThat(cluster.submitRequest(retry)).as("submitted again").isNull();

        cluster.deliverAllMessages();

        assertThat(first).isCompletedWithValue(cluster.submitRequest(retry));
        assertProblem(cluster.submitRequest(bank, retry), ErrorCode.FORBIDDEN);
        assertProblem(
                cluster.submitRequest(fenceWrite(new PutParticipant("south", Patch.ofAbsent(), "secret"), "key")),
                ErrorCode.IDEMPOTENCY_KEY_REUSED);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "4, true"})
    void appliesOnlyRestrictionsWhenTheParticipantsDiskShareIsFull(int level, boolean storesKeys) {
        createClusterAtLevel(level);
        cluster.submitRequest(new SetCapacity(0, new ShardCapacity(1 << 30, 1 << 20, 0, 1_000)));
        long initialOffset = cluster.getOwner(0).history.getNextOffset();
        Limits limits = new Limits(5, 50);

        cluster.submitRequest(bank, fenceWrite(FREEZE, "freeze"));
        cluster.submitRequest(bank, fenceWrite(new UpdateAccount(PAYER, null, limits), "tighten"));
        long historyOffset = cluster.getOwner(0).history.getNextOffset();
        assertThat(historyOffset != initialOffset).isEqualTo(storesKeys);

        assertProblem(cluster.submitRequest(bank, fenceWrite(REOPEN, "reopen")), ErrorCode.CAPACITY_EXCEEDED);
        assertProblem(
                cluster.submitRequest(
                        bank, fenceWrite(new UpdateAccount(PAYER, AccountStatus.FROZEN, Limits.NONE), "loosen")),
                ErrorCode.CAPACITY_EXCEEDED);
        assertThat(cluster.getAccount(PAYER).participantControls())
                .isEqualTo(new AccountControls(AccountStatus.FROZEN, limits));
        assertThat(cluster.getOwner(0).history.getNextOffset()).isEqualTo(historyOffset);
        PaymentMachine owner = cluster.getOwner(0).machine;
        assertThat(owner.checkCapacity(bank, fenceWrite(REOPEN, "reopen"), 0))
                .as("refusal before the log")
                .isNotNull();
        assertThat(owner.checkCapacity(bank, fenceWrite(FREEZE, "freeze"), 0)).isNull();
    }

    @Test
    void appliesAKeyedRestrictionOnceWhenTheParticipantsDiskShareIsFull() {
        cluster.submitRequest(new SetCapacity(0, new ShardCapacity(1 << 30, 1 << 20, 0, 1_000)));
        cluster.submitRequest(bank, fenceWrite(FREEZE, "freeze"));
        cluster.submitRequest(bank, fenceWrite(REOPEN, null));

        cluster.submitRequest(bank, fenceWrite(FREEZE, "freeze"));

        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.OPEN);
    }

    @Test
    void boundsTheKeysOfRestrictionsBeyondTheDiskShare() {
        cluster.submitRequest(new SetCapacity(0, new ShardCapacity(1 << 30, 1 << 20, 0, 1_000)));
        long historyOffset = cluster.getOwner(0).history.getNextOffset();

        cluster.applyEntry(0, replica -> {
            for (int index = 0; index < 10_000; index++) {
                replica.machine.applyWrite(bank, fenceWrite(FREEZE, "k".repeat(200) + index), false);
            }
        });
        cluster.submitRequest(bank, fenceWrite(REOPEN, null));

        assertThat(cluster.getOwner(0).history.getNextOffset() - historyOffset).isLessThan(1 << 20);
        assertProblem(cluster.submitRequest(bank, fenceWrite(FREEZE, "refused")), ErrorCode.CAPACITY_EXCEEDED);
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.OPEN);
        assertThat(cluster.submitRequest(bank, fenceWrite(FREEZE, null))).isInstanceOf(Response.Account.class);
        cluster.advanceTime(Duration.ofHours(2).toMillis());
        assertThat(cluster.submitRequest(bank, fenceWrite(FREEZE, "refused"))).isInstanceOf(Response.Account.class);
    }

    @Test
    void admitsAFreezeBeforeNewWrites() {
        assertThat(fenceWrite(FREEZE, "key").getWorkClass()).isEqualTo(WorkClass.DECISION);
        assertThat(fenceWrite(REOPEN, "key").getWorkClass()).isEqualTo(WorkClass.NEW_WRITE);
    }

    @Test
    void leavesTheKeyOfADelayedSettingsWriteUnused() {
        cluster.startEpoch(cluster.getTimeMillis());
        FencedWrite write = fenceWrite(new PutParticipant("north", Patch.ofAbsent(), "secret"), "key");
        assertThat(cluster.awaitResponse(Principal.OPERATOR, write))
                .as("submitted again")
                .isNull();

        cluster.advanceTime(100);
        cluster.awaitResponse(Principal.OPERATOR, write);

        assertThat(cluster.getOwner(0).machine.getSettings().participants()).containsKey("north");
    }

    private FencedWrite fenceWrite(Request.Fenceable write, String key) {
        return new FencedWrite(write, cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS, key);
    }
}
