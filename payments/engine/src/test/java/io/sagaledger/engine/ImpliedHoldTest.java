package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a history whose settle rows imply their holds with one that has a row for each entry. */
class ImpliedHoldTest {
    /** Enough for the seeks by the index and by a scan. */
    private static final int TRANSFER_COUNT = 600;

    private static final int ENTRIES_PER_RESTART = 100;

    @Test
    void storesOneRecordLessPerTransfer() {
        assertThat(countRecords(createHistory(true, 0, 10))).isEqualTo(countRecords(createHistory(false, 0, 10)) - 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void exportsTheSameEntriesInPagesOfEverySize(int limit) {
        List<ExportedEntry> expected = listExportPages(
                        createHistory(false, 1_000, 7), ExportHistory.Content.ENTRIES, TimeRange.ALL, 100)
                .getFirst()
                .entries();

        List<Response.ExportPage> pages =
                listExportPages(createHistory(true, 1_000, 7), ExportHistory.Content.ENTRIES, TimeRange.ALL, limit);

        assertThat(expected).hasSize(16);
        assertThat(pages).allSatisfy(page -> assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit));
        assertThat(pages).flatMap(Response.ExportPage::entries).isEqualTo(expected);
    }

    /** An opening entry shifts the sequences, so that the index has the hold entries instead of the settle entries. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void findsTheSameEntriesAndBalancesAtEachTime(long openingBalance) {
        TestCluster explicit = createHistory(false, openingBalance, TRANSFER_COUNT);
        TestCluster implied = createHistory(true, openingBalance, TRANSFER_COUNT);

        assertThat(implied.listEntries(PAYER)).isEqualTo(explicit.listEntries(PAYER));
        for (int ageMillis = 0; ageMillis < TRANSFER_COUNT; ageMillis += 7) {
            var range = new TimeRange(0, implied.getTimeMillis() - ageMillis);
            assertThat(readFirstPage(implied, range)).isNotEmpty().isEqualTo(readFirstPage(explicit, range));
            assertThat(listExportPages(implied, ExportHistory.Content.BALANCES, range, 10)
                            .getFirst()
                            .balances())
                    .isNotEmpty()
                    .isEqualTo(listExportPages(explicit, ExportHistory.Content.BALANCES, range, 10)
                            .getFirst()
                            .balances());
        }
    }

    private static TestCluster createHistory(boolean attested, long openingBalance, int transferCount) {
        var cluster = new TestCluster(ENTRIES_PER_RESTART);
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        cluster.createAccount(PAYER, null, openingBalance);
        cluster.createAccount(PAYEE, null, 0);
        cluster.runSaga(new Deposit(PAYER, "funds", 100_000));
        var attestation = (Response.Attestation) cluster.submitRequest(new FindPayee(PAYEE));
        for (int index = 0; index < transferCount; index++) {
            cluster.advanceTime(1);
            CreateTransfer request = createRequest("key" + index, PAYEE, 1 + index % 5, false);
            cluster.runSaga(attested ? request.withAttestation(attestation) : request);
        }
        return cluster;
    }

    private static int countRecords(TestCluster cluster) {
        List<Long> offsets = new ArrayList<>();
        cluster.getOwner(0).history.visitRecords(0, (offset, _) -> offsets.add(offset));
        return offsets.size();
    }

    private static List<AccountEntry> readFirstPage(TestCluster cluster, TimeRange range) {
        return ((Response.EntryPage) cluster.submitRequest(new ListEntries(PAYER, 3, 0, true, range))).entries();
    }

    private static List<Response.ExportPage> listExportPages(
            TestCluster cluster, ExportHistory.Content content, TimeRange range, int limit) {
        List<Response.ExportPage> pages = new ArrayList<>();
        ExportCursor cursor = null;
        do {
            pages.add((Response.ExportPage)
                    cluster.submitRequest(new ExportHistory(0, content, range, null, 0, 0, limit, cursor, true)));
            cursor = pages.getLast().nextCursor();
        } while (cursor != null);
        return pages;
    }
}
