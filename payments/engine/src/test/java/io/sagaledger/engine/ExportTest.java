package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedBalance;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.ExportedTransfer;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.ExportHistory.Content;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExportTest {
    private final TestCluster cluster = new TestCluster();
    private final Principal payerBank = cluster.createParticipant("payer", null);
    private final Principal payeeBank = cluster.createParticipant("payee", null);
    private final long startMillis = cluster.getTimeMillis();
    private final List<Response.Transfer> transfers = new ArrayList<>();

    @BeforeEach
    void createHistory() {
        cluster.createAccount(PAYER, "payer", 1_000);
        cluster.createAccount(SAME_SHARD_PAYEE, "payee", 5);
        cluster.createAccount(PAYEE, null, 0);
        for (CreateTransfer request : List.of(
                createRequest("paid", SAME_SHARD_PAYEE, 10, false),
                createRequest("declined", SAME_SHARD_PAYEE, 5_000, false),
                createRequest("other", PAYEE, 10, false))) {
            cluster.advanceTime(1);
            transfers.add(cluster.runSaga(request));
        }
    }

    @Test
    void dividesTheHistoryExactlyAtEveryTimeAndPageSize() {
        List<AccountEntry> expectedEntries = cluster.listEntries(PAYER);
        for (long splitMillis = startMillis; splitMillis <= cluster.getTimeMillis() + 1; splitMillis++) {
            for (int limit = 1; limit <= 4; limit++) {
                List<Response.ExportPage> transferPages = new ArrayList<>();
                List<Response.ExportPage> entryPages = new ArrayList<>();
                for (TimeRange range :
                        List.of(new TimeRange(0, splitMillis), new TimeRange(splitMillis, Long.MAX_VALUE))) {
                    transferPages.addAll(readPages(payerBank, Content.TRANSFERS, range, null, limit));
                    entryPages.addAll(readPages(payerBank, Content.ENTRIES, range, null, limit));
                }
                assertThat(transferPages)
                        .flatMap(Response.ExportPage::transfers)
                        .map(ExportedTransfer::transfer)
                        .isEqualTo(transfers);
                assertThat(entryPages)
                        .flatMap(Response.ExportPage::entries)
                        .map(ExportedEntry::entry)
                        .isEqualTo(expectedEntries);
            }
        }
        assertThat(readPages(payerBank, Content.TRANSFERS, new TimeRange(startMillis + 2, startMillis + 3), null, 10))
                .flatMap(Response.ExportPage::transfers)
                .map(ExportedTransfer::transfer)
                .containsExactly(transfers.get(1));
    }

    @Test
    void showsAPayeeNeitherDeclinesNorOtherAccounts() {
        for (Content content : List.of(Content.TRANSFERS, Content.ENTRIES)) {
            List<Response.ExportPage> pages = readPages(payeeBank, content, TimeRange.ALL, null, 2);
            assertThat(pages)
                    .flatMap(Response.ExportPage::transfers)
                    .map(ExportedTransfer::transfer)
                    .isEqualTo(transfers.subList(0, content == Content.TRANSFERS ? 1 : 0));
            assertThat(pages)
                    .flatMap(Response.ExportPage::entries)
                    .map(ExportedEntry::account)
                    .containsOnly(SAME_SHARD_PAYEE);
            assertThat(readPages(Principal.OPERATOR, content, TimeRange.ALL, "payee", 2))
                    .isEqualTo(pages);
        }
        assertProblem(
                cluster.submitRequest(
                        payeeBank, new ExportHistory(0, Content.TRANSFERS, TimeRange.ALL, "payer", 0, 10, null, true)),
                ErrorCode.FORBIDDEN);
    }

    @Test
    void selectsTheTransfersOfAnAccountThatTheCallerMaySee() {
        assertThat(readTransfersOfAccount(Principal.OPERATOR, PAYER)).isEqualTo(transfers);
        assertThat(readTransfersOfAccount(Principal.OPERATOR, PAYEE)).containsExactly(transfers.get(2));
        assertThat(readTransfersOfAccount(payeeBank, PAYER)).containsExactly(transfers.get(0));
        assertThat(readTransfersOfAccount(payeeBank, PAYEE)).isEmpty();
    }

    @Test
    void refusesALocalReadOfAWindowThatTheReplicaHasNotSealed() {
        var request = new ExportHistory(0, Content.CLOSED_WINDOW, TimeRange.ALL, null, 0, 1, 10, null, false);

        Response response = cluster.submitRequest(request);

        assertProblem(response, ErrorCode.INVALID_STATE);
        assertThat(request.needsConfirmedRead(response)).isTrue();
        assertThat(request.toConfirmedRead().needsConfirmedRead(response)).isFalse();
    }

    @Test
    void refusesCursorsOfAnotherOrADeletedHistory() {
        ExportCursor cursor = readPages(payerBank, Content.TRANSFERS, TimeRange.ALL, null, 1)
                .getFirst()
                .nextCursor();

        assertProblem(
                readPage(new ExportCursor(cursor.offset(), cursor.endOffset(), cursor.checksum() + 2)),
                ErrorCode.INVALID_REQUEST);
        assertProblem(
                readPage(new ExportCursor(cursor.offset(), cursor.endOffset() + 1, cursor.checksum())),
                ErrorCode.INVALID_REQUEST);
        assertProblem(
                readPage(new ExportCursor(cursor.offset() + 1, cursor.endOffset(), 0)), ErrorCode.INVALID_REQUEST);
        assertThat(((Response.ExportPage) readPage(null)).truncated()).isFalse();
        cluster.getOwner(0).history.dropAllRecords();
        assertProblem(readPage(cursor), ErrorCode.CURSOR_EXPIRED);
        assertThat(((Response.ExportPage) readPage(null)).truncated()).isTrue();
    }

    @Test
    void derivesTheBalancesBeforeEveryTypeOfEntryAfterOlderEntriesAreDeleted() {
        cluster.getOwner(0).history.dropAllRecords();
        cluster.submitRequest(new Deposit(SAME_SHARD_PAYEE, "first-retained", 1));
        Map<Long, List<ExportedBalance>> expectedByTime = new TreeMap<>();
        Function<Request, Response.Transfer> recordAndRun = request -> {
            cluster.advanceTime(1);
            expectedByTime.put(cluster.getTimeMillis(), readBalances(Principal.OPERATOR, Long.MAX_VALUE));
            return cluster.runSaga(request);
        };
        List<Response.Transfer> results = List.of(
                recordAndRun.apply(new Deposit(PAYER, "deposit", 3)),
                recordAndRun.apply(new Withdraw(PAYER, "withdrawal", 4)),
                recordAndRun.apply(new AcceptHold(
                        recordAndRun
                                .apply(createRequest("whole", SAME_SHARD_PAYEE, 9, true))
                                .id(),
                        9)),
                recordAndRun.apply(new AcceptHold(
                        recordAndRun
                                .apply(createRequest("partial", PAYEE, 9, true))
                                .id(),
                        2)));

        assertThat(results).allMatch(transfer -> transfer.state() == TransferState.COMPLETED);
        expectedByTime.forEach((timeMillis, expected) -> assertThat(readBalances(Principal.OPERATOR, timeMillis))
                .hasSize(2)
                .isEqualTo(expected));
        assertThat(readBalances(payeeBank, Long.MAX_VALUE))
                .containsExactly(new ExportedBalance(SAME_SHARD_PAYEE, "payee", "EUR", 4, 25, 0));
        assertThat(readPages(payeeBank, Content.BALANCES, new TimeRange(0, startMillis + 1), null, 1))
                .allMatch(page -> page.truncated() && page.balances().isEmpty());
    }

    @Test
    void queuedBalancePageHoldsNoMemoryPerAccount() {
        int accountCount = 1_000;
        long account = 1_000_000;
        for (int index = 0; index < accountCount; index++) {
            account = TestCluster.findAccountId(0, account + 1);
            cluster.createAccount(account, null, 0);
        }
        var request = new ExportHistory(0, Content.BALANCES, TimeRange.ALL, null, 0, accountCount, null, true);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        // The first page loads classes.
        assertThat(cluster.submitRequest(request)).isInstanceOf(Response.ExportPage.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        ApplyResult queued = cluster.getOwner(0).machine.executeRead(Principal.OPERATOR, request);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(queued).isInstanceOf(ApplyResult.BulkRead.class);
        assertThat(allocatedBytes).isLessThan(8L * accountCount);
    }

    private List<ExportedBalance> readBalances(Principal caller, long timeMillis) {
        return readPages(caller, Content.BALANCES, new TimeRange(0, timeMillis), null, 2).stream()
                .flatMap(page -> page.balances().stream())
                .toList();
    }

    private List<Response.Transfer> readTransfersOfAccount(Principal caller, long account) {
        var request = new ExportHistory(0, Content.TRANSFERS, TimeRange.ALL, null, account, 10, null, true);
        return ((Response.ExportPage) cluster.submitRequest(caller, request)).listTransfers();
    }

    private Response readPage(ExportCursor cursor) {
        return cluster.submitRequest(new ExportHistory(0, Content.TRANSFERS, TimeRange.ALL, null, 0, 10, cursor, true));
    }

    private List<Response.ExportPage> readPages(
            Principal caller, Content content, TimeRange range, String participant, int limit) {
        List<Response.ExportPage> pages = new ArrayList<>();
        ExportCursor cursor = null;
        do {
            pages.add((Response.ExportPage) cluster.submitRequest(
                    caller, new ExportHistory(0, content, range, participant, 0, limit, cursor, true)));
            cursor = pages.getLast().nextCursor();
        } while (cursor != null);
        return pages;
    }
}
