package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.AuditLogRecord;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.OperatorAction;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.audit.ListAuditLog;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.replica.machine.Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@link TestCluster} also checks that replicas which await no result, or restart from a snapshot, have the same state. */
class AuditLogTest {
    private static final Principal ADMIN = OperatorTokens.INITIAL_PRINCIPAL;

    private final TestCluster cluster = new TestCluster();
    private final Principal bank = cluster.createParticipant("bank", null);
    private int shard;

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.createAccount(PAYEE, "bank", 0);
        shard = ((Response.Transfer) cluster.awaitResponse(bank, createRequest("participant", PAYEE, 1, false)))
                .id()
                .shard();
    }

    @Test
    void recordsEachAppliedWriteOfAnOperatorOnce() {
        cluster.awaitResponse(ADMIN, new Deposit(PAYER, "deposit", 9_000_000_000L));
        cluster.awaitResponse(ADMIN, new Deposit(PAYER, "deposit", 9_000_000_000L));
        assertProblem(
                cluster.awaitResponse(ADMIN, new CreateAccount(PAYER, "USD", null, 0, Limits.NONE)),
                ErrorCode.ACCOUNT_EXISTS);
        cluster.awaitResponse(ADMIN, createRequest("transfer", PAYEE, 1, false));
        cluster.awaitResponse(
                ADMIN, new FencedWrite(new UpdateAccount(PAYER, AccountStatus.FROZEN, null), Long.MAX_VALUE, "freeze"));

        Response.AuditRecords first = readRecords(ListAuditLog.NEWEST);
        Response.AuditRecords second = readRecords(first.nextOffset());

        assertThat(first.records())
                .extracting(record -> record.action().name())
                .containsExactly("update_account", "create_transfer");
        assertThat(second.records())
                .extracting(AuditLogRecord::action)
                .containsExactly(new OperatorAction("deposit", "accounts/" + PAYER)
                        .withText("key", "deposit")
                        .withNumber("amount", 9_000_000_000L));
        assertThat(second.nextOffset()).isZero();
    }

    @Test
    void recordsARetriedAccountCreationOnce() {
        var creation = new CreateAccount(TestCluster.findAccountId(shard, 500), "EUR", null, 70, Limits.NONE);

        Response account = cluster.awaitResponse(ADMIN, creation);

        assertThat(cluster.awaitResponse(ADMIN, creation)).isEqualTo(account);
        assertThat(readRecords(ListAuditLog.NEWEST).records())
                .extracting(record -> record.action().name())
                .containsExactly("create_account");
    }

    @Test
    void recordsEachCloseThatOpensAWindowOnce() {
        shard = WindowFixture.CONTROL_SHARD;
        cluster.prepareRollback(shard).run();
        WindowTest.reconcileWithAll(cluster, shard);

        // After the forced recovery, the close of window 5 also closes the lost windows 1 to 4.
        for (int window : new int[] {5, 5, 3, 6, 6}) {
            assertThat(cluster.awaitResponse(ADMIN, new CloseWindow(window))).isInstanceOf(Response.Window.class);
        }

        Response.AuditRecords page = readRecords(ListAuditLog.NEWEST);
        assertThat(page.records())
                .extracting(record -> record.action().target())
                .containsExactly("windows/6", "windows/5");
        assertThat(page.nextOffset()).isZero();
    }

    @Test
    void keepsRecordsAndEntriesApart() {
        cluster.awaitResponse(ADMIN, new Deposit(PAYER, "first", 1));
        cluster.awaitResponse(ADMIN, new Deposit(PAYER, "second", 1));
        long recordOffset = readRecords(ListAuditLog.NEWEST).records().getLast().offset();
        long entryOffset =
                ((Response.EntryPage) cluster.submitRequest(new ListEntries(PAYER, 1, 0, true))).nextCursor();

        assertProblem(
                cluster.submitRequest(bank, new ListEntries(PAYER, 1, recordOffset, true)), ErrorCode.INVALID_REQUEST);
        assertProblem(cluster.submitRequest(new ListAuditLog(shard, entryOffset, 1)), ErrorCode.INVALID_REQUEST);
        assertProblem(cluster.submitRequest(bank, new ListAuditLog(shard, recordOffset, 1)), ErrorCode.FORBIDDEN);
    }

    private Response.AuditRecords readRecords(long offset) {
        return (Response.AuditRecords) cluster.submitRequest(new ListAuditLog(shard, offset, 2));
    }
}
