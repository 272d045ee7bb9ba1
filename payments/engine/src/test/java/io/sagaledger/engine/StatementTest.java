package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountEntry.Details;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementTest {
    private TestCluster cluster = new TestCluster(Integer.MAX_VALUE);
    private int depositCount;

    @Test
    void showsTheSameDetailsBeforeAndAfterAPartialCapture() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(5, 100)));
        cluster.createAccount(PAYER, null, 10_000);
        cluster.createAccount(PAYEE, null, 0);
        Response.Transfer hold =
                cluster.runSaga(new CreateTransfer(PAYER, "key", PAYEE, 2_000, 60_000, "hotel", true, true));
        AccountEntry openHold = readPage(PAYER, TimeRange.ALL, 1, 0).entries().getFirst();

        cluster.runSaga(new AcceptHold(hold.id(), 1_500));

        assertThat(readPage(PAYER, TimeRange.ALL, 10, 0).entries())
                .contains(openHold)
                .extracting(AccountEntry::type, AccountEntry::amount, AccountEntry::details)
                .containsExactly(
                        tuple(AccountEntry.Type.SETTLE, 1_520L, new Details(PAYEE, 20, "hotel")),
                        tuple(AccountEntry.Type.RELEASE, 505L, new Details(PAYEE, 5, "hotel")),
                        tuple(AccountEntry.Type.HOLD, 2_025L, new Details(PAYEE, 25, "hotel")),
                        tuple(AccountEntry.Type.OPENING, 10_000L, new Details(0, 0, null)));
        assertThat(readPage(PAYEE, TimeRange.ALL, 10, 0).entries())
                .extracting(AccountEntry::details)
                .containsExactly(new Details(PAYER, 0, "hotel"));

        cluster.getOwner(0).history.dropAllRecords();
        assertThat(readPage(PAYEE, TimeRange.ALL, 10, 0).entries())
                .extracting(AccountEntry::amount, AccountEntry::details)
                .containsExactly(tuple(1_500L, null));
    }

    @Test
    void looksUpNoTransferWhoseSettleEntryIsOnThePage() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(5, 100)));
        cluster.createAccount(PAYER, null, 10_000);
        cluster.createAccount(PAYEE, null, 0);
        cluster.runSaga(new CreateTransfer(PAYER, "key", PAYEE, 2_000, 60_000, "rent", false, true));
        Response.EntryPage settlePage = readPage(PAYER, TimeRange.ALL, 1, 0);
        AccountEntry lookedUpHold = readPage(PAYER, TimeRange.ALL, 1, settlePage.nextCursor())
                .entries()
                .getFirst();
        MemoryHistory history = resetReadCounts();

        assertThat(readPage(PAYER, TimeRange.ALL, 2, 0).entries())
                .containsExactly(settlePage.entries().getFirst(), lookedUpHold);
        assertThat(history.lookupCount).isZero();
        assertThat(lookedUpHold.details()).isEqualTo(new Details(PAYEE, 25, "rent"));
    }

    @Test
    void findsEveryRangeOfABusyAccountWithoutReadingItsNewerEntries() {
        cluster.createAccount(PAYER, null, 0);
        long startMillis = cluster.getTimeMillis();
        depositEveryMillisecond(PAYER, 5_000);

        for (int index = 0; index < 4_997; index += 37) {
            MemoryHistory history = resetReadCounts();
            Response.EntryPage page =
                    readPage(PAYER, new TimeRange(startMillis + index, startMillis + index + 3), 10, 0);
            assertThat(page.entries())
                    .extracting(AccountEntry::sequence)
                    .containsExactly(index + 3L, index + 2L, index + 1L);
            assertThat(page.nextCursor()).isZero();
            assertThat(history.seekCount).isLessThan(25);
        }
    }

    @Test
    void findsARangeThatPrecedesAPauseAndABurst() {
        cluster.createAccount(PAYER, null, 0);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        depositEveryMillisecond(PAYER, 300);
        var range = new TimeRange(0, cluster.getTimeMillis());
        depositEveryMillisecond(SAME_SHARD_PAYEE, 5_000);

        MemoryHistory history = resetReadCounts();
        depositEveryMillisecond(PAYER, 1);
        assertThat(readPage(PAYER, range, 1, 0).entries())
                .extracting(AccountEntry::sequence)
                .containsExactly(300L);
        assertThat(history.visitedRecordCount)
                .as("records scanned for a quiet account")
                .isZero();

        depositEveryMillisecond(PAYER, 3_000);
        history = resetReadCounts();
        assertThat(readPage(PAYER, range, 1, 0).entries())
                .extracting(AccountEntry::sequence)
                .containsExactly(300L);
        assertThat(history.seekCount).isLessThan(300);
        assertThat(history.visitedRecordCount).isLessThan(6_000);
    }

    @Test
    void continuesAcrossEmptyPagesInHistoryWithoutAnIndex() {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
        cluster.createAccount(PAYER, null, 7);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        cluster.advanceTime(1);
        var range = new TimeRange(0, cluster.getTimeMillis());
        depositEveryMillisecond(SAME_SHARD_PAYEE, 2_100);
        depositEveryMillisecond(PAYER, 1_100);
        cluster.activateLevel(FeatureLevel.LEVEL_3);
        depositEveryMillisecond(PAYER, 1_100);

        Response.EntryPage first = readPage(PAYER, range, 10, 0);

        assertThat(first.entries()).isEmpty();
        assertThat(readPage(PAYER, range, 10, first.nextCursor()).entries())
                .extracting(AccountEntry::type)
                .containsExactly(AccountEntry.Type.OPENING);
    }

    @Test
    void reportsTruncationOnlyIfTheRangeReachesDeletedHistory() {
        cluster.createAccount(PAYER, null, 7);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        assertThat(readPage(PAYER, TimeRange.ALL, 10, 0).truncated()).isFalse();
        cluster.getOwner(0).history.dropAllRecords();
        depositEveryMillisecond(SAME_SHARD_PAYEE, 1);
        var retainedRange = new TimeRange(cluster.getTimeMillis(), Long.MAX_VALUE);
        assertThat(readPage(PAYER, TimeRange.ALL, 10, 0)).isEqualTo(new Response.EntryPage(List.of(), 0, true));
        depositEveryMillisecond(PAYER, 2);

        assertThat(readPage(PAYER, TimeRange.ALL, 1, 0).truncated()).isFalse();
        assertThat(readPage(PAYER, TimeRange.ALL, 2, 0).truncated()).isTrue();
        assertThat(readPage(PAYER, retainedRange, 10, 0).truncated()).isFalse();
        assertThat(readPage(SAME_SHARD_PAYEE, TimeRange.ALL, 10, 0).truncated()).isFalse();
    }

    private void depositEveryMillisecond(long account, int count) {
        for (int index = 0; index < count; index++) {
            cluster.submitRequest(new Deposit(account, "deposit-" + depositCount++, 1));
            cluster.advanceTime(1);
        }
    }

    private MemoryHistory resetReadCounts() {
        MemoryHistory history = cluster.getOwner(0).history;
        history.seekCount = 0;
        history.lookupCount = 0;
        history.visitedRecordCount = 0;
        return history;
    }

    private Response.EntryPage readPage(long account, TimeRange range, int limit, long cursor) {
        var call = new TestRouteCall(cluster, Principal.OPERATOR);
        new ListEntries(account, limit, cursor, true, range).readPage(call);
        return (Response.EntryPage) call.awaitResult();
    }
}
