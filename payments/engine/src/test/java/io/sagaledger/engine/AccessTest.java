package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.settings.CreateOperatorToken;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.RevokeOperatorToken;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccessTest {
    private final TestCluster cluster = new TestCluster();
    private final Principal bank = cluster.createParticipant("bank", null);
    private final Principal other = cluster.createParticipant("other", null);

    @BeforeEach
    void createAccount() {
        cluster.createAccount(PAYER, "bank", 1_000);
    }

    @Test
    void authorizesBeforeLookingUpKeys() {
        cluster.submitRequest(bank, createRequest("used", PAYEE, 1, true));
        for (Request request : List.of(
                createRequest("used", PAYEE, 2, true),
                createRequest("unused", PAYEE, 1, true),
                new FindTransfer(PAYER, "used", true),
                new FindTransfer(PAYER, "unused", true),
                new GetAccount(PAYER, true),
                new ListEntries(PAYER, 1, 0, true),
                new UpdateAccount(PAYER, null, Limits.NONE))) {
            assertProblem(cluster.submitRequest(other, request), ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void restrictsIssuanceAndSettingsToTheOperator() {
        for (Request request : List.of(
                new Deposit(PAYER, "key", 1),
                new Withdraw(PAYER, "key", 1),
                new CreateAccount(900, "EUR", null, 1, Limits.NONE),
                new CreateAccount(900, "EUR", "other", 0, Limits.NONE),
                new CreateToken("other", "hash"),
                new GetSettings(true))) {
            assertProblem(cluster.submitRequest(bank, request), ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void enforcesTheRoleAndTheRevocationOfAnOperatorOnEveryShard() {
        Principal viewer = cluster.changeSettings(
                        new CreateOperatorToken("support", OperatorRole.VIEWER, "viewer-hash"))
                .operatorTokens()
                .findPrincipal("viewer-hash");
        cluster.changeSettings(new CreateOperatorToken("root", OperatorRole.ADMIN, "admin-hash"));
        cluster.changeSettings(new RevokeOperatorToken("init", 1));

        assertThat(cluster.submitRequest(viewer, new GetAccount(PAYER, true))).isInstanceOf(Response.Account.class);
        for (Request write : List.of(
                new Deposit(PAYER, "key", 1), createRequest("key", PAYEE, 1, false), new CreateToken("bank", "hash"))) {
            assertProblem(cluster.submitRequest(viewer, write), ErrorCode.FORBIDDEN);
            assertProblem(cluster.submitRequest(OperatorTokens.INITIAL_PRINCIPAL, write), ErrorCode.UNAUTHORIZED);
        }
    }

    @Test
    void sendsTheSettingsOnlyToAReaderWithAnOlderVersion() {
        Settings settings = ((Response.CurrentSettings) cluster.submitRequest(new GetSettings(true))).settings();

        assertThat(settings.participantsById().get(other.participantId()).name())
                .isEqualTo("other");
        assertThat(cluster.submitRequest(new GetSettings(true, settings.version() - 1)))
                .isEqualTo(new Response.CurrentSettings(settings));
        assertThat(cluster.submitRequest(new GetSettings(true, settings.version())))
                .isEqualTo(new Response.CurrentSettings(Settings.EMPTY));
    }

    @Test
    void onlyOperatorLiftsOperatorFreeze() {
        setStatus(Principal.OPERATOR, AccountStatus.FROZEN);
        assertThat(setStatus(bank, AccountStatus.FROZEN)).isInstanceOf(Response.Account.class);
        assertThat(setStatus(bank, AccountStatus.CLOSED)).isInstanceOf(Response.Account.class);
        assertProblem(setStatus(bank, AccountStatus.OPEN), ErrorCode.FORBIDDEN);

        setStatus(Principal.OPERATOR, AccountStatus.OPEN);
        setStatus(bank, AccountStatus.FROZEN);
        assertThat(cluster.runSaga(new Withdraw(PAYER, "key", 1)).reason()).isEqualTo(Reason.PAYER_FROZEN);
        setStatus(bank, AccountStatus.OPEN);
        assertThat(cluster.getAccount(PAYER).status()).isEqualTo(AccountStatus.OPEN);
    }

    @Test
    void reportsRevocationAsEnforcedOnlyAfterEveryShardConfirms() {
        PaymentMachine control = cluster.getOwner(SHARDING.getControlShard()).machine;
        assertProblem(cluster.submitRequest(new RevokeToken("other", bank.tokenId())), ErrorCode.TOKEN_NOT_FOUND);
        var revocation = cluster.startRequest(Principal.OPERATOR, new RevokeToken("bank", bank.tokenId()));
        for (int shard = 0; shard < SHARDING.shardCount(); shard++) {
            assertThat(revocation).isNotDone();
            cluster.deliverMessage(SHARDING.getControlShard());
            cluster.deliverMessage(shard);
        }
        assertThat(revocation).isCompleted();
        assertThat(cluster.getOwner(0).machine.getSettings()).isEqualTo(control.getSettings());
        assertProblem(cluster.submitRequest(bank, createRequest("key", PAYEE, 1, false)), ErrorCode.UNAUTHORIZED);
        assertProblem(cluster.submitRequest(bank, new GetAccount(PAYER, true)), ErrorCode.UNAUTHORIZED);
    }

    private Response setStatus(Principal principal, AccountStatus status) {
        return cluster.submitRequest(principal, new UpdateAccount(PAYER, status, null));
    }
}
