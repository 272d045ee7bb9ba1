package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.RecentUpdates;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OvertakenUpdateTest {
    private static final UpdateAccount FREEZE = new UpdateAccount(PAYER, AccountStatus.FROZEN, null);
    private static final UpdateAccount REOPEN = new UpdateAccount(PAYER, AccountStatus.OPEN, null);

    private final TestCluster cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_3);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, null, 0);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
    }

    @Test
    void refusesOnlyTheUpdatesOfTheSameAccount() {
        cluster.activateLevel(FeatureLevel.LATEST);
        FencedWrite delayed = fenceWrite(REOPEN);
        FencedWrite unrelated = fenceWrite(new UpdateAccount(SAME_SHARD_PAYEE, AccountStatus.FROZEN, null));
        cluster.advanceTime(RecentUpdates.REORDERING_TOLERANCE_MILLIS + 1);
        cluster.submitRequest(fenceWrite(FREEZE));

        assertThat(cluster.submitRequest(unrelated)).isInstanceOf(Response.Account.class);
        assertProblem(cluster.submitRequest(delayed), ErrorCode.NO_QUORUM);
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.FROZEN);
    }

    @Test
    void refusesAnUpdateThatWaitedForAStalledNodeWhileAnotherWasApplied() {
        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.submitRequest(fenceWrite(FREEZE));
        cluster.advanceTime(300);
        long deadlineMillis = cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS;

        assertProblem(cluster.submitRequest(new FencedWrite(REOPEN, deadlineMillis, null, 800)), ErrorCode.NO_QUORUM);
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.FROZEN);
        assertThat(cluster.submitRequest(new FencedWrite(REOPEN, deadlineMillis, null, 300)))
                .isInstanceOf(Response.Account.class);
    }

    @Test
    void refusesAnUpdateThatWaitedAfterTheDeadlineOfTheOneThatOvertookIt() {
        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.submitRequest(fenceWrite(FREEZE));
        cluster.advanceTime(3_700);
        var stalled = new FencedWrite(
                REOPEN, cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS, null, FencedWrite.TIMEOUT_MILLIS);
        cluster.advanceTime(3_900);
        cluster.submitRequest(fenceWrite(new UpdateAccount(SAME_SHARD_PAYEE, AccountStatus.FROZEN, null)));

        assertProblem(cluster.submitRequest(stalled), ErrorCode.NO_QUORUM);
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.FROZEN);
    }

    @Test
    void protectsAnUpdateThatWaitedFromTheTimeAtWhichItWasRead() {
        cluster.activateLevel(FeatureLevel.LATEST);
        FencedWrite delayed = fenceWrite(REOPEN);
        cluster.advanceTime(800);
        cluster.submitRequest(new FencedWrite(FREEZE, cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS, null, 800));

        assertProblem(cluster.submitRequest(delayed), ErrorCode.NO_QUORUM);
    }

    @Test
    void refusesAnOvertakenChangeOfTheSettings() {
        cluster.activateLevel(FeatureLevel.LATEST);
        FencedWrite delayed = fenceWrite(new PutFee("EUR", new Settings.FeeSchedule(1, 0)));
        cluster.advanceTime(1_000);
        cluster.awaitResponse(Principal.OPERATOR, fenceWrite(new PutFee("EUR", new Settings.FeeSchedule(2, 0))));

        assertProblem(cluster.awaitResponse(Principal.OPERATOR, delayed), ErrorCode.NO_QUORUM);
    }

    @Test
    void appliesConcurrentUpdatesInEitherOrder() {
        cluster.activateLevel(FeatureLevel.LATEST);
        FencedWrite concurrent = fenceWrite(REOPEN);
        cluster.advanceTime(RecentUpdates.REORDERING_TOLERANCE_MILLIS);
        cluster.submitRequest(fenceWrite(FREEZE));

        assertThat(cluster.submitRequest(concurrent)).isInstanceOf(Response.Account.class);
    }

    @Test
    void letsNeitherARefusedUpdateNorAFastClockBlockOthers() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Principal stranger = cluster.createParticipant("stranger", null);
        cluster.submitRequest(new FencedWrite(FREEZE, Long.MAX_VALUE, null));
        FencedWrite delayed = fenceWrite(REOPEN);
        cluster.advanceTime(1_000);
        assertProblem(cluster.submitRequest(stranger, fenceWrite(FREEZE)), ErrorCode.FORBIDDEN);

        assertThat(cluster.submitRequest(delayed)).isInstanceOf(Response.Account.class);
    }

    @Test
    void appliesTheDelayedFreezeOfTheOperatorAfterAnUpdateOfTheParticipant() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Principal bank = cluster.createParticipant("bank", null);
        long account = 1_000;
        cluster.createAccount(account, "bank", 0);
        FencedWrite delayed = fenceWrite(new UpdateAccount(account, AccountStatus.FROZEN, null));
        cluster.advanceTime(1_000);
        assertThat(cluster.submitRequest(bank, fenceWrite(new UpdateAccount(account, AccountStatus.OPEN, null))))
                .isInstanceOf(Response.Account.class);

        assertThat(cluster.submitRequest(delayed)).isInstanceOf(Response.Account.class);
        assertThat(cluster.getAccount(account).status()).isEqualTo(AccountStatus.FROZEN);
    }

    @Test
    void keepsTheRuleOfLevel3() {
        FencedWrite delayed = fenceWrite(REOPEN);
        cluster.advanceTime(1_000);
        cluster.submitRequest(fenceWrite(FREEZE));

        assertThat(cluster.submitRequest(delayed)).isInstanceOf(Response.Account.class);
    }

    /** A client reads the version again when it repeats an update. */
    @Test
    void answersARetryWithALaterVersionBelowLevel6() {
        cluster.activateLevel(FeatureLevel.LEVEL_5);
        for (long version : new long[] {1, 3}) {
            var update = new UpdateAccount(PAYER, AccountStatus.OPEN, null, version);
            long deadlineMillis = cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS;

            assertThat(cluster.submitRequest(new FencedWrite(update, deadlineMillis, "key")))
                    .isInstanceOf(Response.Account.class);
            cluster.submitRequest(fenceWrite(FREEZE));
        }
    }

    private FencedWrite fenceWrite(Request.Fenceable write) {
        return new FencedWrite(write, cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS, null);
    }
}
